package dev.troupe.process.schedule;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A first-in, first-out ring that only its owner adds to and anyone takes from. It grows as needed,
 * bounded by the number of processes, since each is queued at most once.
 */
final class RunQueue {
  private static final int INITIAL_CAPACITY = 32;
  private static final int MAX_STOLEN = 256;
  private static final VarHandle HEAD = Fields.handle(MethodHandles.lookup(), "head", long.class);

  private volatile Task[] ring = new Task[INITIAL_CAPACITY];
  private volatile long head;
  private volatile long tail;
  private long cleared;

  int size() {
    long first = head;
    return (int) (tail - first);
  }

  /** Owner only. */
  void add(Task task) {
    long end = tail;
    Task[] slots = withRoomFor(1);
    slots[(int) end & (slots.length - 1)] = task;
    tail = end + 1;
  }

  @Nullable Task poll() {
    while (true) {
      long first = head;
      if (first == tail) {
        return null;
      }
      Task[] slots = ring;
      Task task = slots[(int) first & (slots.length - 1)];
      if (HEAD.compareAndSet(this, first, first + 1)) {
        return task;
      }
    }
  }

  /** From any thread. It may miss a task that is being added, or show one that is being taken. */
  void forEach(Consumer<Task> action) {
    long end = tail;
    Task[] slots = ring;
    for (long i = head; i < end; i = Math.max(i + 1, head)) {
      if (slots[(int) i & (slots.length - 1)] instanceof Task task) {
        action.accept(task);
      }
    }
  }

  /** Owner only. Moves the older half of {@code victim} here, and says whether there was any. */
  boolean stealFrom(RunQueue victim) {
    return takeFrom(victim, Math.min(MAX_STOLEN, (victim.size() + 1) / 2));
  }

  /** Owner only. Moves the oldest tasks of {@code victim} here, and says whether there were any. */
  boolean takeFrom(RunQueue victim, int most) {
    while (true) {
      long first = victim.head;
      int count = (int) Math.min(most, victim.tail - first);
      if (count == 0) {
        return false;
      }
      Task[] from = victim.ring;
      Task[] to = withRoomFor(count);
      long end = tail;
      // The copies count only if nobody took these tasks meanwhile, which the exchange proves.
      for (int i = 0; i < count; i++) {
        to[(int) (end + i) & (to.length - 1)] = from[(int) (first + i) & (from.length - 1)];
      }
      if (HEAD.compareAndSet(victim, first, first + count)) {
        tail = end + count;
        return true;
      }
    }
  }

  /** Owner only. If it is empty, lets go of the tasks that were taken, and of a burst's ring. */
  @SuppressWarnings("NullAway") // Whoever reads a cleared slot then fails to take it.
  void shrink() {
    long end = tail;
    if (head != end) {
      return;
    }
    Task[] slots = ring;
    if (slots.length > 16 * MAX_STOLEN) {
      ring = new Task[MAX_STOLEN];
    } else {
      for (long i = Math.max(cleared, end - slots.length); i < end; i++) {
        slots[(int) i & (slots.length - 1)] = null;
      }
    }
    cleared = end;
  }

  private Task[] withRoomFor(int count) {
    Task[] slots = ring;
    long first = head;
    long end = tail;
    if (end - first + count <= slots.length) {
      return slots;
    }
    Task[] larger = new Task[Integer.highestOneBit((int) (end - first) + count) * 2];
    for (long i = first; i < end; i++) {
      larger[(int) i & (larger.length - 1)] = slots[(int) i & (slots.length - 1)];
    }
    ring = larger;
    return larger;
  }
}
