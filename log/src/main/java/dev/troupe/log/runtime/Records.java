package dev.troupe.log.runtime;

import java.util.List;

/**
 * Consecutive records.
 *
 * @param after the offset before the first. If that is more than was asked for, those between are
 *     gone
 */
public record Records(long after, List<LogRecord> all) {
  /** The offset from which to read on. */
  public long last() {
    return after + all.size();
  }
}
