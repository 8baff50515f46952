package dev.troupe.state.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes that were refused for overload, and whose callers want them retried. They wait their
 * turn, and are pulled as other writes end. So each is tried once more, when it can succeed,
 * however many there are. The callers' patience bounds the queue. Thread-safe.
 */
final class RetryQueue {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  /** More than one, so that the number of writes in flight can grow. */
  private static final int PULLED_PER_WRITE = 2;

  private static final int PULLED_PER_LOOK = 256;

  private static final long FOR_EVER = Long.MAX_VALUE / 4;

  private record Waiting(long deadline, Runnable retry) {}

  private final LongSupplier clock;
  private final BooleanSupplier hasRoom;
  private final BiConsumer<Duration, Runnable> timer;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long firstDeadline;
  private volatile boolean isInUse;

  /** {@code timer} runs a task after a delay, and never within the call. */
  RetryQueue(LongSupplier clock, BooleanSupplier hasRoom, BiConsumer<Duration, Runnable> timer) {
    this.clock = clock;
    this.hasRoom = hasRoom;
    this.timer = timer;
  }

  /** Runs a retry when its turn has come, or else when its patience is over. */
  synchronized void add(Duration patience, Runnable retry) {
    long deadline = clock.getAsLong() + Math.min(NANOSECONDS.convert(patience), FOR_EVER);
    if (waiting.isEmpty() || deadline - firstDeadline < 0) {
      firstDeadline = deadline;
    }
    waiting.add(new Waiting(deadline, retry));
    if (!isInUse) {
      isInUse = true;
      timer.accept(BETWEEN_LOOKS, this::look);
    }
  }

  /** A write has ended. */
  void onRoom() {
    if (isInUse) {
      pull(PULLED_PER_WRITE);
    }
  }

  /** Runs every retry now. */
  void drain() {
    for (Waiting next; (next = poll()) != null; ) {
      next.retry.run();
    }
  }

  private void pull(int most) {
    Waiting next;
    for (int i = 0; i < most && hasRoom.getAsBoolean() && (next = poll()) != null; i++) {
      next.retry.run();
    }
  }

  private synchronized @Nullable Waiting poll() {
    return waiting.poll();
  }

  private void look() {
    takeOverdue().forEach(Runnable::run);
    pull(PULLED_PER_LOOK);
    synchronized (this) {
      isInUse = !waiting.isEmpty();
      if (isInUse) {
        timer.accept(BETWEEN_LOOKS, this::look);
      }
    }
  }

  private synchronized List<Runnable> takeOverdue() {
    long now = clock.getAsLong();
    var overdue = new ArrayList<Runnable>();
    if (now - firstDeadline >= 0) {
      long soonest = FOR_EVER;
      for (int left = waiting.size(); left > 0; left--) {
        Waiting next = waiting.remove();
        if (now - next.deadline >= 0) {
          overdue.add(next.retry);
        } else {
          soonest = Math.min(soonest, next.deadline - now);
          waiting.add(next);
        }
      }
      firstDeadline = now + soonest;
    }
    return overdue;
  }
}
