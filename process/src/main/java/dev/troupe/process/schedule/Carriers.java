package dev.troupe.process.schedule;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * One scheduler's claim on the JVM's carrier threads. Java never preempts a virtual thread, so
 * spinners could hold every carrier. When they do, this adds carriers, and the operating system
 * shares out the cores.
 */
final class Carriers implements AutoCloseable {
  private static final VirtualThreadSchedulerMXBean POOL =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  /** Workers never yield while they have work, so other virtual threads need some room. */
  private static final int SPARE = 2;

  private static final int MAX_ADDED = 8192;
  private static final int STARVED_TICKS_BEFORE_GROWTH = 2;
  private static final int CALM_TICKS_BEFORE_SHRINKING = 1000;

  private int added;
  private int starvedTicks;
  private int calmTicks;
  private long lastProgress;

  Carriers() {
    resize(SPARE);
  }

  /** Called every tick. Returns whether threads are waiting for a carrier in vain. */
  boolean adjust(long progress) {
    long waiting = POOL.getQueuedVirtualThreadCount();
    int size = POOL.getParallelism();
    // A crowd of short-lived threads also fills the pool, but drains by itself.
    boolean starved = waiting > 0 && progress - lastProgress < size;
    boolean full = starved && POOL.getMountedVirtualThreadCount() >= size;
    lastProgress = progress;
    starvedTicks = starved ? starvedTicks + 1 : 0;
    calmTicks = full ? 0 : calmTicks + 1;
    if (starvedTicks >= STARVED_TICKS_BEFORE_GROWTH) {
      starvedTicks = 0;
      if (full) {
        resize((int) Math.min(MAX_ADDED, added + Math.min(waiting + SPARE, added)));
      }
      // The pool wakes or starts one carrier when it is handed something. If that one picks a
      // spinner, the rest wait for good beside idle carriers, unless the pool is handed more.
      Thread.startVirtualThread(() -> {});
    } else if (calmTicks >= CALM_TICKS_BEFORE_SHRINKING && added > SPARE) {
      calmTicks = 0;
      int unused = size - POOL.getMountedVirtualThreadCount();
      resize(Math.max(SPARE, added - Math.max(0, unused) / 2));
    }
    return starved;
  }

  @Override
  public void close() {
    resize(0);
  }

  private void resize(int target) {
    // Several nodes may share the JVM, and so the pool.
    synchronized (Carriers.class) {
      POOL.setParallelism(Math.max(1, POOL.getParallelism() + target - added));
    }
    added = target;
  }
}
