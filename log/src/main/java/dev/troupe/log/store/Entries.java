package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Entry;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries on one disk, during one batch of work. Reads see what the batch has written. The
 * methods block, and throw {@link StorageException}.
 *
 * <p>A row's key is {@code 'h'}, the shard in two bytes, and the name. Its value is a format byte,
 * the promise, the version and the state. Other first bytes are free for other kinds of rows.
 */
public final class Entries {
  private static final byte HEADS = 'h';
  private static final int PREFIX_BYTES = 1 + Short.BYTES;
  private static final byte FORMAT = 1;
  private static final int HEADER_BYTES = 1 + 5 * Long.BYTES;

  private final Table table;
  private final SortedMap<byte[], byte @Nullable []> unsynced =
      new TreeMap<>(Arrays::compareUnsigned);
  private long bytesTouched;

  public Entries(Table table) {
    this.table = table;
  }

  /** A name that is unknown here has no promise and no head. */
  public Entry get(int shard, Bytes name) {
    byte[] key = key(shard, name);
    byte[] row = unsynced.containsKey(key) ? unsynced.get(key) : table.get(key);
    return row == null ? new Entry(name, Ballot.NONE, Head.NONE) : decode(name, row);
  }

  public void put(int shard, Entry entry) {
    Version version = entry.head().version();
    var row = ByteBuffer.allocate(HEADER_BYTES + entry.head().state().length()).put(FORMAT);
    row.putLong(entry.promise().round()).putLong(entry.promise().proposer());
    row.putLong(version.ballot().round()).putLong(version.ballot().proposer());
    row.putLong(version.number()).put(entry.head().state().asBuffer());
    bytesTouched += row.capacity();
    unsynced.put(key(shard, entry.name()), row.array());
  }

  public void delete(int shard, Bytes name) {
    unsynced.put(key(shard, name), null);
  }

  /** Visits a shard's entries above a name, in order, until told "false". */
  public void scan(int shard, Bytes after, Predicate<Entry> visitor) {
    sync();
    byte[] last = key(shard, after);
    table.scan(
        Arrays.copyOf(last, last.length + 1),
        key(shard + 1, Bytes.EMPTY),
        (key, row) ->
            visitor.test(decode(Bytes.copyOf(key, PREFIX_BYTES, key.length - PREFIX_BYTES), row)));
  }

  /** How much this batch has read and written. */
  long bytesTouched() {
    return bytesTouched;
  }

  void sync() {
    if (!unsynced.isEmpty()) {
      table.commit(unsynced);
      unsynced.clear();
    }
  }

  private static byte[] key(int shard, Bytes name) {
    var key = ByteBuffer.allocate(PREFIX_BYTES + name.length());
    return key.put(HEADS).putShort((short) shard).put(name.asBuffer()).array();
  }

  private Entry decode(Bytes name, byte[] row) {
    bytesTouched += row.length;
    var in = ByteBuffer.wrap(row);
    if (in.get() != FORMAT) {
      throw new StorageException("a row of the logs is in the format " + row[0], false, null);
    }
    var promise = new Ballot(in.getLong(), in.getLong());
    var version = new Version(new Ballot(in.getLong(), in.getLong()), in.getLong());
    return new Entry(
        name, promise, new Head(version, Bytes.copyOf(row, HEADER_BYTES, in.remaining())));
  }
}
