package dev.troupe.names.keeping;

import dev.troupe.names.rpc.NamesTiming;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * How many processes of a drain may be stopping, or be yet to start on their next owners.
 *
 * <p>Once the cores are busy, more moves at once only make each take longer, and all other traffic
 * waits in the same queues. So the window widens with each move that was not held up, and narrows
 * with each that was, unless the drain is behind its schedule. See journal/pacing-a-drain.md.
 */
final class DrainWindow {
  static final int NARROWEST = 64;
  static final int WIDEST = 2048;

  /** A move was held up if it took this much longer than the quickest. */
  private static final long HELD_UP = Duration.ofMillis(60).toNanos();

  /** By kind, so that neither distance nor the loading of saved state counts as a queue. */
  private final Map<String, Long> quickest = new HashMap<>();

  private final int planned;
  private final long plannedAt;
  private int arrived;
  private int size = NARROWEST;

  DrainWindow(int planned, long now) {
    this.planned = planned;
    plannedAt = now;
  }

  int size() {
    return size;
  }

  void onArrival(String kind, long leftAt, long now) {
    arrived++;
    long took = now - leftAt;
    boolean wasHeldUp = took - quickest.merge(kind, took, Math::min) > HELD_UP;
    boolean isOnTime =
        (double) arrived / planned > (double) (now - plannedAt) / NamesTiming.DRAIN.toNanos();
    size = Math.clamp(size + (wasHeldUp && isOnTime ? -1 : 1), NARROWEST, WIDEST);
  }
}
