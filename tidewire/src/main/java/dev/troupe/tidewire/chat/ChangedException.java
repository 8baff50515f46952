package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.stays.Version;

/** A change of a membership was not made, since it would undo one that its sender has not seen. */
public final class ChangedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long era;
  private final long number;

  public ChangedException(String message, Version current) {
    super(message);
    era = current.era();
    number = current.number();
  }

  /** The membership's last change. If the request still holds, repeat it with this as its base. */
  public Version current() {
    return new Version(era, number);
  }
}
