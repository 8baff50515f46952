package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/**
 * A message that a name's process is to get, as a part of its {@link Head}.
 *
 * @param name in UTF-8
 * @param dueMillis a time of day, never negative
 * @param periodMillis 0 if it comes only once
 */
public record Reminder(Bytes name, long dueMillis, long periodMillis, Bytes message) {
  /** The bytes that it takes on disk. */
  public int weight() {
    return 2 * (Long.BYTES + Integer.BYTES) + name.length() + message.length();
  }
}
