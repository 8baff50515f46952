package dev.troupe.cluster.simulation;

/** What a {@link Trial} can do to a cluster. Faults overlap. */
public enum Fault {
  /** A share of all packets is lost, and sent again later. */
  LOSS,
  /** One machine's packets are slow. */
  DELAY,
  /** One machine's connections are reset. */
  RESET,
  /** Two halves cannot reach each other. */
  EVEN_CUT,
  /** A minority cannot reach the rest. */
  UNEVEN_CUT,
  /** Three sides cannot reach each other. */
  THREE_WAY_CUT,
  /** One side hears the other, but is not heard. */
  ONE_WAY_CUT,
  /** Two sides cannot reach each other, but one machine reaches both. */
  BRIDGED_CUT,
  /** A node stands still while its clock goes on. */
  PAUSE,
  /** One machine's clock changes its rate. */
  CLOCK_DRIFT,
  /** One machine's offloaded work is slow. */
  SLOW_DISK,
  /** A node crashes, and restarts later. */
  CRASH,
  /** Two nodes crash at once. */
  CRASH_TWO,
  /** All nodes crash at once. */
  CRASH_ALL,
  /** A node is back before the others have missed it. */
  QUICK_RESTART,
  /** A crashed node may come back with an earlier copy of its disk. */
  OLD_DISK,
  /** A crashed node may come back with nothing on its disk. */
  EMPTY_DISK,
  /** A new machine starts. */
  JOIN,
  /** A node is asked to leave. */
  DRAIN,
  /** Machines are cut off, and replaced under the same names while they go on running. */
  NAMESAKE
}
