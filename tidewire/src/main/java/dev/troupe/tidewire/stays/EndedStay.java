package dev.troupe.tidewire.stays;

import dev.troupe.process.TypeName;
import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;

/**
 * A membership that is over. Its posts are those after {@code from}, up to {@code until}.
 *
 * @param until null if the room's head at the end is not known. It is never before {@code from}
 * @param ended the version that ended it
 * @param isRemoval whether the deployment has ended it, and not the user
 */
@TypeName("tidewire.EndedStay")
public record EndedStay(
    String room, Position from, @Nullable Position until, long ended, boolean isRemoval) {
  static EndedStay of(Stay stay, Effect.Out end, long version) {
    return new EndedStay(
        end.room(), stay.from(), until(stay.from(), end.until()), version, end.isRemoval());
  }

  /** A head that is not beyond the start shows an empty stay only if it is of the same epoch. */
  private static @Nullable Position until(Position from, @Nullable Position head) {
    if (head == null || head.offset() > from.offset()) {
      return head;
    }
    return head.epoch() == from.epoch() ? from : null;
  }
}
