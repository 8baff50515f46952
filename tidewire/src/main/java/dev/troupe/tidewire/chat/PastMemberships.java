package dev.troupe.tidewire.chat;

import dev.troupe.process.TypeName;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.WriteOutcome;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Where the memberships began and ended that users have left by themselves, for as long as their
 * posts are kept. Only a client that had not read that far needs them; see {@link Remainders}.
 */
record PastMemberships(Chat chat, Duration keepPosts) {
  private static final int MOST_OF_A_USER = 200;

  /** The user may read the room's posts after {@code from}, up to {@code until}. */
  @TypeName("tidewire.Span")
  record Span(String room, Position from, Position until, long leftAtMillis) {
    boolean hasPostsAfter(Position reached) {
      return until.epoch() == reached.epoch()
          && until.offset() > reached.offset()
          && !until.equals(from);
    }
  }

  /** Only if posts are on disk. */
  boolean areKept() {
    return !keepPosts.isZero();
  }

  /**
   * Before a leave is written, so that whoever hears of that finds where it was. It tells whether
   * it is on disk.
   */
  CompletableFuture<Boolean> add(String user, String room, Position joinedAt) {
    var _ = setOf(user).read().thenAccept(all -> prune(user, all));
    return chat.rooms()
        .get(room)
        .head()
        .thenCompose(
            head ->
                setOf(user)
                    .add(new Span(room, joinedAt, head, System.currentTimeMillis()))
                    .outcome()
                    .thenApply(WriteOutcome.Acknowledged.class::isInstance));
  }

  CompletableFuture<Agreed<Set<Span>>> of(String user) {
    return setOf(user).readAgreed();
  }

  private void prune(String user, Set<Span> all) {
    long expired = System.currentTimeMillis() - keepPosts.toMillis();
    List<Span> newestFirst =
        all.stream().sorted(Comparator.comparingLong(Span::leftAtMillis).reversed()).toList();
    for (int i = 0; i < newestFirst.size(); i++) {
      if (i >= MOST_OF_A_USER || newestFirst.get(i).leftAtMillis() < expired) {
        var _ = setOf(user).remove(newestFirst.get(i));
      }
    }
  }

  private SharedSet<Span> setOf(String user) {
    return chat.state().set("left/" + user, Span.class);
  }
}
