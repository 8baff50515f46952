package dev.troupe.process.time;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the time and rings alarms, in order of deadline and then of setting. */
public abstract sealed class Clock implements AutoCloseable permits SystemClock, ManualClock {
  private static final Logger LOG = LoggerFactory.getLogger(Clock.class);

  /** Some 70 years: longer delays are cut to this, so that deadlines cannot overflow. */
  private static final long FOREVER_NANOS = Long.MAX_VALUE / 4;

  private final AlarmHeap alarms = new AlarmHeap();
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
    Alarm alarm;
    synchronized (alarms) {
      alarm = new Alarm(this, deadline, sequence++, action);
      alarms.add(alarm);
    }
    onAlarmSet(deadline);
    return alarm;
  }

  @Override
  public void close() {}

  void onAlarmSet(long deadline) {}

  final void cancel(Alarm alarm) {
    synchronized (alarms) {
      alarms.remove(alarm);
    }
  }

  final long nextDeadline() {
    synchronized (alarms) {
      Alarm earliest = alarms.earliest();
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
    synchronized (alarms) {
      Alarm earliest = alarms.earliest();
      if (earliest == null || earliest.deadline > now) {
        return null;
      }
      alarms.remove(earliest);
      return earliest;
    }
  }
}
