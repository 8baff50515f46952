package dev.troupe.process.spi;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Pid;
import java.util.concurrent.CompletableFuture;

/**
 * A process that has a pid but does not run yet, so that another node can link to it or monitor it
 * first. Its maker must either begin or abandon it.
 */
public interface UnstartedProcess<M> {
  /** The process. */
  Pid<M> pid();

  /**
   * Lets the process run. The future completes when it has started, or fails with {@link
   * CallFailedException}; its stages must be brief.
   */
  CompletableFuture<Pid<M>> begin();

  /** Like {@link #begin}, for a maker that need not know how the start goes. */
  void schedule();

  /**
   * Gives it time to work off the mail that has come while it {@linkplain Attachment#awaitsStart
   * awaited its start}. Call this just before that ends.
   */
  void keepOverdraft();

  /** Ends the process before it has run. */
  void abandon();
}
