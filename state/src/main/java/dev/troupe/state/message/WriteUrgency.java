package dev.troupe.state.message;

/**
 * How long a write may wait to share a message and a sync with others: once at its writer, and once
 * at each store. Those cost ten times as much as the write itself. The most urgent comes first.
 */
public enum WriteUrgency {
  /** Not at all. It is its node's only write, or one of so many that they batch by themselves. */
  NOW,
  /** Until the last batch is 4 ms old. So it waits only where writes are frequent. */
  PACED,
  /** For 40 ms at its writer and 20 at a store, as presence may. */
  LINGERING
}
