package dev.troupe.tidewire.chat;

/** A change of a membership has waited, and was not made since it might undo a later one. */
public final class OvertakenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OvertakenException() {
    super("The request has waited, and might undo a later one. Send it again if it still holds");
  }
}
