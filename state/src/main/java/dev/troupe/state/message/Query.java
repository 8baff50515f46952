package dev.troupe.state.message;

import dev.troupe.process.Bytes;

/**
 * Asks for a slice of the rows within {@code scope}.
 *
 * @param observing whether a write is finding out what it replaces, for which it needs no values,
 *     and for which any node's rows are of use
 * @param probe encoded dots, to learn which of them are removed
 * @param expected encoded dots, to learn which of them have not been seen
 */
public record Query(
    long id,
    String key,
    Bytes scope,
    Bytes from,
    int limit,
    boolean observing,
    Bytes probe,
    Bytes expected) {
  private static final int ROWS_PER_WEIGHT = 64;

  /** The work of answering, in the same measure as that of storing. */
  public static int weight(int limit) {
    return 1 + (limit - 1) / ROWS_PER_WEIGHT * 4;
  }

  /** The same question under another number. */
  public Query withId(long newId) {
    return new Query(newId, key, scope, from, limit, observing, probe, expected);
  }
}
