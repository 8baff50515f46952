package dev.troupe.process.schedule;

import org.jspecify.annotations.Nullable;

/**
 * All that an engine asks of whatever runs its tasks. A real node has a {@link Scheduler}; the
 * simulator has one that runs a task at a time, in an order that is drawn from a seed.
 *
 * <p>Every task that is submitted runs once. Nothing is promised of their order.
 */
public interface TaskScheduler extends AutoCloseable {
  /** Queues a live task, from any thread. */
  void submit(Task task);

  /** Queues a task that gives way to those of a higher priority, though never for good. */
  void submit(Task task, Priority priority);

  /** Whether a task that the calling thread submitted now would have few others ahead of it. */
  boolean runsNextTaskSoon();

  /** The thread that has this {@link TaskThread#number} at present. */
  @Nullable TaskThread worker(int number);

  /** A number whose low bits tend to differ between threads that run at the same time. */
  long stripeOfCaller();

  /** Whether nothing runs or is about to, apart from tasks parked in a {@link Wait}. */
  boolean isQuiet();

  /** Whether no task is queued. Tasks that have blocked may still be running. */
  boolean isDrained();

  /** Whether {@link #close} has been called. */
  boolean isClosed();

  /** Stops after the tasks in hand. Queued tasks are dropped. */
  @Override
  void close();
}
