package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * What a process needs in order to die when nothing can be allocated. It is all made in advance.
 */
final class FullHeap {
  /** For a crash that could not even be described. */
  static final Reason.Crashed REASON = Reason.Crashed.by(new OutOfMemoryError("The heap is full"));

  private static final int ROOM_BYTES = 256 << 10;
  private static final long BETWEEN_TRIES_NANOS = 100_000_000;
  private static final int MOST_TRIES = 600;

  /** Only so that the compiler keeps the allocation. */
  private static volatile byte @Nullable [] room;

  private FullHeap() {}

  /** Runs this class's code once, since loading and linking it take memory too. */
  static void prepare() {
    if (isCauseOf(REASON)) {
      LockSupport.parkNanos(0);
    }
  }

  static boolean isCauseOf(Reason reason) {
    return reason instanceof Reason.Crashed crash && crash.exception().equals(REASON.exception());
  }

  /** Waits, for a minute at most, until there is memory for the signals of a death. */
  static void awaitRoom() {
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      try {
        room = new byte[ROOM_BYTES];
        room = null;
        return;
      } catch (OutOfMemoryError _) {
        LockSupport.parkNanos(BETWEEN_TRIES_NANOS);
      }
    }
  }
}
