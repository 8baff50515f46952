package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.stays.Version;

/** A change of a membership was not made, since it would undo one that its sender has not seen. */
public final class ChangedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long era;
  private final long number;
  private final boolean isRemoved;

  public ChangedException(Version current, boolean isRemoved) {
    super("The request would undo a change of the membership that its sender has not seen");
    this.isRemoved = isRemoved;
    era = current.era();
    number = current.number();
  }

  /** The membership's last change. If the request still holds, repeat it with this as its base. */
  public Version current() {
    return new Version(era, number);
  }

  /** Whether the user is out of the room by a removal. */
  public boolean isRemoved() {
    return isRemoved;
  }
}
