package dev.troupe.process.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The tasks that get a thread of their own without being tried on a slot first.
 *
 * <p>Slow tasks come in crowds, and finding each costs a slot a tick or more. So every recent find
 * doubles the number of tasks of its {@linkplain Task#kind kind} that are suspected. A find that
 * has ended counts no more, since it may only have been short of a core. But one that was seen
 * blocked still counts, or short waits would never add up, unless the last suspects were quick.
 *
 * <p>Only the watchdog adds and removes kinds, so it never waits for a lock here.
 */
final class Suspects {
  private static final int REMEMBERED_FINDS = 10;
  private static final int MOST = (1 << REMEMBERED_FINDS) - 1;
  private static final long REMEMBERED_NANOS = 200_000_000;

  /** No task that parks its thread is done in less. */
  private static final long QUICK_NANOS = 50_000;

  /** The threads were worth while if one suspect in so many needed its own. */
  private static final int WORTH_WHILE = 8;

  private record Find(Worker worker, long time, boolean blocked) {}

  private static final class Suspicion {
    final Deque<Find> finds = new ArrayDeque<>();
    final AtomicInteger left = new AtomicInteger();

    /** These two count the suspects since the last find. */
    final AtomicInteger taken = new AtomicInteger();

    final AtomicInteger quick = new AtomicInteger();
  }

  private final Map<Class<?>, Suspicion> kinds = new ConcurrentHashMap<>();
  private volatile boolean any;

  /**
   * The watchdog has found a worker stuck in a task of this kind.
   *
   * @param amongCrowd whether so many are stuck that this is no false alarm
   */
  void onFind(Class<?> kind, Worker stuck, boolean blocked, boolean amongCrowd) {
    long now = System.nanoTime();
    Suspicion known = kinds.computeIfAbsent(kind, _ -> new Suspicion());
    int taken = known.taken.getAndSet(0);
    boolean inVain = (taken - known.quick.getAndSet(0)) * WORTH_WHILE < taken;
    known.finds.removeIf(
        find ->
            now - find.time() > REMEMBERED_NANOS
                || (find.worker().hasEnded() && (inVain || !find.blocked())));
    int finds = known.finds.size();
    known.left.set(isCrowd(kind) || (amongCrowd && finds > 0) ? MOST : (1 << finds) - 1);
    if (finds == REMEMBERED_FINDS) {
      known.finds.removeFirst();
    }
    known.finds.addLast(new Find(stuck, now, blocked));
    any = true;
  }

  /** Whether this task is a suspect, which leaves one fewer of its kind. */
  boolean take(Task task) {
    Suspicion known = any ? kinds.get(task.kind()) : null;
    if (known == null || known.left.get() <= 0 || known.left.getAndDecrement() <= 0) {
      return false;
    }
    known.taken.incrementAndGet();
    return true;
  }

  /** The same without counting it. */
  boolean wouldTake(Task task) {
    return any && kinds.get(task.kind()) instanceof Suspicion known && known.left.get() > 0;
  }

  /** A task has had a thread of its own for so long. */
  void onEnded(Class<?> kind, long nanos) {
    if (nanos < QUICK_NANOS && kinds.get(kind) instanceof Suspicion known) {
      known.quick.incrementAndGet();
    }
  }

  /**
   * For the watchdog. A kind stays suspect for as long as a crowd of it is busy, or one that
   * gathers slowly would pass by the brake of {@link SlowTasks}.
   */
  void forgetOld() {
    if (any) {
      long now = System.nanoTime();
      kinds.forEach(
          (kind, known) -> {
            known.finds.removeIf(find -> now - find.time() > REMEMBERED_NANOS);
            if (known.finds.isEmpty() && !isCrowd(kind)) {
              kinds.remove(kind);
            }
          });
      any = !kinds.isEmpty();
    }
  }

  boolean isEmpty() {
    return !any;
  }

  private static boolean isCrowd(Class<?> kind) {
    return BusyCarriers.pauseBetweenStartsOf(kind) > 0;
  }
}
