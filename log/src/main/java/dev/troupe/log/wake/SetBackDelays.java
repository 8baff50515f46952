package dev.troupe.log.wake;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.troupe.log.store.Entries;
import dev.troupe.log.store.ReminderIndex.Due;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Reminder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Times the delays and periods that seem to have begun in the future, which shows that a clock has
 * been set back. Each counts from when this seat first saw it, by the steady clock, so no process
 * is started before its reminder is due. Only the store's tasks use it.
 */
final class SetBackDelays {
  private static final int MOST_TIMED = 100_000;
  private static final int NAMES_A_LOOK = 2048;

  /** When each has passed: those of the last round through the index, and those of this one. */
  private Map<Due, Long> earlier = new HashMap<>();

  private Map<Due, Long> timed = new HashMap<>();
  private Due reached = Due.before(0);

  /**
   * Looks at the next of those that began after a time of day, and gives the names for which one
   * has passed, each at its place among those that are due. It is then timed anew.
   */
  List<Due> passed(Entries entries, long futureMillis, long nanoTime) {
    long steady = NANOSECONDS.toMillis(nanoTime);
    Due after = reached.millis() < futureMillis ? Due.before(futureMillis) : reached;
    List<Due> page = entries.reminderIndex().setAfter(after, NAMES_A_LOOK);
    List<Due> passed = new ArrayList<>();
    for (Due set : page) {
      Long passedAt = earlier.remove(set);
      if (passedAt == null || passedAt <= steady) {
        Head head = entries.syncedHeads().get(set.shard(), set.name()).head();
        if (passedAt != null) {
          passed.add(new Due(head.dueMillis(), set.shard(), set.name()));
        }
        passedAt = steady + shortestSpan(head, futureMillis);
      }
      timed.put(set, passedAt);
    }
    if (page.size() == NAMES_A_LOOK && timed.size() < MOST_TIMED) {
      reached = page.getLast();
    } else {
      reached = Due.before(0);
      earlier = timed;
      timed = new HashMap<>();
    }
    return passed;
  }

  private static long shortestSpan(Head head, long futureMillis) {
    return head.reminders().stream()
        .filter(it -> it.setMillis() >= futureMillis)
        .mapToLong(Reminder::spanMillis)
        .min()
        .orElse(0);
  }
}
