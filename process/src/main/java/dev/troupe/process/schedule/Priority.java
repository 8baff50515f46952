package dev.troupe.process.schedule;

/** Which queue a task waits in, the most urgent first. {@link DeferredTasks} has the rules. */
public enum Priority {
  /** The turn of a process that must not wait behind the load. */
  URGENT,

  /** Ordinary work. */
  LIVE,

  /** The rest of a large live fan-out. */
  FAN_OUT,

  /** News of a fault, which must not be late. */
  SIGNAL,

  /** What a fault makes necessary. */
  RECOVERY
}
