package dev.troupe.tidewire.chat.export;

import static java.util.stream.Collectors.toSet;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.presence.Witnesses;
import dev.troupe.topics.Event;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The exported batches that have members who are connected, but have yet to answer a ping. Some
 * link is always broken, so the export does not wait for them. Thread-safe.
 */
final class Unanswered {
  /** Its posts and members are by room. */
  static final class Batch {
    final Map<String, List<Event.Published<Post>>> posts;
    final Map<String, List<String>> members;

    /** Completes with the members who have not answered. */
    final CompletableFuture<Set<String>> silent;

    private final CompletableFuture<Void> settled = new CompletableFuture<>();
    private final long bytes;

    private Batch(
        Map<String, List<Event.Published<Post>>> posts,
        Map<String, List<String>> members,
        CompletableFuture<Set<String>> silent,
        long bytes) {
      this.posts = posts;
      this.members = members;
      this.silent = silent;
      this.bytes = bytes;
    }
  }

  private final Set<Batch> open = ConcurrentHashMap.newKeySet();

  void add(
      Map<String, List<Event.Published<Post>>> posts,
      Map<String, List<String>> members,
      Witnesses.Roll roll,
      long bytes) {
    CompletableFuture<Set<String>> silent =
        roll.answering()
            .thenApply(
                some ->
                    roll.connected().stream().filter(it -> !some.contains(it)).collect(toSet()));
    var batch = new Batch(posts, members, silent, bytes);
    open.add(batch);
    var _ =
        silent.thenAccept(
            users -> {
              if (users.isEmpty()) {
                settle(batch);
              }
            });
  }

  /**
   * Those whose silent members must be told of. Each stays until it is {@linkplain #settle
   * settled}.
   */
  List<Batch> due() {
    return open.stream().filter(it -> !it.silent.getNow(Set.of()).isEmpty()).toList();
  }

  void settle(Batch batch) {
    open.remove(batch);
    batch.settled.complete(null);
  }

  /** All must complete before the room's posts so far are safe. */
  Stream<CompletableFuture<Void>> of(String room) {
    return open.stream().filter(it -> it.posts.containsKey(room)).map(it -> it.settled);
  }

  long bytes() {
    return open.stream().mapToLong(it -> it.bytes).sum();
  }
}
