package dev.troupe.state;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A write under way. It completes normally only if it is acknowledged, and otherwise with {@link
 * WriteFailedException}, within {@link dev.troupe.state.State#WRITE_DEADLINE}. One node's writes to
 * the same thing take effect in the order in which they were made, even if it does not wait for
 * each. A retry is a later write: wait for a write that is being retried before you make one that
 * must follow it.
 *
 * <p>The writes of a kept process keep their order across its restarts and moves too. None takes
 * effect after a later one that was acknowledged, whatever its own outcome was. A write is a kept
 * process's if it is made in one of its handlers, and it can be retried only until that run ends.
 * For a write on a former member's disk, this holds until an operator gives that node up.
 *
 * <p>That order does not hold for writes in the stages of a future, and a late increment still
 * counts. When a kept process writes a record or an enum, the write is first noted beside its saved
 * state. That costs one more sync, and needs a majority of its replica group.
 *
 * <p>A removal undoes only the adds that it can see, so it first asks every reachable home. It is
 * refused if one has not answered after 4 s.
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

  /**
   * This write, retried with pauses until it is acknowledged, cannot be, or patience runs out.
   * After an overload it waits until there is room.
   */
  public abstract Write retrying(Duration patience);
}
