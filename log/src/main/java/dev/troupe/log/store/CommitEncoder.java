package dev.troupe.log.store;

import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogOperation.Commit;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;

/**
 * Encodes a commit once, as the seats store it, so that they need only copy it. Not thread-safe.
 */
public final class CommitEncoder {
  private final PackedOutput out = new PackedOutput();

  public Commit pack(Bytes name, Head head) {
    var entry = new SeatEntry(name, head.version().ballot(), head);
    EntryLayout.put(out.begin(EntryLayout.mostBytes(entry)), entry);
    return new Commit(name, out.toBytes());
  }

  public static Head unpack(Commit commit) {
    return EntryLayout.read(commit.name(), new PackedInput(commit.entry().toArray(), 0)).head();
  }
}
