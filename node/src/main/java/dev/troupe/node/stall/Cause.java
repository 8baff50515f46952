package dev.troupe.node.stall;

/** Why a thread got nothing done. */
public enum Cause {
  /** The whole JVM stood still: for the collector, a signal, swap or its host. */
  PAUSED,
  /** The thread waited for a lock, a disk or the like. */
  BLOCKED,
  /** The thread was ready to run, but got little or no CPU. */
  STARVED,
  /** The thread ran, in one long step. */
  BUSY
}
