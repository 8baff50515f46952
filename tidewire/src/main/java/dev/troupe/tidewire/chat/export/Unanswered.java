package dev.troupe.tidewire.chat.export;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.presence.Witnesses;
import dev.troupe.topics.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The exported posts of rooms with members who are connected, but have yet to answer a ping. Some
 * link is always broken, so the export does not wait for them. Thread-safe.
 */
final class Unanswered {
  private static final int BYTES_A_POST = 256;
  static final int BYTES_A_MEMBER = 96;

  /** One room's part of an exported batch. */
  static final class Part {
    final String room;
    final List<Event.Published<Post>> posts;

    /** Once the roll has been called, only the silent ones. */
    volatile List<String> members;

    /** The parts of one batch have the same. */
    private final Witnesses.Roll roll;

    private final CompletableFuture<Void> settled = new CompletableFuture<>();
    private final long bytesOfPosts;
    private volatile boolean isDue;

    /** When the notifier last failed on it, by {@link #failures}, or 0. */
    private volatile long failedAt;

    private Part(
        String room, List<Event.Published<Post>> posts, List<String> members, Witnesses.Roll roll) {
      this.room = room;
      this.posts = posts;
      this.members = members;
      this.roll = roll;
      bytesOfPosts = bytesOf(posts);
    }

    boolean hasFailed() {
      return failedAt > 0;
    }
  }

  private final Set<Part> open = ConcurrentHashMap.newKeySet();
  private final AtomicLong failures = new AtomicLong();

  /** The rooms of which a part has failed by itself, and no other has passed since. */
  private final Set<String> refused = ConcurrentHashMap.newKeySet();

  static long bytesOf(List<Event.Published<Post>> posts) {
    return posts.stream()
        .mapToLong(it -> BYTES_A_POST + (long) Character.BYTES * it.message().length())
        .sum();
  }

  void add(
      Map<String, List<Event.Published<Post>>> posts,
      Map<String, List<String>> members,
      Witnesses.Roll roll) {
    posts.forEach(
        (room, its) -> {
          var part = new Part(room, its, members.getOrDefault(room, List.of()), roll);
          open.add(part);
          var _ = roll.answering().thenAccept(answering -> onAnswers(part, answering));
        });
  }

  private void onAnswers(Part part, Set<String> answering) {
    part.members =
        part.members.stream()
            .filter(it -> part.roll.connected().contains(it) && !answering.contains(it))
            .toList();
    if (part.members.isEmpty()) {
      end(part);
    } else {
      part.isDue = true;
    }
  }

  /**
   * What must be told, by call. A part that has failed goes alone, and after those that failed
   * earlier. Each stays until it {@linkplain #onTold is told}.
   */
  List<List<Part>> due() {
    var batches = new IdentityHashMap<Witnesses.Roll, List<Part>>();
    var failed = new ArrayList<Part>();
    Set<String> failing =
        open.stream().filter(Part::hasFailed).map(it -> it.room).collect(Collectors.toSet());
    for (Part part : open) {
      if (part.isDue && !part.hasFailed() && failing.contains(part.room)) {
        part.failedAt = failures.incrementAndGet(); // It would only hang in the same way.
      }
      if (part.hasFailed()) {
        failed.add(part);
      } else if (part.isDue) {
        batches.computeIfAbsent(part.roll, _ -> new ArrayList<>()).add(part);
      }
    }
    failed.sort(Comparator.comparingLong(it -> it.failedAt));
    return Stream.concat(batches.values().stream(), failed.stream().map(List::of)).toList();
  }

  void onTold(List<Part> call) {
    for (Part part : call) {
      refused.remove(part.room);
      end(part);
    }
  }

  /** Returns whether that has shown a room to be at fault. */
  boolean onFailed(List<Part> call) {
    call.forEach(it -> it.failedAt = failures.incrementAndGet());
    return call.size() == 1 && refused.add(call.getFirst().room);
  }

  boolean isRefused(String room) {
    return refused.contains(room);
  }

  private void end(Part part) {
    open.remove(part);
    part.settled.complete(null);
  }

  /** All must complete before the room's posts so far are safe. */
  Stream<CompletableFuture<Void>> of(String room) {
    return open.stream().filter(it -> it.room.equals(room)).map(it -> it.settled);
  }

  long bytes() {
    return open.stream()
        .mapToLong(it -> it.bytesOfPosts + (long) BYTES_A_MEMBER * it.members.size())
        .sum();
  }
}
