package dev.troupe.log.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.log.wire.Reminder;
import dev.troupe.process.Bytes;
import dev.troupe.process.Timer;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.TrackedMessage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The reminders of one run of a process, each with a timer. Only that process changes them.
 *
 * <p><b>Invariant: a reminder goes in the first commit of the handler that gets it, and in no other
 * unless it is cancelled or replaced.</b> A handler that throws ends the run, so only the list is
 * ever rolled back, and no timer.
 *
 * <p>A reminder is due when the time of day says so, or when its whole delay or period has passed
 * by the steady clock. Its stored time is never changed to suit a clock that seems to have been set
 * back: it would be early if that clock were the wrong one.
 */
final class Reminders {
  /** One whose handler always throws must leave the process room for its other messages. */
  private static final long AFTER_A_CRASH_MILLIS = 5000;

  private final SavedKind<?> kind;
  private final HeldLog log;
  private final ReminderClock clock;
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
    clock = kind.reminderClock();
    new StepAhead().watch();
    all = log.reminders();
    // The wait began with the first run after the crash, which need not have lasted that long.
    long now = kind.nowMillis();
    log.restartedAtMillis = Math.min(log.restartedAtMillis, now);
    long waited = now - log.restartedAtMillis;
    for (Reminder reminder : all) {
      int place = log.unfinishedReminders.indexOf(reminder.name()) + 1;
      arm(
          reminder,
          clock.steadyMillis() + place * AFTER_A_CRASH_MILLIS - waited,
          clock.firstSight(kind, log.id(), reminder) + reminder.spanMillis() + 1);
    }
  }

  Map<String, Instant> times() {
    return all.stream()
        .collect(
            Collectors.toUnmodifiableMap(
                Reminders::nameOf, it -> Instant.ofEpochMilli(it.dueMillis())));
  }

  /** Null cancels the one of that name. */
  void put(Bytes name, @Nullable Reminder next) {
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
      long left = next.spanMillis() == 0 ? 0 : next.dueMillis() - kind.nowMillis();
      long endsAt = clock.steadyMillis() + Math.min(left, next.spanMillis() + 1);
      arm(next, endsAt, endsAt);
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
      put(rung.reminder.name(), successorOf(rung.reminder));
    }
  }

  private @Nullable Reminder successorOf(Reminder last) {
    long period = last.periodMillis();
    if (period <= 0) {
      return null;
    }
    long now = kind.nowMillis();
    long late = Math.max(0, now - last.dueMillis()); // After a step back, a new beat begins.
    return new Reminder(last.name(), now + period - late % period, period, last.message());
  }

  private void arm(Reminder reminder, long notBefore, long passedAt) {
    var alarm = new Alarm(reminder, notBefore, passedAt);
    alarms.put(reminder.name(), alarm);
    alarm.set();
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

  /** Has the timers set anew. The process's behaviour sees nothing of it. */
  private final class StepAhead extends TrackedMessage {
    /** A selective receive may look at this many times. */
    private final AtomicBoolean isPending = new AtomicBoolean();

    void watch() {
      Runnable deliverer = deliverer();
      Runnable task =
          () -> {
            if (!isPending.getAndSet(true)) {
              deliverer.run();
            }
          };
      // As an effect, so that a run which is dead cannot take the place of its successor.
      var _ =
          Caller.act(
              () -> {
                log.onStepAhead(task);
                return task;
              });
    }

    @Override
    public @Nullable Object message() {
      if (isPending.getAndSet(false)) {
        for (Reminder reminder : all) {
          if (alarms.get(reminder.name()) instanceof Alarm alarm && !alarm.isDue) {
            alarm.set();
          }
        }
      }
      return null;
    }

    @Override
    public void onTaken() {}

    @Override
    public void onEnded(boolean isHandled) {}
  }

  private final class Alarm extends TrackedMessage {
    private final Reminder reminder;

    /** Null once it is cancelled. */
    private @Nullable Timer timer;

    private boolean isDue;

    /** By the steady clock: its timer runs at least until then. */
    private final long notBefore;

    /** By the steady clock: its delay or period, if it has one, has surely passed then. */
    private final long passedAt;

    /** The one whose handler is receiving this. */
    private @Nullable Alarm outer;

    Alarm(Reminder reminder, long notBefore, long passedAt) {
      this.reminder = reminder;
      this.notBefore = notBefore;
      this.passedAt = passedAt;
    }

    void set() {
      cancel();
      timer =
          deliverIn(Duration.ofMillis(Math.max(notBefore - clock.steadyMillis(), millisLeft())));
    }

    private long millisLeft() {
      long early = Math.max(0, clock.millisUntil(reminder.dueMillis()));
      // A time of day that lags by no more than its drift is waited for.
      if (reminder.spanMillis() == 0
          || early <= ReminderClock.STEP_MILLIS + reminder.spanMillis() / 50) {
        return early;
      }
      return Math.clamp(passedAt - clock.steadyMillis(), 0, early);
    }

    void cancel() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }

    @Override
    public @Nullable Object message() {
      if (timer != null && !isDue && millisLeft() > 0) {
        set(); // Timers do not go by the time of day.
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
