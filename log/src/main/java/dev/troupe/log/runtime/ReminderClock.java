package dev.troupe.log.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.troupe.log.protocol.HolderProtocol;
import dev.troupe.log.wire.Reminder;
import dev.troupe.process.Bytes;
import dev.troupe.process.spi.TaskEngine;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Ties a node's steady clock, which timers follow, to its time of day, which can be set.
 * Thread-safe.
 */
final class ReminderClock {
  /** A time of day that strays further than this from the steady clock was set. */
  static final long STEP_MILLIS = 1000;

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
  private static final int MOST_SIGHTS = 100_000;

  private record Sighted(SavedKind<?> kind, String id, Bytes name, long dueMillis) {}

  private final TaskEngine engine;
  private final HolderProtocol protocol;
  private final Map<HeldLog, Runnable> watchers = new LinkedHashMap<>();
  private final SequencedMap<Sighted, Long> firstSights = new LinkedHashMap<>();

  /** The least lead of the time of day over the steady clock with which a timer has been set. */
  private final AtomicLong leastLead = new AtomicLong(Long.MAX_VALUE);

  private boolean isLooking;

  ReminderClock(TaskEngine engine, HolderProtocol protocol) {
    this.engine = engine;
    this.protocol = protocol;
  }

  long steadyMillis() {
    return NANOSECONDS.toMillis(engine.nanoTime());
  }

  /** The wait for a time of day. The watchers hear if a step makes it too long. */
  long millisUntil(long timeOfDay) {
    long now = protocol.holder.wallMillis();
    leastLead.accumulateAndGet(now - steadyMillis(), Math::min);
    return timeOfDay - now;
  }

  /**
   * A steady time by which a loaded reminder had been set. If it seems to have been set in the
   * future, that is remembered, since its process may not run for as long as its delay.
   */
  long firstSight(SavedKind<?> kind, String id, Reminder reminder) {
    long steady = steadyMillis();
    if (reminder.setMillis() - protocol.holder.wallMillis() <= STEP_MILLIS) {
      return steady;
    }
    synchronized (this) {
      if (firstSights.size() > MOST_SIGHTS) {
        firstSights.pollFirstEntry();
      }
      return firstSights.computeIfAbsent(
          new Sighted(kind, id, reminder.name(), reminder.dueMillis()), _ -> steady);
    }
  }

  /** Has a task run on a worker whenever the time of day has stepped ahead. */
  synchronized void watch(HeldLog log, Runnable task) {
    watchers.put(log, task);
    if (!isLooking) {
      isLooking = true;
      protocol.intake.add(this::look);
    }
  }

  synchronized void unwatch(HeldLog log) {
    watchers.remove(log);
  }

  private void look() {
    if (protocol.holder.wallMillis() - steadyMillis() - STEP_MILLIS > leastLead.get()) {
      leastLead.set(Long.MAX_VALUE);
      engine.execute(() -> tasks().forEach(Runnable::run));
    }
    protocol.holder.schedule(BETWEEN_LOOKS, this::look);
  }

  private synchronized List<Runnable> tasks() {
    return List.copyOf(watchers.values());
  }
}
