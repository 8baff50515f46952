package dev.troupe.log.wire;

import dev.troupe.process.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The register that a name's seats agree on. Each commit replaces all of it.
 *
 * @param state empty if none is saved
 * @param chain null unless the name has been that of a durable topic
 * @param reminders the earliest first
 */
public record Head(Version version, Bytes state, @Nullable Chain chain, List<Reminder> reminders) {
  /** That of a log that was never opened. */
  public static final Head NONE = new Head(Version.NONE, Bytes.EMPTY);

  /** One that has nothing but a state. */
  public Head(Version version, Bytes state) {
    this(version, state, null, List.of());
  }

  public Head with(Version next) {
    return new Head(next, state, chain, reminders);
  }

  public Head with(Chain next) {
    return new Head(version, state, next, reminders);
  }

  public Head withState(Bytes next) {
    return new Head(version, next, chain, reminders);
  }

  public Head withReminders(List<Reminder> next) {
    return new Head(version, state, chain, next);
  }

  /** Whether it has neither a state nor a reminder. */
  public boolean isEmpty() {
    return state.length() == 0 && reminders.isEmpty();
  }

  /** When its first reminder is due, or {@link Long#MAX_VALUE}. */
  public long dueMillis() {
    return reminders.isEmpty() ? Long.MAX_VALUE : reminders.getFirst().dueMillis();
  }

  /** The latest {@link Reminder#setMillis}, or 0. */
  public long setMillis() {
    long latest = 0;
    for (Reminder reminder : reminders) {
      latest = Math.max(latest, reminder.setMillis());
    }
    return latest;
  }

  /** Whether it has nothing but its version. */
  public boolean isBlank() {
    return weight() == 0;
  }

  /** Whether it is empty, and its records' age has passed by then since its last commit. */
  public boolean isSpentAt(long millis, long keptMillis) {
    return isEmpty()
        && (chain == null || !chain.upkeep().hasLimits())
        && (chain == null
            || Math.max(version.ballot().millis(), chain.newest().timeMillis()) + keptMillis
                <= millis);
  }

  public Head max(Head other) {
    return other.version.isAbove(version) ? other : this;
  }

  /** The bytes of those parts whose size varies. */
  public int weight() {
    int weight = state.length() + (chain == null ? 0 : chain.newest().weight());
    for (Reminder reminder : reminders) {
      weight += reminder.weight();
    }
    return weight;
  }
}
