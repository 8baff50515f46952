package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/**
 * A message that a name's process is to get, as a part of its {@link Head}.
 *
 * @param name in UTF-8
 * @param dueMillis a time of day, never negative
 * @param periodMillis if it comes only once, its delay negated, or 0 if it is for a time of day
 */
public record Reminder(Bytes name, long dueMillis, long periodMillis, Bytes message) {
  /** Its delay or period. Once that has passed since anyone saw it, it is due by any clock. */
  public long spanMillis() {
    return Math.abs(periodMillis);
  }

  /** The time of day at which its delay or period began, or 0 if it has none. */
  public long setMillis() {
    return periodMillis == 0 ? 0 : Math.max(0, dueMillis - spanMillis());
  }

  /** The bytes that it takes on disk. */
  public int weight() {
    return 2 * (Long.BYTES + Integer.BYTES) + name.length() + message.length();
  }
}
