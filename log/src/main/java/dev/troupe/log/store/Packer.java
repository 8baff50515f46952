package dev.troupe.log.store;

import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.Entry;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Operation.Commit;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;

/**
 * Encodes a commit once, as the seats store it, so that they need only copy it. Not thread-safe.
 */
public final class Packer {
  private ByteBuffer out = ByteBuffer.allocate(0);

  public Commit pack(Bytes name, Head head) {
    var entry = new Entry(name, head.version().ballot(), head);
    out = Buffers.withRoom(out.clear(), Rows.sizeOf(entry));
    Rows.put(out, entry);
    return new Commit(name, Bytes.copyOf(out.array(), out.arrayOffset(), out.position()));
  }

  public static Head unpack(Commit commit) {
    return Rows.entry(commit.name(), ByteBuffer.wrap(commit.entry().toArray())).head();
  }
}
