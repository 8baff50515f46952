package dev.troupe.process;

/** A call got no reply, or a process did not start. */
public final class CallFailedException extends RuntimeException {
  private final Reason reason;

  /** Describes the failure of {@code what}, such as {@code The call to <a.17>}. */
  public CallFailedException(String what, Reason reason) {
    super(what + " failed: " + reason);
    this.reason = reason;
  }

  /** {@link Reason#TIMEOUT}, {@link Reason#CALLING_SELF}, or why the other process is gone. */
  public Reason reason() {
    return reason;
  }
}
