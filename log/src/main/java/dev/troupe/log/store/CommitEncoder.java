package dev.troupe.log.store;

import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogOperation.Commit;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;

/**
 * Encodes a commit once, as the seats store it, so that they need only copy it. Not thread-safe.
 */
public final class CommitEncoder {
  private ByteBuffer out = ByteBuffer.allocate(0);

  public Commit pack(Bytes name, Head head) {
    var entry = new SeatEntry(name, head.version().ballot(), head);
    out = Buffers.withRoom(out.clear(), EntryLayout.mostBytes(entry));
    EntryLayout.put(out, entry);
    return new Commit(name, Bytes.copyOf(out.array(), out.arrayOffset(), out.position()));
  }

  public static Head unpack(Commit commit) {
    return EntryLayout.read(commit.name(), ByteBuffer.wrap(commit.entry().toArray())).head();
  }
}
