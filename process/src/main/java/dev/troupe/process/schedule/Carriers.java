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
  private static final int MAX_ROUSED = 16;
  private static final int PATIENCE_TICKS = 3;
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
    // While any thread gets its turn, the queue drains, and more carriers would only add to the
    // load. This must not get easier to meet as the pool grows, or overload would feed on itself.
    boolean starved = waiting > 0 && progress == lastProgress;
    lastProgress = progress;
    starvedTicks = starved ? starvedTicks + 1 : 0;
    calmTicks = starved ? 0 : calmTicks + 1;
    if (starved && starvedTicks % PATIENCE_TICKS == 0) {
      if (idle() == 0 && starvedTicks >= PATIENCE_TICKS + added / 8) {
        resize((int) Math.min(MAX_ADDED, added + Math.min(waiting + SPARE, added)));
      }
      rouse((int) Math.min(Math.min(waiting, idle()), MAX_ROUSED));
    } else if (calmTicks >= CALM_TICKS_BEFORE_SHRINKING && added > SPARE) {
      calmTicks = 0;
      resize(Math.max(SPARE, added - idle() / 2));
    }
    return starved;
  }

  @Override
  public void close() {
    resize(0);
  }

  private static int idle() {
    return Math.max(0, POOL.getParallelism() - POOL.getMountedVirtualThreadCount());
  }

  /**
   * The pool wakes a carrier only for a task that is put into an empty queue. If that carrier picks
   * a spinner, the rest wait for good beside idle carriers. A thread always submits to the same
   * queue, so it takes new threads to find empty ones.
   */
  private static void rouse(int carriers) {
    for (int i = 0; i < carriers; i++) {
      Thread.ofPlatform().daemon().start(() -> Thread.startVirtualThread(() -> {}));
    }
  }

  private void resize(int target) {
    // Several nodes may share the JVM, and so the pool.
    synchronized (Carriers.class) {
      POOL.setParallelism(Math.max(1, POOL.getParallelism() + target - added));
    }
    added = target;
  }
}
