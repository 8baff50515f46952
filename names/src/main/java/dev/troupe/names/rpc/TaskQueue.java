package dev.troupe.names.rpc;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * All of the protocol's work but for its leases. Live tasks run in order, and so do those of a
 * recovery, but the two take turns, so that a live task never waits for a crowd of the others.
 *
 * <p>Invariant: at most one step of the host is the task queue's, and it is brief. So however much
 * waits here, a renewal waits for one such step, and a node that falls behind keeps its names.
 * Whoever adds tasks bounds their number, and the length of each.
 */
final class TaskQueue {
  private static final long LONGEST_STEP = Duration.ofMillis(1).toNanos();
  private static final int TASKS_PER_STEP = 256;
  private static final long BEAT = Duration.ofMillis(20).toNanos();

  private final Host<?> host;
  private final Queue<Runnable> live = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> recovery = new ConcurrentLinkedQueue<>();
  private final AtomicInteger waiting = new AtomicInteger();
  private final Map<Long, List<Runnable>> byBeat = new HashMap<>();

  TaskQueue(Host<?> host) {
    this.host = host;
  }

  /** Thread-safe. */
  void add(Runnable task) {
    add(true, task);
  }

  /** Thread-safe. */
  void add(boolean isLive, Runnable task) {
    (isLive ? live : recovery).add(task);
    if (waiting.getAndIncrement() == 0) {
      host.execute(this::step);
    }
  }

  Host.Scheduled addAfter(Duration delay, Runnable task) {
    return new Timer(delay, task);
  }

  /** Tasks that are due at about the same time share a timer, and then their packets. */
  void addAfterAbout(long nanos, Runnable task) {
    if (nanos < BEAT) {
      host.schedule(Duration.ofNanos(nanos), () -> add(task));
      return;
    }
    long now = host.nanoTime();
    long beat = Math.floorDiv(now + nanos, BEAT) * BEAT;
    List<Runnable> due = byBeat.computeIfAbsent(beat, _ -> new ArrayList<>());
    due.add(task);
    if (due.size() == 1) {
      host.schedule(Duration.ofNanos(beat - now), () -> onBeat(beat, due));
    }
  }

  private void onBeat(long beat, List<Runnable> due) {
    byBeat.remove(beat);
    due.forEach(this::add);
  }

  private void step() {
    int most = waiting.get();
    int done = runSome(live, most);
    done += runSome(recovery, most - done);
    if (waiting.addAndGet(-done) > 0) {
      host.execute(this::step);
    }
  }

  private int runSome(Queue<Runnable> tasks, int most) {
    long start = host.nanoTime();
    int done = 0;
    while (done < Math.min(most, TASKS_PER_STEP) && tasks.poll() instanceof Runnable task) {
      task.run();
      done++;
      if (host.nanoTime() - start >= LONGEST_STEP) {
        break;
      }
    }
    return done;
  }

  /** It can still be cancelled when its time has come and it waits for its turn. */
  private final class Timer implements Host.Scheduled, Runnable {
    private final Runnable task;
    private final Host.Scheduled alarm;
    private boolean cancelled;

    Timer(Duration delay, Runnable task) {
      this.task = task;
      alarm = host.schedule(delay, () -> add(this));
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      alarm.cancel();
    }
  }
}
