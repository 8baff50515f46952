package dev.troupe.log.wire;

/** How much of its records a reader needs. A seat reads no payloads unless it must. */
public enum Detail {
  WHOLE,

  /** The blocks, without their records' payloads. */
  OUTLINES,

  /** The same, but neighbours may be joined into one block, whose time and sizes mean nothing. */
  KEYS
}
