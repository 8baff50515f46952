package dev.troupe.state.store;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.ByteSink;
import dev.troupe.state.crdt.Dots;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The table's note of the rows that {@link Fences} has yet to check. It is committed together with
 * those rows, so a store that opens after a crash checks just them, however many fences it has.
 */
final class Unchecked {
  /**
   * Dots by shard.
   *
   * @param arrivals the fences and the stamped rows that the commit brought, and those spared
   * @param sweeps the earlier fences whose scopes have been checked only in part
   */
  record Note(Map<Integer, Dots> arrivals, Map<Integer, Dots> sweeps) {
    /** An empty one, to be filled. */
    Note() {
      this(new TreeMap<>(), new TreeMap<>());
    }
  }

  private final Batch batch;
  private boolean isInTable;

  Unchecked(Batch batch) {
    this.batch = batch;
  }

  /** What the last commit has left. Some of it may have been checked since. */
  Note read() {
    var note = new Note();
    byte[] stored = batch.get(Layout.UNCHECKED);
    isInTable = stored != null;
    if (stored != null) {
      ByteBuffer in = ByteBuffer.wrap(stored);
      for (Map<Integer, Dots> part : List.of(note.arrivals, note.sweeps)) {
        for (int left = Varints.read(in); left > 0; left--) {
          int shard = Varints.read(in);
          byte[] dots = new byte[Varints.read(in)];
          in.get(dots);
          part.put(shard, Dots.decode(Bytes.copyOf(dots)));
        }
      }
    }
    return note;
  }

  /** Puts a note into the batch. An old one does no harm, so none is worth a sync of its own. */
  void write(Note note) {
    if (batch.isEmpty()) {
      return;
    }
    if (!note.arrivals.isEmpty() || !note.sweeps.isEmpty()) {
      batch.put(Layout.UNCHECKED, encode(note));
      isInTable = true;
    } else if (isInTable) {
      batch.delete(Layout.UNCHECKED);
      isInTable = false;
    }
  }

  private static byte[] encode(Note note) {
    var out = new ByteSink();
    for (Map<Integer, Dots> part : List.of(note.arrivals, note.sweeps)) {
      out.writeVarint(part.size());
      part.forEach(
          (shard, dots) -> {
            Bytes encoded = dots.encode();
            out.writeVarint(shard).writeVarint(encoded.length()).write(encoded);
          });
    }
    return out.toBytes().toArray();
  }
}
