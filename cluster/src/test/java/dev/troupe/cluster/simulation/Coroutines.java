package dev.troupe.cluster.simulation;

import dev.troupe.process.schedule.OwnThreads;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a step of the simulation block, as a process does in a call, and go on in a later step.
 *
 * <p>Invariant: exactly one thread runs at a time, and the steps alone decide which. So there are
 * several stacks, but no concurrency. The <em>driver</em> runs one step after another. If a step
 * suspends, it keeps that thread, and a new driver takes over. A driver that resumes it waits until
 * it has ended or suspended again. A step that never blocks therefore costs no switch of threads.
 */
final class Coroutines {
  /** In real time. A step that waits this long waits for something that is not simulated. */
  private static final Duration STUCK_AFTER = Duration.ofSeconds(30);

  /** Virtual threads are not preempted, and real nodes may be running in the same JVM. */
  private static final int STEPS_BETWEEN_YIELDS = 1024;

  /** One thread, and the step that it is in. */
  static final class Coroutine {
    private final Thread thread = Thread.currentThread();
    private final Semaphore turn = new Semaphore(0);
    private @Nullable Coroutine resumer;
  }

  /** The JVM keeps no root for an executor's threads, so those left suspended are collected. */
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  private final Semaphore ended = new Semaphore(0);
  private BooleanSupplier step = () -> false;
  private volatile @Nullable Coroutine running;
  private volatile long steps;
  private @Nullable Throwable failure;

  /** Repeats {@code step} until it returns false, and throws what it throws. */
  void drive(BooleanSupplier step) {
    this.step = step;
    startDriver();
    awaitEnd();
    Throwable thrown = failure;
    failure = null;
    switch (thrown) {
      case null -> {}
      case Error error -> throw error;
      default -> throw (RuntimeException) thrown;
    }
  }

  /** Whether the caller is inside a step that {@link #drive} runs. */
  boolean isDriving() {
    return running != null;
  }

  /** The calling step, for {@link #resume}. */
  Coroutine current() {
    return Objects.requireNonNull(running);
  }

  /** Blocks the calling step, and lets the simulation go on without it. */
  void suspend() {
    Coroutine self = current();
    if (self.resumer == null) {
      startDriver();
    } else {
      switchTo(self.resumer);
    }
    self.turn.acquireUninterruptibly();
  }

  /** Runs a suspended step until it ends or suspends again. */
  void resume(Coroutine suspended) {
    Coroutine self = current();
    suspended.resumer = self;
    switchTo(suspended);
    self.turn.acquireUninterruptibly();
  }

  private void switchTo(Coroutine next) {
    running = next;
    next.turn.release();
  }

  /** No step may be made to wait unless it is a process's turn, as on a node's own threads. */
  private void startDriver() {
    threads.execute(OwnThreads.marked(this::runSteps));
  }

  private void runSteps() {
    var self = new Coroutine();
    running = self;
    try {
      while (self.resumer == null && failure == null && step.getAsBoolean()) {
        if (++steps % STEPS_BETWEEN_YIELDS == 0) {
          Thread.yield();
        }
      }
    } catch (RuntimeException | Error thrown) {
      failure = thrown;
    }
    if (self.resumer != null) {
      switchTo(self.resumer);
    } else {
      running = null;
      ended.release();
    }
  }

  private void awaitEnd() {
    try {
      for (long seen = -1; !ended.tryAcquire(STUCK_AFTER.toNanos() / 2, TimeUnit.NANOSECONDS); ) {
        Coroutine now = running;
        if (steps == seen && now != null && now.thread.getState() != Thread.State.RUNNABLE) {
          var stuck =
              new IllegalStateException(
                  "A step blocks where the simulator cannot see it, so time stands still. Block"
                      + " only in a call, a receive, a sleep or Engine.await, with no lock held");
          stuck.setStackTrace(now.thread.getStackTrace());
          throw stuck;
        }
        seen = steps;
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      step = () -> false;
      throw new IllegalStateException("The simulation was interrupted", interrupted);
    }
  }
}
