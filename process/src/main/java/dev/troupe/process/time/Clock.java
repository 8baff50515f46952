package dev.troupe.process.time;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the time and rings alarms, in order of deadline and then of setting. */
public abstract sealed class Clock implements AutoCloseable permits SystemClock, ManualClock {
  private static final Logger LOG = LoggerFactory.getLogger(Clock.class);

  /** Some 70 years: longer delays are cut to this, so that deadlines cannot overflow. */
  private static final long FOREVER_NANOS = Long.MAX_VALUE / 4;

  /**
   * Alarms whose delays are alike share a heap. A new one then belongs near its end, instead of
   * climbing past every longer timer, and most are cancelled before they have moved far.
   */
  private final AlarmHeap[] heaps =
      Stream.generate(AlarmHeap::new).limit(Long.SIZE / 2 + 1).toArray(AlarmHeap[]::new);

  private long sequence;

  /** A delay in nanoseconds, never negative and safe to add to the time. */
  public static long nanos(Duration delay) {
    return Math.clamp(TimeUnit.NANOSECONDS.convert(delay), 0, FOREVER_NANOS);
  }

  /** Nanoseconds since some moment in the past. */
  public abstract long now();

  /** Sets an alarm. Its action runs on the clock's thread, so it must be brief. */
  public final Alarm after(long nanos, Runnable action) {
    long deadline = now() + nanos;
    AlarmHeap heap = heaps[Long.numberOfLeadingZeros(nanos) / 2];
    Alarm alarm;
    synchronized (heaps) {
      alarm = new Alarm(this, heap, deadline, sequence++, action);
      heap.add(alarm);
    }
    onAlarmSet(deadline);
    return alarm;
  }

  @Override
  public void close() {}

  void onAlarmSet(long deadline) {}

  final void cancel(Alarm alarm) {
    synchronized (heaps) {
      alarm.heap.remove(alarm);
    }
  }

  final long nextDeadline() {
    synchronized (heaps) {
      Alarm earliest = earliest();
      return earliest == null ? Long.MAX_VALUE : earliest.deadline;
    }
  }

  final void ringDue() {
    long now = now();
    for (Alarm due = takeDue(now); due != null; due = takeDue(now)) {
      try {
        due.action.run();
      } catch (Throwable bug) {
        LOG.error("An alarm failed; please report this", bug);
      }
    }
  }

  private @Nullable Alarm takeDue(long now) {
    synchronized (heaps) {
      Alarm earliest = earliest();
      if (earliest == null || earliest.deadline > now) {
        return null;
      }
      earliest.heap.remove(earliest);
      return earliest;
    }
  }

  private @Nullable Alarm earliest() {
    Alarm earliest = null;
    for (AlarmHeap heap : heaps) {
      Alarm first = heap.earliest();
      if (first != null && (earliest == null || first.isBefore(earliest))) {
        earliest = first;
      }
    }
    return earliest;
  }
}
