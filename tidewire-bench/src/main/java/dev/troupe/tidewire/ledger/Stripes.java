package dev.troupe.tidewire.ledger;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Lends each thread one of {@link #COUNT} stripes of something, whichever is free. That costs one
 * atomic operation, and stores no reference, which the collector would have to note.
 */
public final class Stripes {
  /** Stripes are numbered from 0 up to this. */
  public static final int COUNT = 16;

  /** Neighbouring flags would share a cache line. */
  private static final int SPACING = 16;

  private final AtomicIntegerArray taken = new AtomicIntegerArray(COUNT * SPACING);

  /** Takes a free stripe, mostly the same as this thread had before. */
  public int takeAny() {
    for (long choice = Thread.currentThread().threadId(); ; choice++) {
      int stripe = (int) (choice % COUNT);
      if (tryToTake(stripe)) {
        return stripe;
      }
    }
  }

  /** Waits for that stripe. */
  public void take(int stripe) {
    while (!tryToTake(stripe)) {
      Thread.yield();
    }
  }

  /** Its next taker sees all that this thread has done. */
  public void giveBack(int stripe) {
    taken.setRelease(stripe * SPACING, 0);
  }

  private boolean tryToTake(int stripe) {
    return taken.compareAndSet(stripe * SPACING, 0, 1);
  }
}
