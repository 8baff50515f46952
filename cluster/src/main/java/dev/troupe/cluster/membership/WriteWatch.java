package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Disk;

/** Follows the writes of one file, one at a time, and tells whether they fail or hang. */
final class WriteWatch {
  /** They are counted, so that a pause of the whole node is not taken for a hang. */
  private static final int TICKS_TO_HANG = (int) Disk.HANGS_AFTER.dividedBy(MembershipTiming.TICK);

  private boolean writing;
  private boolean failing;
  private int ticksWriting;

  void onBegun() {
    writing = true;
    ticksWriting = 0;
  }

  void onEnded(boolean succeeded) {
    writing = false;
    failing = !succeeded;
  }

  /** Returns true at the tick from which a write counts as hung. */
  boolean tick() {
    boolean hangs = writing && !failing && ++ticksWriting >= TICKS_TO_HANG;
    failing |= hangs;
    return hangs;
  }

  boolean isWriting() {
    return writing;
  }

  /** Whether the last write has failed or hangs. */
  boolean isFailing() {
    return failing;
  }
}
