package dev.troupe.state.store;

import dev.troupe.state.crdt.Row;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard that have entries of their own in the table, because memory had no room for
 * them. Most shards have none, and then nothing here touches the table.
 */
final class Settled {
  private final int shard;
  private final Batch batch;
  private long size;

  Settled(int shard, Batch batch, long size) {
    this.shard = shard;
    this.batch = batch;
    this.size = size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** The types among a key's rows. The caller must not change the result. */
  Contents contents(String key) {
    return isEmpty() ? Contents.NONE : batch.contents(key);
  }

  /** The value under an entry, if any. */
  byte @Nullable [] get(byte[] entry) {
    boolean mayExist = !isEmpty() && contents(Layout.keyOf(entry)).has(Layout.typeOf(entry));
    return mayExist ? batch.get(entry) : null;
  }

  /** The row of a dot that must be here. */
  Row row(long writer, int counter) {
    byte[] entry = batch.require(Layout.dot(shard, writer, counter));
    return Layout.decodeRow(entry, batch.require(entry));
  }

  void add(byte[] entry, byte[] value) {
    batch.put(entry, value);
    batch.put(Layout.dot(shard, Layout.writer(entry), Layout.counter(value)), entry);
    count(entry, 1);
  }

  /** Removes the row of a dot that must be here, and returns its entry. */
  byte[] remove(long writer, int counter) {
    byte[] dot = Layout.dot(shard, writer, counter);
    byte[] entry = batch.require(dot);
    batch.delete(dot);
    batch.delete(entry);
    count(entry, -1);
    return entry;
  }

  private void count(byte[] entry, int change) {
    batch.contents(Layout.keyOf(entry)).count(Layout.typeOf(entry), change);
    size += change;
  }
}
