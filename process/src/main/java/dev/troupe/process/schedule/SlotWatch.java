package dev.troupe.process.schedule;

import java.util.function.LongSupplier;

/**
 * What the {@link Watchdog} has seen of one slot.
 *
 * <p>A worker that waits for a core is not stuck: its successor would wait too, and be one more
 * thread to share the cores with. So a look counts against a task only if it has run since the
 * last.
 */
final class SlotWatch {
  /** The carrier whose time is read is only a hint, so no wait is believed for longer. */
  static final int MOST_LOOKS_EXCUSED = 50;

  private long step;
  private long cpuNanos;
  private int stuckLooks;
  private int excusedLooks;
  private boolean lacksCore;

  /** How many steps the worker has made since the last look. */
  long stepsUntil(long now) {
    return now - step;
  }

  /**
   * Takes in a look.
   *
   * @param cpu the CPU time of the worker's carrier, or 0 if no wait for a core is to be excused
   */
  void look(long now, LongSupplier cpu) {
    if (now == step && now % 2 == 1) {
      long before = cpuNanos;
      cpuNanos = cpu.getAsLong();
      lacksCore = cpuNanos != 0 && cpuNanos == before && excusedLooks++ < MOST_LOOKS_EXCUSED;
      stuckLooks += lacksCore ? 0 : 1;
    } else {
      startAt(now);
    }
  }

  void startAt(long now) {
    step = now;
    cpuNanos = 0;
    stuckLooks = 0;
    excusedLooks = 0;
    lacksCore = false;
  }

  /** How many looks have found it in the same task again, less those that it lacked a core for. */
  int stuckLooks() {
    return stuckLooks;
  }

  /** Whether it has not run between the last two looks. */
  boolean lacksCore() {
    return lacksCore;
  }
}
