package dev.troupe.state;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A write under way. It completes normally only if it is acknowledged, and otherwise with {@link
 * WriteFailedException}, within seconds. One node's writes to the same thing take effect in the
 * order in which they were made, even if it does not wait for each. A retry is a later write: wait
 * for a write that is being retried before you make one that must follow it.
 */
public abstract class Write extends CompletableFuture<WriteOutcome.Acknowledged> {
  /** Only the runtime makes writes. */
  protected Write() {}

  /** The outcome as a value. This future does not fail. */
  public abstract CompletableFuture<WriteOutcome> outcome();

  /**
   * Once this write has ended, tries it again unless it was acknowledged. It takes effect at most
   * once, however often it is retried.
   */
  public abstract Write retry();

  /** This write, retried with pauses until it is acknowledged, cannot be, or patience runs out. */
  public abstract Write retrying(Duration patience);
}
