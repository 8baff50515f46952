package dev.troupe.tidewire.chat;

/** A request to the {@link Backend} has had no effect, for a reason that a client could get too. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Notice.Refusal why;

  RefusedException(Notice.Refusal why, String message) {
    super(message, null, false, false);
    this.why = why;
  }

  /** What a session would have told its client. */
  public Notice.Refusal why() {
    return why;
  }
}
