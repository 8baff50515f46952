package dev.troupe.log.runtime;

import dev.troupe.process.Bytes;

/**
 * One acknowledged record of a log.
 *
 * @param timeMillis when it was committed, by its holder's clock
 * @param key 0 if it has none
 */
public record LogRecord(long offset, long timeMillis, long key, Bytes payload) {
  LogRecord shiftedBy(long shift) {
    return shift == 0 ? this : new LogRecord(offset + shift, timeMillis, key, payload);
  }
}
