package dev.troupe.tidewire.stays;

import dev.troupe.process.TypeName;
import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;

/** What a change does to one room of a record. Either kind touches the room in any case. */
public sealed interface Effect {
  /** The room's name. */
  String room();

  /** The user is in the room. One who was in it already keeps that {@link Stay}. */
  @TypeName("tidewire.In")
  record In(String room, Position from, Position history) implements Effect {
    /** For a member who may read nothing from before {@code from}. */
    public In(String room, Position from) {
      this(room, from, from);
    }
  }

  /** The user is not in the room. If it was, that becomes an {@link EndedStay}. */
  @TypeName("tidewire.Out")
  record Out(String room, @Nullable Position until, boolean isRemoval) implements Effect {}
}
