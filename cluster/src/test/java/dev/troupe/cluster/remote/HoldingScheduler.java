package dev.troupe.cluster.remote;

import dev.troupe.process.schedule.Priority;
import dev.troupe.process.schedule.Scheduler;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskScheduler;
import dev.troupe.process.schedule.TaskThread;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A real scheduler that can play a busy one, which gets round to nothing but live tasks. */
final class HoldingScheduler implements TaskScheduler {
  private final Scheduler real;
  private final List<Runnable> held = new ArrayList<>();
  private boolean holding;

  HoldingScheduler(Scheduler real) {
    this.real = real;
  }

  synchronized void hold() {
    holding = true;
  }

  synchronized void release() {
    holding = false;
    held.forEach(Runnable::run);
    held.clear();
  }

  @Override
  public void submit(Task task) {
    real.submit(task);
  }

  @Override
  public synchronized void submit(Task task, Priority priority) {
    if (holding && priority != Priority.LIVE) {
      held.add(() -> real.submit(task, priority));
    } else {
      real.submit(task, priority);
    }
  }

  @Override
  public boolean runsNextTaskSoon() {
    return real.runsNextTaskSoon();
  }

  @Override
  public @Nullable TaskThread worker(int number) {
    return real.worker(number);
  }

  @Override
  public long stripeOfCaller() {
    return real.stripeOfCaller();
  }

  @Override
  public boolean isQuiet() {
    return real.isQuiet();
  }

  @Override
  public boolean isDrained() {
    return real.isDrained();
  }

  @Override
  public boolean isClosed() {
    return real.isClosed();
  }

  @Override
  public void close() {
    real.close();
  }
}
