package dev.troupe.topics.relay;

import java.time.Duration;

/**
 * How far one of this node's lines of look-ups has got, judged by their answers. They are served in
 * order, so one that later ones have long passed is not waiting, but in trouble. Thread-safe.
 */
final class LookUpLine {
  /** A look-up whose turn has come takes less. */
  private static final long ONE_TURN = Duration.ofSeconds(2).toNanos();

  private record Answered(long newestBegan, long at) {}

  private volatile Answered last;

  LookUpLine(long now) {
    last = new Answered(now, now - ONE_TURN);
  }

  /** If two race, one is forgotten, and the next answer makes up for it. */
  void onAnswered(long began, long now) {
    long newest = last.newestBegan;
    last = new Answered(began - newest > 0 ? began : newest, now);
  }

  /** Whether the line is moving, and has not passed a look-up that began at this time. */
  boolean isStillBefore(long began, long now) {
    Answered known = last;
    return now - known.at < ONE_TURN && known.newestBegan - began < ONE_TURN;
  }
}
