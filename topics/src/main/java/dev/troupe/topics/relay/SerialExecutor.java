package dev.troupe.topics.relay;

import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Dated;
import dev.troupe.process.schedule.Fields;
import dev.troupe.process.schedule.WorkDate;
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
    private final int date;
    private @Nullable Step next;

    /** What it sends has that {@link WorkDate} too. */
    Step(int date) {
      this.date = date;
    }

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

  /** The task that runs the steps that wait. */
  private record Turn(SerialExecutor executor, @Nullable Step unstored) implements Dated {
    @Override
    public void run() {
      executor.runClaimed(unstored);
    }

    @Override
    public int owedSince() {
      return executor.owedSince(unstored);
    }
  }

  private static final int STEPS_A_TURN = 256;

  /** More frames than this are never queued. */
  private static final int MOST_STEPS_LOOKED_AT = 4096;

  private static final VarHandle NEWEST =
      Fields.handle(MethodHandles.lookup(), "newest", Object.class);

  /** Null if idle. Otherwise the newest step that has not been collected, or else this object. */
  private volatile @Nullable Object newest;

  private @Nullable Step oldest;
  private int dateOfStep;

  abstract TaskEngine engine();

  final boolean isIdle() {
    return newest == null;
  }

  final void execute(Runnable work) {
    execute(WorkDate.NONE, work);
  }

  /** For a step that subscribers have been owed since that date. */
  final void execute(int date, Runnable work) {
    execute(stepOf(date, work));
  }

  /** The date of the step that is running. */
  final int dateOfStep() {
    return dateOfStep;
  }

  /** From any thread. The oldest date of the steps that wait, of which one may not be stored. */
  final int owedSince(@Nullable Step unstored) {
    int date = unstored == null ? WorkDate.NONE : unstored.date;
    date = WorkDate.older(date, oldestDateFrom(oldest));
    return WorkDate.older(date, oldestDateFrom(newest instanceof Step step ? step : null));
  }

  private static int oldestDateFrom(@Nullable Step first) {
    int date = WorkDate.NONE;
    Step step = first;
    for (int count = 0; step != null && count < MOST_STEPS_LOOKED_AT; count++) {
      date = WorkDate.older(date, step.date);
      step = step.next;
    }
    return date;
  }

  final void execute(Step step) {
    if (enqueue(step)) {
      runSteps(step, 1);
    }
  }

  /** For work that may take long. It keeps its place in the order, but the caller never runs it. */
  final void executeOnAWorker(Runnable work) {
    Step step = stepOf(WorkDate.NONE, work);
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

  private static Step stepOf(int date, Runnable work) {
    return new Step(date) {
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
    engine().execute(queue, new Turn(this, unstored));
  }

  private boolean runInItsClass(Step step) {
    dateOfStep = step.date;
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
