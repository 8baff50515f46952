package dev.troupe.process.time;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the time and rings alarms, in order of deadline and then of setting. */
public abstract class Clock implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Clock.class);

  /** Some 70 years: longer delays are cut to this, so that deadlines cannot overflow. */
  private static final long FOREVER_NANOS = Long.MAX_VALUE / 4;

  private final Alarms[] stripes;

  /** Threads share a lock only if they share one of so many {@code stripes}. */
  protected Clock(int stripes) {
    this.stripes = Stream.generate(Alarms::new).limit(stripes).toArray(Alarms[]::new);
  }

  /** A delay in nanoseconds, never negative and safe to add to the time. */
  public static long nanos(Duration delay) {
    return Math.clamp(TimeUnit.NANOSECONDS.convert(delay), 0, FOREVER_NANOS);
  }

  /** Nanoseconds since some moment in the past. */
  public abstract long now();

  /** Sets an alarm. Its action runs on the clock's thread, so it must be brief. */
  public final Alarm after(long nanos, Runnable action) {
    Alarms stripe = stripes[(int) (Thread.currentThread().threadId() % stripes.length)];
    Alarm alarm = stripe.add(now(), nanos, action);
    onAlarmSet(alarm.deadline);
    return alarm;
  }

  @Override
  public void close() {}

  /** Called by the thread that has set an alarm. */
  protected void onAlarmSet(long deadline) {}

  /** When the next alarm is due, or {@link Long#MAX_VALUE} if there is none. */
  protected final long nextDeadline() {
    long next = Long.MAX_VALUE;
    for (Alarms stripe : stripes) {
      next = Math.min(next, stripe.nextDeadline());
    }
    return next;
  }

  /** Runs the actions of the alarms that are due. */
  protected final void ringDue() {
    long now = now();
    List<Alarm> due = new ArrayList<>();
    for (Alarms stripe : stripes) {
      stripe.takeDue(now, due);
    }
    due.sort(Alarm.EARLIEST_FIRST);
    for (Alarm alarm : due) {
      try {
        alarm.ring();
      } catch (OutOfMemoryError full) {
        throw full; // An alarm has been lost. The node sees this thread die, and stops.
      } catch (Throwable bug) {
        LOG.error("An alarm failed; please report this", bug);
      }
    }
  }
}
