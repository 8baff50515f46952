package dev.troupe.state.message;

import dev.troupe.process.Bytes;

/**
 * Asks for a slice of the rows within {@code scope}.
 *
 * @param probe encoded dots, to learn which of them are removed; or those that a search has covered
 * @param expected encoded dots, to learn which of them have not been seen
 */
public record Query(
    long id,
    String key,
    Bytes scope,
    Bytes from,
    int limit,
    Purpose purpose,
    Bytes probe,
    Bytes expected) {
  private static final int ROWS_PER_WEIGHT = 64;

  /** Who asks. */
  public enum Purpose {
    /** A reader, whom only a home that has caught up may answer. */
    READ,
    /** The same for one who wants the rows counted, and not sent. */
    COUNT,
    /** A write that takes away only its own node's rows. */
    ADD,
    /** A write that takes away what it finds, and so needs the removal intents too. */
    REMOVE,
    /** One that may do without a slow node: a {@code set}, or a removal of Troupe's own. */
    OVERWRITE,
    /** One that keeps parts of the old values or keys, and so needs those. */
    REPLACE,
    /** A reader that looks for rows which it has not seen before; see {@link Coverage}. */
    SEARCH,
    /** The same for one that asks all whom a write would ask. */
    SEARCH_ALL;

    /**
     * How many nodes in reach an observation may do without. A removal waits for all. An
     * acknowledged row is on three nodes, so a {@code set} finds it without one of them, even if
     * another is away, and one sick node does not stop it.
     */
    public int slowNodesLeftOut() {
      return switch (this) {
        case REMOVE -> 0;
        case OVERWRITE, REPLACE, SEARCH_ALL -> 1;
        case READ, COUNT, ADD, SEARCH -> Integer.MAX_VALUE;
      };
    }
  }

  /** Whether a write asks, for which any node's rows are of use. */
  public boolean observing() {
    return purpose != Purpose.READ && purpose != Purpose.COUNT && purpose != Purpose.SEARCH;
  }

  /** Whether its answer has a {@link Coverage}. */
  public boolean isSearch() {
    return purpose == Purpose.SEARCH || purpose == Purpose.SEARCH_ALL;
  }

  /** Whether the removal intents of earlier removals are wanted. */
  public boolean needsIntents() {
    return purpose == Purpose.REMOVE || purpose == Purpose.OVERWRITE || purpose == Purpose.REPLACE;
  }

  /** Whether the rows are wanted with their values. */
  public boolean needsValues() {
    return purpose == Purpose.READ || purpose == Purpose.REPLACE;
  }

  /** The work of answering, in the same measure as that of storing. */
  public static int weight(int limit) {
    return 1 + (limit - 1) / ROWS_PER_WEIGHT * 4;
  }

  /** The same question with another probe. */
  public Query withProbe(Bytes newProbe) {
    return new Query(id, key, scope, from, limit, purpose, newProbe, expected);
  }

  /** The same question under another number. */
  public Query withId(long newId) {
    return new Query(newId, key, scope, from, limit, purpose, probe, expected);
  }
}
