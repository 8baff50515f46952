package dev.troupe.process.spi;

import dev.troupe.process.NodeId;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.time.Clock;
import java.util.concurrent.Executor;

/** A node's workers and its clock. Like every view of the engine, it is thread-safe. */
public interface TaskEngine extends Executor {
  /** This start of this node. */
  NodeId id();

  /** The time by its {@link #clock}. */
  long nanoTime();

  /** Runs {@code task} soon, outside any process. What it sends has the caller's class. */
  @Override
  void execute(Runnable task);

  /** The clock that this node's timers follow. */
  Clock clock();

  /** The same in a given class. A mass of work does a brief slice, and then queues its next. */
  void execute(WorkClass workClass, Runnable task);

  /**
   * Blocks the calling thread, which must hold no lock, until {@code wait} is opened or {@code
   * nanos} have passed. A process waits by this node's clock, and a kill cuts its wait short with a
   * {@link dev.troupe.process.KilledError}.
   */
  void await(Wait wait, long nanos);

  /** Whether the engine has begun to close. */
  boolean isClosed();
}
