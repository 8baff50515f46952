package dev.troupe.process.schedule;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Tasks from threads that have no queue. A worker takes all at once; others steal from it. */
final class Arrivals {
  private static final class Entry {
    final Task task;
    @Nullable Entry next;

    Entry(Task task) {
      this.task = task;
    }
  }

  private final AtomicReference<@Nullable Entry> newest = new AtomicReference<>();

  boolean isEmpty() {
    return newest.get() == null;
  }

  void add(Task task) {
    var entry = new Entry(task);
    do {
      entry.next = newest.get();
    } while (!newest.compareAndSet(entry.next, entry));
  }

  /** Moves everything to {@code queue}, oldest first, and says whether there was anything. */
  boolean drainTo(RunQueue queue) {
    if (isEmpty()) {
      return false;
    }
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
