package dev.troupe.process.schedule;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * One scheduler's claim on the JVM's carrier threads. Java never preempts a virtual thread, so
 * spinners could hold every carrier. When they do, this adds carriers, and the operating system
 * shares out the cores.
 *
 * <p>A carrier that {@link BusyCarriers} has seen busy or held is replaced at once. Without that
 * evidence, the machine may merely be short of cores, and carriers are added ever more slowly.
 */
final class Carriers implements AutoCloseable {
  private static final VirtualThreadSchedulerMXBean POOL =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  /** Workers never yield while they have work, so other virtual threads need some room. */
  static final int SPARE = 2;

  private static final int MAX_ADDED = 8192;
  private static final int MAX_REPLACED = 4096;
  private static final int MAX_ROUSED = 16;
  private static final int PATIENCE_TICKS = 3;
  private static final int PATIENCE_TICKS_WITH_EVIDENCE = 100;
  private static final int CALM_TICKS_BEFORE_SHRINKING = 1000;

  /**
   * While only workers with a slot have carriers, a thread that waits has most likely been given
   * one that lacks a core. To start threads then would only take more of the cores.
   */
  private static final int PATIENCE_TICKS_AMONG_WORKERS = 10 * PATIENCE_TICKS;

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private int added;
  private int replaced;
  private int starvedTicks;
  private int calmTicks;
  private long lastProgress;

  Carriers() {
    resize(SPARE);
    BusyCarriers.prepare();
  }

  /**
   * Called every tick. Returns whether threads are waiting for a carrier in vain.
   *
   * @param detached how many tasks run, or block in foreign code, on threads of their own
   * @param awake how many workers with a slot have a carrier, or are about to
   */
  boolean adjust(long progress, int detached, int awake) {
    long waiting = POOL.getQueuedVirtualThreadCount();
    // While any thread gets its turn, the queue drains, and more carriers would only add to the
    // load. This must not get easier to meet as the pool grows, or overload would feed on itself.
    boolean starved = waiting > 0 && progress == lastProgress;
    lastProgress = progress;
    starvedTicks = starved ? starvedTicks + 1 : 0;
    calmTicks = starved ? 0 : calmTicks + 1;
    replaceBusy(starved, detached);
    if (starved && starvedTicks % PATIENCE_TICKS == 0) {
      int patience = BusyCarriers.isWatching() ? PATIENCE_TICKS_WITH_EVIDENCE : PATIENCE_TICKS;
      if (idle() == 0 && starvedTicks >= patience + added / 8) {
        resize((int) Math.min(MAX_ADDED, added + Math.min(waiting + SPARE, added)));
      }
      if (starvedTicks % PATIENCE_TICKS_AMONG_WORKERS == 0
          || detached > 0
          || POOL.getMountedVirtualThreadCount() > awake) {
        rouse((int) Math.min(Math.min(waiting, idle()), MAX_ROUSED));
      }
    } else if (calmTicks >= CALM_TICKS_BEFORE_SHRINKING && added > SPARE) {
      calmTicks = 0;
      resize(Math.max(SPARE, added - idle() / 2));
    }
    return starved;
  }

  static boolean areAllTaken() {
    return idle() == 0;
  }

  /** Whether some virtual thread waits for a carrier. */
  static boolean isAnyAwaited() {
    return POOL.getQueuedVirtualThreadCount() > 0;
  }

  /**
   * Whether more carriers have been seen busy or held than there are cores. That is no false alarm.
   */
  boolean haveCrowd() {
    return replaced > CORES;
  }

  @Override
  public void close() {
    resize(0);
    changeParallelism(-replaced);
    // If another node of this JVM has a crowd, it begins to watch again.
    BusyCarriers.stop();
  }

  private void replaceBusy(boolean starved, int detached) {
    if (detached == 0 && replaced == 0 && !BusyCarriers.isWatching()) {
      return;
    }
    boolean crowded =
        detached > CORES
            && (starvedTicks >= PATIENCE_TICKS
                || POOL.getMountedVirtualThreadCount() > 2 * CORES + SPARE);
    int seen = BusyCarriers.look(crowded, starved && idle() == 0);
    int busy = Math.min(seen, Math.min(detached, POOL.getMountedVirtualThreadCount()));
    // They go again with their tasks, so that the next crowd finds no carriers to take all at once.
    int wanted = Math.min(busy, starved ? MAX_REPLACED : replaced);
    changeParallelism(wanted - replaced);
    rouse(Math.min(wanted - replaced, 1));
    if (wanted > replaced) {
      starvedTicks = 0;
    }
    replaced = wanted;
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
    changeParallelism(target - added);
    added = target;
  }

  /** Several nodes may share the JVM, and so the pool. */
  private static synchronized void changeParallelism(int change) {
    if (change != 0) {
      POOL.setParallelism(Math.max(1, POOL.getParallelism() + change));
    }
  }
}
