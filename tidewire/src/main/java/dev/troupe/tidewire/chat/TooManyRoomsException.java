package dev.troupe.tidewire.chat;

/** A user could not be made a member, since it is in {@link Chat#MAX_ROOMS_OF_USER} rooms. */
public final class TooManyRoomsException extends IllegalStateException {
  public TooManyRoomsException(String user) {
    super(
        "'"
            + user
            + "' is in "
            + Chat.MAX_ROOMS_OF_USER
            + " rooms already, and must leave one first");
  }
}
