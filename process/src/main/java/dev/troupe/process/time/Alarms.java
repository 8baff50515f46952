package dev.troupe.process.time;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Alarms that wait to ring. Thread-safe.
 *
 * <p>Most belong to calls, and are cancelled within a millisecond. So alarms of like delay share a
 * heap, where a new one stays at the end, and a heap is swept whenever it has doubled.
 */
final class Alarms {
  private static final int FIRST_SWEEP = 64;

  private static final class Heap {
    final PriorityQueue<Alarm> queue = new PriorityQueue<>(Alarm.EARLIEST_FIRST);
    int nextSweep = FIRST_SWEEP;

    void add(Alarm alarm) {
      if (queue.size() >= nextSweep) {
        queue.removeIf(Alarm::isCancelled);
        nextSweep = FIRST_SWEEP + 2 * queue.size();
      }
      queue.add(alarm);
    }

    @Nullable Alarm earliest() {
      while (!queue.isEmpty() && queue.element().isCancelled()) {
        queue.remove();
      }
      nextSweep = Math.min(nextSweep, FIRST_SWEEP + 2 * queue.size());
      return queue.peek();
    }
  }

  /** By how many hexadecimal digits a delay has. */
  private final Map<Integer, Heap> heaps = new HashMap<>();

  private long sequence;

  synchronized Alarm add(long now, long delay, Runnable action) {
    var alarm = new Alarm(now + delay, sequence++, action);
    heaps.computeIfAbsent(Long.numberOfLeadingZeros(delay) / 4, _ -> new Heap()).add(alarm);
    return alarm;
  }

  synchronized long nextDeadline() {
    long next = Long.MAX_VALUE;
    for (Heap heap : heaps.values()) {
      Alarm earliest = heap.earliest();
      next = earliest == null ? next : Math.min(next, earliest.deadline);
    }
    return next;
  }

  synchronized void takeDue(long now, List<Alarm> due) {
    for (Heap heap : heaps.values()) {
      while (!heap.queue.isEmpty() && heap.queue.element().deadline <= now) {
        due.add(heap.queue.remove());
      }
    }
  }
}
