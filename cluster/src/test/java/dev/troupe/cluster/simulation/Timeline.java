package dev.troupe.cluster.simulation;

import java.util.PriorityQueue;

/**
 * True time, and what is due when. Events due at the same time run in the order of their making.
 */
final class Timeline {
  private record Event(long at, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(number, other.number);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long now;
  private long made;

  long now() {
    return now;
  }

  void after(long nanos, Runnable action) {
    events.add(new Event(now + Math.max(0, nanos), made++, action));
  }

  /** Runs the next event, or moves to {@code limit} and returns false if none is due by then. */
  boolean runNext(long limit) {
    Event next = events.peek();
    if (next == null || next.at > limit) {
      now = limit;
      return false;
    }
    events.remove();
    now = next.at;
    next.action.run();
    return true;
  }
}
