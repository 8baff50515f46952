package dev.troupe.process.runtime;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.concurrent.CompletableFuture;

/**
 * A process that has a pid but does not run yet, so that another node can link to it or monitor it
 * first. Its maker must either begin or abandon it.
 */
public final class UnstartedProcess<M> {
  private final Process<M> process;

  UnstartedProcess(Process<M> process) {
    this.process = process;
  }

  /** The process. */
  public Pid<M> pid() {
    return process;
  }

  /**
   * Lets the process run. The future completes when it has started, or fails with {@link
   * CallFailedException}; its stages must be brief.
   */
  public CompletableFuture<Pid<M>> begin() {
    var started = new CompletableFuture<Pid<M>>();
    process.report(
        new Startup(process, null, failure -> Spawning.complete(started, process, failure)));
    process.scheduleStart();
    return started;
  }

  /** Like {@link #begin}, for a maker that need not know how the start goes. */
  public void schedule() {
    process.scheduleStart();
  }

  /**
   * Gives it time to work off the mail that has come while it {@linkplain Attachment#awaitsStart
   * awaited its start}. Call this just before that ends.
   */
  public void keepOverdraft() {
    if (process.isCongested()) {
      process.engine().overdrafts.grantBacklog(process);
    }
  }

  /** Ends the process before it has run. */
  public void abandon() {
    process.terminate(Reason.TIMEOUT);
  }
}
