package dev.troupe.tidewire.membership;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;

/** Virtual time, and a network whose delays and losses a seed decides. */
final class Agenda {
  private static final long MILLISECOND = 1_000_000;

  private record Event(long at, long number, Runnable action) {}

  final Random random;

  /** The share of messages that are very late. As many again are lost. */
  double faults;

  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
  private long now;
  private long count;

  Agenda(long seed) {
    random = new Random(seed);
  }

  long now() {
    return now;
  }

  boolean strikes() {
    return random.nextDouble() < faults;
  }

  void after(Duration delay, Runnable action) {
    events.add(new Event(now + delay.toNanos(), count++, action));
  }

  /** It happens soon, or late. */
  void later(Runnable action) {
    long most = !strikes() ? 3 : random.nextInt(4) > 0 ? 100 : 6000;
    after(Duration.ofNanos(random.nextLong(most * MILLISECOND)), action);
  }

  /** It happens soon, late or never. */
  void send(Runnable action) {
    if (!strikes()) {
      later(action);
    }
  }

  void run(Duration time, Runnable afterEachEvent) {
    long end = now + time.toNanos();
    while (events.peek() instanceof Event next && next.at() <= end) {
      now = events.remove().at();
      next.action().run();
      afterEachEvent.run();
    }
    now = end;
  }
}
