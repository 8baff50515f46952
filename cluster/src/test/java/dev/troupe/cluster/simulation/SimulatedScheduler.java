package dev.troupe.cluster.simulation;

import dev.troupe.process.schedule.Priority;
import dev.troupe.process.schedule.Task;
import dev.troupe.process.schedule.TaskScheduler;
import dev.troupe.process.schedule.TaskThread;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one node's engine. Each starts after a delay of its own, drawn from the seed,
 * so tasks overtake each other as they may on many cores. A task takes no time unless it blocks.
 * One that is not live always waits, and recovery now and then for long.
 */
final class SimulatedScheduler implements TaskScheduler {
  private static final int LATE_ONE_IN = 50;
  private static final int QUEUED_ALONE_ONE_IN = 8;
  private static final Duration SOON = Duration.ofNanos(10_000);
  private static final Duration LATE = Duration.ofMillis(20);
  private static final Duration BEHIND_A_CROWD = Duration.ofMillis(300);

  private final Simulation simulation;
  private final SimulatedNode node;
  private final Map<Integer, Execution> unfinished = new HashMap<>();
  private int started;
  private int queued;
  private boolean closed;

  SimulatedScheduler(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    simulation.allowBlocking();
  }

  @Override
  public void submit(Task task) {
    submit(task, Priority.LIVE);
  }

  @Override
  public void submit(Task task, Priority priority) {
    boolean isUnlucky = simulation.random().nextInt(LATE_ONE_IN) == 0;
    queued++;
    if (priority.compareTo(Priority.LIVE) <= 0 && !isUnlucky) {
      soon(() -> start(task));
    } else {
      Duration longest = priority == Priority.RECOVERY && isUnlucky ? BEHIND_A_CROWD : LATE;
      long held = priority == Priority.SIGNAL ? node.waitOfSignals() : 0;
      long delay = held > 0 ? held : simulation.between(SOON, longest);
      simulation.timeline.after(delay, () -> soon(() -> start(task)));
    }
  }

  /** Either answer must be safe, and they lead to different paths through a mailbox. */
  @Override
  public boolean runsNextTaskSoon() {
    return simulation.random().nextBoolean();
  }

  @Override
  public @Nullable TaskThread worker(int number) {
    return unfinished.get(number);
  }

  @Override
  public long stripeOfCaller() {
    return 0;
  }

  @Override
  public boolean isQuiet() {
    return queued == 0;
  }

  @Override
  public boolean isDrained() {
    return queued == 0;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Not while the node is paused, and never if it has stopped. */
  private void soon(Runnable step) {
    new SimulatedThread(simulation, node).execute(step);
  }

  private void start(Task task) {
    queued--;
    if (!closed) {
      new Execution(task).run();
    }
  }

  /** One run of one task. */
  private final class Execution extends TaskThread {
    private Task task;
    private final int number = ++started;
    private final Coroutines.Coroutine coroutine = simulation.coroutines.current();
    private long parks;
    private boolean parked;

    Execution(Task task) {
      this.task = task;
    }

    void run() {
      unfinished.put(number, this);
      setCurrent(this);
      try {
        task.run(this);
      } finally {
        setCurrent(null);
        unfinished.remove(number);
      }
    }

    @Override
    public boolean isCurrent() {
      return current() == this;
    }

    @Override
    public int number() {
      return number;
    }

    @Override
    public long nanoTime() {
      return node.nanoTime();
    }

    @Override
    public RandomGenerator random() {
      return simulation.random();
    }

    /** Either answer must be safe. After a no, anything may happen before that part runs. */
    @Override
    public boolean switchTo(Task part, @Nullable Task rest) {
      boolean switches = simulation.random().nextInt(QUEUED_ALONE_ONE_IN) != 0;
      if (switches) {
        task = part;
        setAside(rest);
        if (simulation.random().nextInt(QUEUED_ALONE_ONE_IN) == 0) {
          detach();
        }
      }
      return switches;
    }

    @Override
    public void detach() {
      if (takeWhatIsAside() instanceof Task rest) {
        submit(rest);
      }
    }

    /**
     * There is nothing to interrupt: a task blocks only in waits, which the engine opens itself.
     */
    @Override
    public boolean interrupt(Object victim) {
      return task.owner() == victim;
    }

    @Override
    protected void park(long nanos) {
      detach();
      long park = ++parks;
      if (nanos != Long.MAX_VALUE) {
        node.clock.at(nanoTime() + nanos, () -> endPark(park));
      }
      parked = true;
      simulation.coroutines.suspend();
    }

    @Override
    protected void unpark() {
      endPark(parks);
    }

    private void endPark(long park) {
      if (parked && park == parks) {
        parked = false;
        queued++;
        soon(
            () -> {
              queued--;
              simulation.coroutines.resume(coroutine);
            });
      }
    }
  }
}
