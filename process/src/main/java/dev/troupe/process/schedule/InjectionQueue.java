package dev.troupe.process.schedule;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tasks from threads that have no queue. Workers take a few at a time, so that what one of them
 * sets off is done on one core, soon, while its messages are still in that core's cache.
 */
final class InjectionQueue {
  private static final class Entry {
    final Task task;
    @Nullable Entry next;

    Entry(Task task) {
      this.task = task;
    }
  }

  private final AtomicReference<@Nullable Entry> newest = new AtomicReference<>();

  /** The older ones, in order. Whoever raises {@code sorting} owns it. */
  private final RunQueue sorted = new RunQueue();

  private final AtomicBoolean sorting = new AtomicBoolean();

  /** They go before all others. */
  private final Queue<Task> begun = new ConcurrentLinkedQueue<>();

  boolean isEmpty() {
    return newest.get() == null && sorted.size() == 0 && begun.isEmpty();
  }

  /** How many wait, at least. */
  int size() {
    return sorted.size();
  }

  void add(Task task) {
    var entry = new Entry(task);
    do {
      entry.next = newest.get();
    } while (!newest.compareAndSet(entry.next, entry));
  }

  /** From any thread. It may miss some while they are being sorted. */
  void forEach(Consumer<Task> action) {
    begun.forEach(action);
    for (Entry entry = newest.get(); entry != null; entry = entry.next) {
      action.accept(entry.task);
    }
    sorted.forEach(action);
  }

  /** For the rest of a task that has had its wait. */
  void addFirst(Task rest) {
    begun.add(rest);
  }

  /** Moves the oldest few to {@code queue}, and says whether there were any. */
  boolean moveTo(RunQueue queue, int most) {
    if (begun.poll() instanceof Task rest) {
      queue.add(rest);
      return true;
    }
    return queue.takeFrom(sorted, most) || !sort(queue) || queue.takeFrom(sorted, most);
  }

  /** Takes the oldest. It may move tasks to {@code queue} instead. */
  @Nullable Task poll(RunQueue queue) {
    Task oldest = begun.poll() instanceof Task rest ? rest : sorted.poll();
    return oldest == null && sort(queue) ? sorted.poll() : oldest;
  }

  /** See {@link RunQueue#shrink}. */
  void shrink() {
    if (sorting.compareAndSet(false, true)) {
      sorted.shrink();
      sorting.set(false);
    }
  }

  /** Sorts the newest. Returns false if it had to move them to {@code queue} instead. */
  private boolean sort(RunQueue queue) {
    if (newest.get() == null) {
      return true;
    }
    if (!sorting.compareAndSet(false, true)) {
      return !drainTo(queue); // That worker may have lost its core.
    }
    drainTo(sorted);
    sorting.set(false);
    return true;
  }

  private boolean drainTo(RunQueue queue) {
    Entry oldest = null;
    for (Entry entry = newest.getAndSet(null); entry != null; ) {
      Entry older = entry.next;
      entry.next = oldest;
      oldest = entry;
      entry = older;
    }
    for (Entry entry = oldest; entry != null; entry = entry.next) {
      queue.add(entry.task);
    }
    return oldest != null;
  }
}
