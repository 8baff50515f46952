package dev.troupe.names.lock;

/** What a majority of a name's replicas remember of its kept process. */
public enum Memory {
  /** Too little to go by. */
  NONE,
  /** Some are sure of it, and would be a majority if those that have not answered were too. */
  PARTIAL,
  /** They were sure of it under an earlier group or saw it revived, and have heard of no stop. */
  FADED,
  /** It has not been stopped. */
  SURE
}
