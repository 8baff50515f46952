package dev.troupe.topics;

/** Where the offsets of a new epoch begin. */
public enum Numbering {
  /** The first message has offset 1. */
  FROM_ONE,

  /**
   * Offsets begin at the microseconds since 1970. So they rise from one epoch to the next as well,
   * unless clocks are seconds apart, and can serve as a topic's message numbers.
   */
  FROM_TIME_OF_DAY
}
