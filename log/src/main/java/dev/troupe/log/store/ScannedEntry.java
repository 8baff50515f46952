package dev.troupe.log.store;

import dev.troupe.log.store.ShardHeads.Unsealed;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A name that a scan has come to. Most visitors need only its outline, so the rest is decoded when
 * it is asked for. It holds until the visit ends.
 */
public final class ScannedEntry {
  private final Bytes name;
  final Unsealed unsealed;
  final EntryOutline outline;
  private final int shard;
  private final byte @Nullable [] row;
  private final boolean isAheadOfItsRow;
  private @Nullable LogSlot stored;

  ScannedEntry(int shard, Bytes name, byte @Nullable [] row, Unsealed unsealed) {
    this.shard = shard;
    this.name = name;
    this.row = row;
    this.unsealed = unsealed;
    isAheadOfItsRow =
        !unsealed.isEmpty()
            && unsealed.view().numberAt(unsealed.last()) >= LogSlot.writtenBelowIn(row);
    outline =
        isAheadOfItsRow ? unsealed.view().outlineAt(unsealed.last()) : LogSlot.outlineIn(name, row);
  }

  public Bytes name() {
    return name;
  }

  public EntryDigest digest() {
    return new EntryDigest(name, outline.promise(), outline.version());
  }

  public SeatEntry entry() {
    return isAheadOfItsRow ? unsealed.view().entryAt(unsealed.last(), name) : stored().entry;
  }

  /** The bytes that the scan has read for it. */
  public int bytesRead() {
    return name.length() + (row == null ? 0 : row.length);
  }

  /** As its row is, if it has one. */
  LogSlot stored() {
    if (stored == null) {
      stored = new LogSlot(shard, name, row);
    }
    return stored;
  }
}
