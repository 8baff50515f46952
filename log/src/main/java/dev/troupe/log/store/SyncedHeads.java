package dev.troupe.log.store;

import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;

/**
 * Reads the entry of any name, for one thread and beside all others. It blocks, and throws {@link
 * StorageException}.
 *
 * <p><b>Invariant:</b> it gives nothing that is not synced, and all that was synced when it began.
 */
public final class SyncedHeads {
  private final Table table;
  private final HeadMemory memory;
  private long bytesRead;

  SyncedHeads(Table table, HeadMemory memory) {
    this.table = table;
    this.memory = memory;
  }

  /** A name that is unknown here has no promise and no head. */
  public SeatEntry get(int shard, Bytes name) {
    SeatEntry entry = find(shard, name);
    bytesRead += entry.weight();
    return entry;
  }

  long bytesRead() {
    return bytesRead;
  }

  private SeatEntry find(int shard, Bytes name) {
    ShardHeads heads = memory.find(shard);
    if (heads != null && heads.latest(name, memory.synced()) instanceof SeatEntry unsealed) {
      return unsealed;
    }
    if (heads != null && heads.copyOf(name) instanceof byte[] copy) {
      return new LogSlot(shard, name, copy).entry;
    }
    boolean isUnknown = heads != null && heads.surelyLacks(name);
    return new LogSlot(shard, name, isUnknown ? null : table.get(LogLayout.headKey(shard, name)))
        .entry;
  }
}
