package dev.troupe.topics;

/** Where the offsets of a new epoch begin. */
public enum Numbering {
  /** The first message has offset 1. */
  FROM_ONE,

  /**
   * Offsets begin at the microseconds since 1970, by the cluster's clock that is furthest ahead. So
   * they rise from one epoch to the next as well, and can serve as a topic's message numbers. Each
   * node notes that time in its folder's file {@code time}, so no restart sets it back.
   */
  FROM_TIME_OF_DAY
}
