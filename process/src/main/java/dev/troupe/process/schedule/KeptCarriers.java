package dev.troupe.process.schedule;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * Lets the workers of the lower slots keep their carriers while they sleep, by waiting in native
 * code. Waking one then costs a third of what the JVM's pool makes of it.
 *
 * <p>Invariant: that goes on only while the watchdog looks, and sees no thread lack a carrier.
 */
final class KeptCarriers {
  private static final int LOOKS_AFTER_TROUBLE = 50;

  /** See sem_overview(7). Loading this class fails on other systems than Linux. */
  private static final class Berth {
    private static final MethodHandle INIT = Libc.link("sem_init", ADDRESS, JAVA_INT, JAVA_INT);
    private static final MethodHandle WAIT = Libc.link("sem_wait", ADDRESS);
    private static final MethodHandle POST = Libc.link("sem_post", ADDRESS);

    /** More than any sem_t takes, and a cache line to itself. */
    private static final int BYTES = 128;

    private final MemorySegment semaphore = Arena.ofAuto().allocate(BYTES, BYTES);
    volatile boolean isTaken;

    Berth() {
      try {
        var _ = (int) INIT.invokeExact(semaphore, 0, 0);
      } catch (Throwable thrown) {
        throw Libc.unchecked(thrown);
      }
    }

    void await() {
      call(WAIT);
    }

    boolean release() {
      boolean wasTaken = isTaken;
      if (wasTaken) {
        call(POST);
      }
      return wasTaken;
    }

    private void call(MethodHandle function) {
      try {
        var _ = (int) function.invokeExact(semaphore);
      } catch (Throwable thrown) {
        throw Libc.unchecked(thrown);
      }
    }
  }

  private static volatile boolean isLinked;

  private final int slots;
  private volatile Berth[] berths = {};
  private volatile boolean isAllowed;
  private int looksUntilAllowed = LOOKS_AFTER_TROUBLE;

  KeptCarriers(int workers) {
    slots = workers / 2 + 1;
  }

  /** No worker keeps its carrier before this has succeeded. It takes long. */
  static void link() {
    for (int i = 0; i < SharedLoops.REHEARSALS; i++) {
      var rehearsed = new Berth();
      rehearsed.call(Berth.POST);
      rehearsed.await();
    }
    isLinked = true;
  }

  /**
   * For a sleeping worker. Waits until it is {@linkplain #release released}, or less. Returns false
   * if it must park instead.
   */
  boolean await(int slot, BooleanSupplier isAsleep) {
    // The JVM's pool may be counting on this carrier for a thread that waits.
    if (!isAllowed || slot >= berths.length || Carriers.isAnyAwaited()) {
      return false;
    }
    Berth berth = berths[slot];
    berth.isTaken = true;
    try {
      if (isAllowed && isAsleep.getAsBoolean()) {
        berth.await();
      }
    } finally {
      berth.isTaken = false;
    }
    return true;
  }

  /** Ends the wait of a worker that is no longer asleep, and says whether it was waiting here. */
  boolean release(int slot) {
    return slot < berths.length && berths[slot].release();
  }

  int count() {
    int count = 0;
    for (Berth berth : berths) {
      count += berth.isTaken ? 1 : 0;
    }
    return count;
  }

  /** For the watchdog, at each look. A node that has just begun to work is not yet calm. */
  void onLook(boolean isCalm) {
    if (!isCalm) {
      forbid();
    } else if (isLinked && !isAllowed && --looksUntilAllowed <= 0) {
      if (berths.length == 0) {
        var made = new Berth[slots];
        Arrays.setAll(made, _ -> new Berth());
        berths = made;
      }
      isAllowed = true;
    }
  }

  /** For the watchdog, also before it rests. */
  void forbid() {
    looksUntilAllowed = LOOKS_AFTER_TROUBLE;
    if (isAllowed) {
      isAllowed = false;
      for (Berth berth : berths) {
        var _ = berth.release();
      }
    }
  }
}
