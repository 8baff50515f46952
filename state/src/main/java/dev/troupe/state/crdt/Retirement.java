package dev.troupe.state.crdt;

import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.state.State;
import java.nio.ByteBuffer;

/**
 * A home's notice that some dots may be forgotten. They are all removed, and their writers have
 * ended. It is a row, so that repair brings it to all homes and they forget alike.
 *
 * @param view the number of the view in which it was made
 * @param dots {@linkplain Dots#encode encoded}
 */
public record Retirement(long view, Bytes dots) {
  /** The start of the keys that hold them. */
  public static final String KEYS = State.RESERVED_PREFIX + "retired/";

  /** The place within which they all lie. */
  public static final Bytes ROOT = Places.root("retirement");

  /** For each shard, a key that lies in it. */
  public static String[] keys(View view) {
    var keys = new String[view.groups().size()];
    for (int number = 0, found = 0; found < keys.length; number++) {
      int shard = view.shardOf(KEYS + number);
      if (keys[shard] == null) {
        keys[shard] = KEYS + number;
        found++;
      }
    }
    return keys;
  }

  /** The one that a row holds. */
  public static Retirement of(Row row) {
    byte[] value = row.value().toArray();
    return new Retirement(
        ByteBuffer.wrap(value).getLong(),
        Bytes.copyOf(value, Long.BYTES, value.length - Long.BYTES));
  }

  /** Its row, under the key of its shard. */
  public Row toRow(DotAllocator dotAllocator, int shard, String key) {
    long serial = dotAllocator.next(shard);
    Bytes place = Places.child(ROOT, ByteBuffer.allocate(Long.BYTES).putLong(serial).array());
    return dotAllocator.row(
        key, place, serial, new ByteSink().writeLong(view).write(dots).toBytes());
  }

  /**
   * Whether no store that can still be merged has a row of these dots. The next horizon has brought
   * their removal to all homes, and the one after it has left behind all stores from before that.
   */
  public boolean isRipe(Horizon horizon) {
    return horizon.earlier() > view;
  }
}
