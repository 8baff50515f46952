package dev.troupe.tidewire.chat;

import dev.troupe.process.TypeName;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.lease.End;
import dev.troupe.tidewire.lease.Lease;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where the users' last memberships began and ended. Only a client that had not read that far needs
 * them; see {@link Remainders}.
 *
 * <p>Invariant: only the user stores one, for a membership that stands, once it has noted the leave
 * and before it writes that. So a span never reaches past a removal that was answered.
 */
record PastMemberships(Chat chat, Duration keepPosts) {
  private static final Duration TO_FIND_THE_END = Duration.ofSeconds(1);

  /**
   * The user may read the room's posts after {@code from}, up to {@code until}.
   *
   * @param isRemoval whether others have ended it
   * @param mayBeLonger whether the room's head at the end is not known
   */
  @TypeName("tidewire.Span")
  record Span(
      String room,
      Position from,
      Position until,
      long leftAtMillis,
      boolean isRemoval,
      boolean mayBeLonger) {
    /** {@code head} may have been read before the join. */
    static Span endingNow(String room, Position from, @Nullable Position head, boolean isRemoval) {
      boolean isLater = head != null && head.offset() > from.offset();
      return new Span(
          room,
          from,
          head != null && isLater ? head : from,
          System.currentTimeMillis(),
          isRemoval,
          head == null || !(isLater || head.epoch() == from.epoch()));
    }

    Span in(String other) {
      return new Span(other, from, until, leftAtMillis, isRemoval, mayBeLonger);
    }

    Span asARemoval() {
      return new Span(room, from, until, leftAtMillis, true, mayBeLonger);
    }

    boolean mayHavePosts() {
      return mayBeLonger || !until.equals(from);
    }

    boolean isEndedBy(End end) {
      return room.equals(end.room()) && leftAtMillis == end.leftAtMillis();
    }

    boolean mayFollow(Span other) {
      return !equals(other) && room.equals(other.room) && other.from.offset() <= from.offset();
    }

    boolean hasPostsAfter(Position reached) {
      return until.offset() > reached.offset() && !until.equals(from);
    }

    /** Whether a client that has come so far surely lacks none of its posts. */
    boolean isReadAt(Position reached) {
      return !mayBeLonger
          && (until.equals(from)
              || (until.epoch() == reached.epoch() && until.offset() <= reached.offset()));
    }
  }

  /** Whether posts are on disk, and so worth refusing a leave for whose end cannot be found. */
  boolean areKept() {
    return !keepPosts.isZero();
  }

  /** If not, a session may have waited for it in vain, and its leave has no time for more. */
  boolean isEndWorthSeeking() {
    return areKept() || !chat.backend().hasANodeFallenSilent();
  }

  /** The room's head. It fails soon if the room may be out of reach, and is not only slow. */
  CompletableFuture<Position> findEnd(String room) {
    CompletableFuture<Position> head = chat.rooms().get(room).head();
    return head.copy()
        .orTimeout(TO_FIND_THE_END.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            failure ->
                chat.backend().hasANodeFallenSilent()
                    ? CompletableFuture.failedFuture(failure)
                    : head);
  }

  CompletableFuture<WriteOutcome> add(String user, Span span) {
    var _ = setOf(user).read().thenAccept(all -> prune(user, all));
    return setOf(user).add(span).outcome();
  }

  CompletableFuture<Agreed<Set<Span>>> of(String user) {
    return setOf(user).readAgreed();
  }

  /**
   * Whether a read that began then lacks no span, although a home may not have answered. An old
   * span has had time to reach the homes in reach. A later one's end has been revoked, so this node
   * has heard of it, or its lease does not cover that time.
   */
  boolean areAllIn(Set<Span> read, String user, long began) {
    OptionalLong spread = chat.absences().spreadUntil(began);
    Lease lease = chat.leases().of(user);
    Predicate<End> isRead =
        end ->
            end.leftAtMillis() == End.OF_NO_MEMBERSHIP
                || read.stream().anyMatch(span -> span.isEndedBy(end));
    return spread.isPresent()
        && lease.isHeldAt(chat.nanoTime())
        && lease.covers(spread.getAsLong())
        && chat.recentEnds().of(user).allSince(spread.getAsLong(), isRead);
  }

  /** A span is worth more than its posts, since it spares a client that has them all a gap. */
  private void prune(String user, Set<Span> all) {
    long expired =
        System.currentTimeMillis() - Math.max(keepPosts.toMillis(), Chat.KEEP_POSTS.toMillis());
    var pruning = Pruning.of(all, expired);
    for (Span span : pruning.overdue()) {
      List<Span> kept = pruning.keptOf(span.room());
      if (!kept.contains(span)) {
        var areStored = CompletableFuture.completedFuture(true);
        for (Span each : kept) {
          if (!all.contains(each)) {
            areStored =
                areStored.thenCombine(
                    setOf(user).add(each).outcome(),
                    (soFar, outcome) -> soFar && outcome instanceof WriteOutcome.Acknowledged);
          }
        }
        var _ =
            areStored.thenAccept(
                mayGo -> {
                  if (mayGo) {
                    var _ = setOf(user).remove(span);
                  }
                });
      }
    }
  }

  private SharedSet<Span> setOf(String user) {
    return chat.state().set("left/" + user, Span.class);
  }
}
