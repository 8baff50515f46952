package dev.troupe.process.runtime;

import dev.troupe.process.schedule.Priority;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskScheduler;
import dev.troupe.process.schedule.TaskThread;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs tasks on the test's thread, and only when told to. None may block. */
final class ManualScheduler implements TaskScheduler {
  private final Map<Priority, Queue<Task>> queues = new EnumMap<>(Priority.class);

  /** Runs tasks, the most urgent first, until none of this priority or a higher one is left. */
  void runUpTo(Priority lowest) {
    while (next(lowest) instanceof Task task) {
      new Caller().run(task);
    }
  }

  private @Nullable Task next(Priority lowest) {
    return queues.entrySet().stream()
        .filter(entry -> entry.getKey().compareTo(lowest) <= 0 && !entry.getValue().isEmpty())
        .findFirst()
        .map(entry -> entry.getValue().remove())
        .orElse(null);
  }

  @Override
  public void submit(Task task) {
    submit(task, Priority.LIVE);
  }

  @Override
  public void submit(Task task, Priority priority) {
    queues.computeIfAbsent(priority, _ -> new ArrayDeque<>()).add(task);
  }

  @Override
  public boolean runsNextTaskSoon() {
    return true;
  }

  @Override
  public @Nullable TaskThread worker(int number) {
    return TaskThread.current();
  }

  @Override
  public long stripeOfCaller() {
    return 0;
  }

  @Override
  public boolean isQuiet() {
    return isDrained();
  }

  @Override
  public boolean isDrained() {
    return queues.values().stream().allMatch(Queue::isEmpty);
  }

  @Override
  public boolean isClosed() {
    return false;
  }

  @Override
  public void close() {}

  private static final class Caller extends TaskThread {
    void run(Task task) {
      setCurrent(this);
      try {
        task.run(this);
      } finally {
        setCurrent(null);
      }
    }

    @Override
    public boolean isCurrent() {
      return true;
    }

    @Override
    public int number() {
      return 1;
    }

    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public RandomGenerator random() {
      return RandomGenerator.getDefault();
    }

    @Override
    public void detach() {}

    @Override
    public boolean interrupt(Object victim) {
      return false;
    }

    @Override
    protected void park(long nanos) {
      throw new UnsupportedOperationException("Tasks of this scheduler must not block");
    }

    @Override
    protected void unpark() {}
  }
}
