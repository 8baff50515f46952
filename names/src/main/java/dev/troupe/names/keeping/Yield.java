package dev.troupe.names.keeping;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which kept process leaves next, from a node that lacks cores.
 *
 * <p>Nobody knows how long the lack will last, and a move takes cores too. So a process goes once
 * it has cost as much to keep as it would to move. A busy one then leaves at once, a short lack
 * moves few others, and the moves never cost more than the work that has caused them. The quiet
 * ones trickle away beside that. See journal/a-slow-nodes-work.md.
 */
final class Yield {
  /** What a move costs the node that is left, in messages to a durable room. */
  static final int COST_OF_A_MOVE = 5;

  /** Where a move takes 0.4 s, as on full cores, this still lets 600 go in a second. */
  static final int BUSY_AT_ONCE = 256;

  private static final long BETWEEN_QUIET_ONES = Duration.ofMillis(10).toNanos();

  /** A topic can have much work that no process handles, so after this all count as busy. */
  private static final long LONG_LACK = Duration.ofSeconds(150).toNanos();

  private static final int LOOKS_A_TICK = 2048;

  private record Candidate(Activation activation, int handledBefore) {
    boolean hasCostAMove() {
      return Integer.compareUnsigned(activation.handled() - handledBefore, COST_OF_A_MOVE) >= 0;
    }
  }

  private final Supplier<Stream<Activation>> movable;
  private final long began;

  /** They are looked at in turn. */
  private final Deque<Candidate> candidates = new ArrayDeque<>();

  private int looksLeft;
  private long nextQuietAt;
  private long listsAt;

  Yield(Supplier<Stream<Activation>> movable, long now) {
    this.movable = movable;
    began = nextQuietAt = listsAt = now;
  }

  /** Those that were starting, or whose move was given up, are listed once the others have gone. */
  void tick(long now) {
    if (candidates.isEmpty() && now - listsAt >= 0) {
      movable.get().forEach(it -> candidates.add(new Candidate(it, it.handled())));
      listsAt = now + Duration.ofSeconds(1).toNanos();
    }
    looksLeft = Math.min(LOOKS_A_TICK, candidates.size());
  }

  /** Null if none is to go now, beside the so many that are on their way. */
  @Nullable Activation next(long now, int onTheirWay) {
    while (onTheirWay < BUSY_AT_ONCE && looksLeft > 0 && !candidates.isEmpty()) {
      looksLeft--;
      Candidate next = candidates.remove();
      if (now - began >= LONG_LACK || next.hasCostAMove()) {
        return next.activation();
      }
      candidates.add(next);
    }
    if (onTheirWay >= DrainWindow.NARROWEST || nextQuietAt - now > 0 || candidates.isEmpty()) {
      return null;
    }
    // Turns that it has missed are made up for only briefly.
    nextQuietAt =
        Math.max(nextQuietAt, now - DrainWindow.NARROWEST * BETWEEN_QUIET_ONES)
            + BETWEEN_QUIET_ONES;
    return candidates.remove().activation();
  }
}
