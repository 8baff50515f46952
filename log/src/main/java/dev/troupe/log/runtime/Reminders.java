package dev.troupe.log.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.log.wire.Reminder;
import dev.troupe.process.Bytes;
import dev.troupe.process.Timer;
import dev.troupe.process.spi.TrackedMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The reminders of one run of a process, each with a timer. Only that process changes them.
 *
 * <p><b>Invariant: a reminder goes in the first commit of the handler that gets it, and in no other
 * unless it is cancelled or replaced.</b> A handler that throws ends the run, so only the list is
 * ever rolled back, and no timer.
 */
final class Reminders {
  /** One whose handler always throws must leave the process room for its other messages. */
  private static final long AFTER_A_CRASH_MILLIS = 5000;

  /** A time of day that lags a timer by more than this, and than 2% of its wait, was set back. */
  private static final long STEP_MILLIS = 1000;

  private final SavedKind<?> kind;
  private final HeldLog log;
  private final Runnable beforeChange;
  private final Map<Bytes, Alarm> alarms = new HashMap<>(2);
  private volatile List<Reminder> all;
  private @Nullable Alarm ringing;

  /** The names of those that were handled since the last commit. */
  private final List<Bytes> handled = new ArrayList<>(1);

  /** {@code beforeChange} has a commit follow the running handler. */
  Reminders(SavedKind<?> kind, HeldLog log, Runnable beforeChange) {
    this.kind = kind;
    this.log = log;
    this.beforeChange = beforeChange;
    all = log.reminders();
    // The wait began with the first run after the crash, which need not have lasted that long.
    long now = kind.nowMillis();
    log.restartedAtMillis = Math.min(log.restartedAtMillis, now);
    long waited = now - log.restartedAtMillis;
    for (Reminder reminder : all) {
      int place = log.unfinishedReminders.indexOf(reminder.name()) + 1;
      arm(reminder, Math.max(0, place * AFTER_A_CRASH_MILLIS - waited), false);
    }
  }

  Map<String, Instant> times() {
    return all.stream()
        .collect(
            Collectors.toUnmodifiableMap(
                Reminders::nameOf, it -> Instant.ofEpochMilli(it.dueMillis())));
  }

  /** Null cancels the one of that name. One that {@code isDelay} was not set for a time of day. */
  void put(Bytes name, @Nullable Reminder next, boolean isDelay) {
    var changed = new ArrayList<>(all);
    changed.removeIf(it -> it.name().equals(name));
    if (next != null) {
      changed.add(next);
      changed.sort(Comparator.comparingLong(Reminder::dueMillis));
      kind.checkFit(log.id(), changed);
    }
    beforeChange.run();
    all = List.copyOf(changed);
    if (alarms.remove(name) instanceof Alarm replaced) {
      replaced.cancel();
    }
    if (next != null) {
      arm(next, 0, isDelay);
    }
  }

  /** What the commit that begins now must hold. */
  List<Reminder> toCommit() {
    takeAwayRinging();
    handled.forEach(name -> noteUnfinished(name, false));
    handled.clear();
    return all;
  }

  /** The handler has thrown. */
  void rollBack() {
    all = log.reminders();
  }

  private void takeAwayRinging() {
    Alarm rung = ringing;
    ringing = null;
    if (rung != null && alarms.remove(rung.reminder.name(), rung)) {
      put(rung.reminder.name(), successorOf(rung.reminder), true);
    }
  }

  private @Nullable Reminder successorOf(Reminder last) {
    long period = last.periodMillis();
    if (period == 0) {
      return null;
    }
    long late = kind.nowMillis() - last.dueMillis(); // Negative after a step back.
    long missed = late / period;
    return new Reminder(
        last.name(), last.dueMillis() + (missed + 1) * period, period, last.message());
  }

  private void arm(Reminder reminder, long leastMillis, boolean isDelay) {
    long left = Math.max(0, reminder.dueMillis() - kind.nowMillis());
    var alarm = new Alarm(reminder, isDelay ? STEP_MILLIS + left / 50 : Long.MAX_VALUE);
    alarms.put(reminder.name(), alarm);
    alarm.set(Math.max(leastMillis, left));
  }

  /** The newest comes last, so that it cannot keep the others from being tried. */
  private void noteUnfinished(Bytes name, boolean isSo) {
    var names = new ArrayList<>(log.unfinishedReminders);
    names.removeIf(it -> it.equals(name) || !alarms.containsKey(it));
    if (isSo) {
      names.add(name);
      log.restartedAtMillis = Long.MAX_VALUE;
    }
    log.unfinishedReminders = List.copyOf(names);
  }

  private static String nameOf(Reminder reminder) {
    return new String(reminder.name().toArray(), UTF_8);
  }

  private final class Alarm extends TrackedMessage {
    private final Reminder reminder;

    /** Null once it is cancelled. */
    private @Nullable Timer timer;

    private boolean isDue;

    /** If it seems to be earlier than this, its delay has passed and the clock was set back. */
    private final long mostEarly;

    /** The one whose handler is receiving this. */
    private @Nullable Alarm outer;

    Alarm(Reminder reminder, long mostEarly) {
      this.mostEarly = mostEarly;
      this.reminder = reminder;
    }

    void set(long millis) {
      timer = deliverIn(Duration.ofMillis(millis));
    }

    void cancel() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }

    @Override
    public @Nullable Object message() {
      long early = reminder.dueMillis() - kind.nowMillis();
      if (timer != null && !isDue && early > 0 && early <= mostEarly) {
        // Timers do not go by the time of day.
        timer.cancel();
        set(early);
        return null;
      }
      isDue = true;
      return timer == null
          ? null
          : kind.decodeReminder(log.id(), nameOf(reminder), reminder.message());
    }

    @Override
    public void onTaken() {
      beforeChange.run(); // So whatever its handler has written at once takes it away.
      outer = ringing;
      ringing = this;
      noteUnfinished(reminder.name(), true);
    }

    @Override
    public void onEnded(boolean isHandled) {
      if (isHandled) {
        handled.add(reminder.name());
        takeAwayRinging();
      }
      ringing = outer;
      outer = null;
    }

    @Override
    public String toString() {
      return "the reminder '" + nameOf(reminder) + "'";
    }
  }
}
