package dev.troupe.tidewire.chat;

/** An edit has had no effect, since it would undo one that its sender may not have seen. */
public final class EditedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long lastEdit;

  /** {@code lastEdit} is the number of the edit that stands. */
  public EditedException(long lastEdit) {
    super("The post has another edit", null, false, false);
    this.lastEdit = lastEdit;
  }

  /** What to give {@link Backend#editIfUnchanged}, if the edit still holds. */
  public long lastEdit() {
    return lastEdit;
  }
}
