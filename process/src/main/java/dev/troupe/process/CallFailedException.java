package dev.troupe.process;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** A call got no reply, or a process did not start. */
public final class CallFailedException extends RuntimeException {
  private final Reason reason;
  private final boolean loss;

  /** Describes the failure of {@code what}, such as {@code The call to <a.17>}. */
  public CallFailedException(String what, Reason reason) {
    this(what, reason, false);
  }

  /** With {@code loss}, it {@linkplain #isLoss() is a loss} whatever the reason. */
  public CallFailedException(String what, Reason reason, boolean loss) {
    super(what + " failed: " + reason);
    this.reason = reason;
    this.loss = loss || reason == Reason.NO_CONNECTION;
  }

  /** Whether {@code thrown} is a {@linkplain #isLoss() loss}, or a future's wrapper of one. */
  public static boolean isLoss(Throwable thrown) {
    boolean wraps = thrown instanceof CompletionException || thrown instanceof ExecutionException;
    return (wraps ? thrown.getCause() : thrown) instanceof CallFailedException call && call.loss;
  }

  /** {@link Reason#TIMEOUT}, {@link Reason#CALLING_SELF}, or why the other process is gone. */
  public Reason reason() {
    return reason;
  }

  /**
   * Whether it comes of trouble with another node: that was out of reach, or the process that did
   * not start died of such trouble. A supervisor does not take that for a child's own fault.
   */
  public boolean isLoss() {
    return loss;
  }
}
