package dev.troupe.tidewire.witness;

/** Keeps a copy of the clients' states where the death of their node cannot reach it. */
public interface Backup {
  /** The client's state in one room is now the one at {@code slot}. See {@link Slots}. */
  void save(Tally client, long[] slots, int slot);

  /** The client is no longer in the room. */
  void remove(Tally client, int room);
}
