package dev.troupe.topics.relay;

import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Fields;
import dev.troupe.process.spi.TaskEngine;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Runs steps one at a time and in order, without a lock or a thread. Whoever finds it idle runs its
 * step at once, and anybody else leaves theirs behind for a worker. So a small topic costs no
 * switch of threads, and nobody ever waits for a large one. It is a superclass to spare each relay
 * an object.
 *
 * <p>What a step sends has the {@link WorkClass} of the thread that made it. The step itself never
 * waits as recovery, since a frame or a suspension may be behind it.
 */
abstract class SerialExecutor {
  /** A piece of work that runs no code of an application. */
  abstract static class Step {
    private final WorkClass workClass = WorkClass.current();
    private @Nullable Step next;

    /** Returns false to be run again, before any other step but after the node's other work. */
    abstract boolean run();

    /**
     * Whether a fault has caused it, or waits behind it. It then goes with the node's signals,
     * since a fault can make the live queue long, and a crowd's hundreds of slices would each wait
     * it out.
     */
    boolean isAfterAFault() {
      return false;
    }
  }

  private static final int STEPS_A_TURN = 256;
  private static final VarHandle NEWEST =
      Fields.handle(MethodHandles.lookup(), "newest", Object.class);

  /** Null if idle. Otherwise the newest step that has not been collected, or else this object. */
  private volatile @Nullable Object newest;

  private @Nullable Step oldest;

  abstract TaskEngine engine();

  final boolean isIdle() {
    return newest == null;
  }

  final void execute(Runnable work) {
    execute(stepOf(work));
  }

  final void execute(Step step) {
    if (enqueue(step)) {
      runSteps(step, 1);
    }
  }

  /** For work that may take long. It keeps its place in the order, but the caller never runs it. */
  final void executeOnAWorker(Runnable work) {
    Step step = stepOf(work);
    if (enqueue(step)) {
      runLater(step, step);
    }
  }

  /** For a worker, after {@link #enqueue} has returned true for that step. */
  final void runClaimed(@Nullable Step step) {
    runSteps(step, STEPS_A_TURN);
  }

  /** Only from a step: {@code step} runs after that one has ended, and before all others. */
  final void continueWith(Step step) {
    step.next = oldest;
    oldest = step;
  }

  private static Step stepOf(Runnable work) {
    return new Step() {
      @Override
      boolean run() {
        work.run();
        return true;
      }
    };
  }

  /**
   * Returns whether it was idle, so that the caller must see to the steps. This one is then not
   * stored, since a young object in an old one is work for the collector.
   */
  final boolean enqueue(Step step) {
    while (true) {
      Object before = newest;
      step.next = before instanceof Step older ? older : null;
      if (NEWEST.compareAndSet(this, before, before == null ? this : step)) {
        return before == null;
      }
    }
  }

  private void runSteps(@Nullable Step first, int most) {
    try {
      Step step = first != null ? first : take();
      for (int count = 1; step != null; step = count++ < most ? take() : null) {
        if (!runInItsClass(step)) {
          continueWith(step);
          break;
        }
      }
    } finally {
      if (oldest != null || !NEWEST.compareAndSet(this, this, null)) {
        runLater(null, oldest);
      }
    }
  }

  /** {@code next} is the step that will run first, if that is known. */
  private void runLater(@Nullable Step unstored, @Nullable Step next) {
    WorkClass queue = next != null && next.isAfterAFault() ? WorkClass.SIGNAL : WorkClass.LIVE;
    engine().execute(queue, () -> runClaimed(unstored));
  }

  private static boolean runInItsClass(Step step) {
    return step.workClass == WorkClass.current() ? step.run() : step.workClass.call(step::run);
  }

  private @Nullable Step take() {
    if (oldest == null && newest != this) {
      for (Step step = (Step) NEWEST.getAndSet(this, this); step != null; ) {
        Step older = step.next;
        continueWith(step);
        step = older;
      }
    }
    Step first = oldest;
    if (first != null) {
      oldest = first.next;
      first.next = null;
    }
    return first;
  }
}
