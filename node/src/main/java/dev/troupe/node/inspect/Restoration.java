package dev.troupe.node.inspect;

import java.time.Duration;

/** Whether this start is on a folder from a backup, which explains what would look like a loss. */
public final class Restoration {
  /** A later loss must not pass for a part of the restore. */
  private static final Duration LONGEST = Duration.ofHours(1);

  private final boolean isRestored;
  private final long began = System.nanoTime();
  private volatile boolean hasEnded;

  public Restoration(boolean isRestored) {
    this.isRestored = isRestored;
  }

  boolean isRestored() {
    return isRestored;
  }

  boolean isUnderWay() {
    return isRestored && !hasEnded && System.nanoTime() - began < LONGEST.toNanos();
  }

  /** An operator has seen it through. */
  public boolean end() {
    hasEnded = true;
    return true;
  }
}
