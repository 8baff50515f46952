package dev.troupe.verify.fuzz;

import dev.troupe.cluster.stream.Connection;
import dev.troupe.cluster.stream.Network;
import dev.troupe.cluster.view.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** A network whose thread is the caller, whose clock it moves, and which discards all output. */
final class MemoryNetwork implements Network, Connection {
  private record Timer(long due, Runnable task) {}

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::due));
  private volatile long now;

  /** Moves the clock at one jump, and runs what is due by then. */
  void pass(Duration time) {
    now += time.toNanos();
    while (!timers.isEmpty() && timers.element().due <= now) {
      tasks.add(timers.remove().task);
    }
    while (tasks.poll() instanceof Runnable task) {
      task.run();
    }
  }

  @Override
  public long nanoTime() {
    return now;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(now + delayNanos, task));
  }

  @Override
  public void connect(Address address, Function<Connection, Listener> dialing) {}

  @Override
  public void write(byte[] bytes, int offset, int length) {}

  @Override
  public void flush() {}

  @Override
  public void close() {}

  @Override
  public String remote() {
    return "the fuzzer";
  }
}
