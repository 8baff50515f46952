package dev.troupe.tidewire.witness;

import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of the clients' states where the death of their node cannot reach it. */
public interface Backup {
  /** The client's state in one room is now the one at {@code slot}. See {@link Slots}. */
  void save(Tally client, long[] slots, int slot);

  /** The client is no longer in the room, where it had come to {@code last} if anywhere. */
  void remove(Tally client, int room, @Nullable Position last);
}
