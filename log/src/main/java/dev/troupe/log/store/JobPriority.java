package dev.troupe.log.store;

/**
 * What a job of the store is for, the most urgent first. {@link JobQueues} and {@link StripeQueues}
 * have their shares.
 */
public enum JobPriority {
  /** The holders' requests. No later job of any priority overtakes one. */
  COMMIT,

  /** Somebody waits for it: keys for an opening, history, a listing or a reminder. */
  READ,

  /** Heads, without which a seat does not vote. */
  MERGE,

  /** Blocks on their way home, and expiry. */
  REPAIR
}
