package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.topics.Position;
import java.util.Map;
import java.util.Optional;

/** What the parts of a sign-in have brought, for the {@link Client}'s methods of the same names. */
record Resumption(
    Optional<Map<String, Position>> positions,
    Optional<Map<String, Position>> left,
    Optional<Cursor> cursor) {
  static final Resumption NONE =
      new Resumption(Optional.empty(), Optional.empty(), Optional.empty());
}
