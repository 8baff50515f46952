package dev.troupe.tidewire.stays;

import dev.troupe.process.TypeName;
import dev.troupe.topics.Position;

/**
 * A membership that stands.
 *
 * @param from the user gets the posts after this position
 * @param history the user may page back as far as this
 * @param touched the version of the room's last change, which need not have altered anything
 */
@TypeName("tidewire.Stay")
public record Stay(Position from, Position history, long touched) {
  /** Of no epoch, so a member who has joined here may read all that is retained. */
  public static final Position LONG_AGO = new Position(0, 0);

  private static final Stay IMPORTED = new Stay(LONG_AGO, LONG_AGO, 0);

  /** Without {@link #touched}, and in as few objects as will do. */
  Stay lean() {
    if (!from.equals(history)) {
      return new Stay(from, history, 0);
    }
    return from.equals(LONG_AGO) ? IMPORTED : new Stay(from, from, 0);
  }
}
