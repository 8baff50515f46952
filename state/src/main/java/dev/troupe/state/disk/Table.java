package dev.troupe.state.disk;

import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A map sorted by unsigned bytes. The methods block, and throw {@link StorageException}. */
public interface Table {
  /** The first byte of the keys of rows that pile up: they are many, and seldom replaced. */
  byte PILED_UP = 'b';

  /** The value under {@code key}, if any. */
  byte @Nullable [] get(byte[] key);

  /** Visits entries from {@code from} up to but not including {@code to}, until told "false". */
  void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

  /** Throws if the table has found by itself, as in a compaction, that it cannot go on. */
  void check();

  /**
   * Applies all changes or none, and returns once they are synced. After a failure the table must
   * be opened again.
   *
   * @param changes a null value deletes its key
   */
  void commit(SortedMap<byte[], byte @Nullable []> changes);

  /** As {@link #commit}, but a crash may undo the last of these writes, back to a {@link #sync}. */
  default void write(SortedMap<byte[], byte @Nullable []> changes) {
    commit(changes);
  }

  /** Returns once all earlier writes are synced. Another thread may use the table meanwhile. */
  default void sync() {}

  /**
   * Has all that was replaced or deleted leave the table's files. It does not block, and may take
   * minutes to begin.
   *
   * @param withPiledUp if not, it may pass over those rows, which is far less work
   */
  default Future<?> purge(boolean withPiledUp) {
    return CompletableFuture.completedFuture(true);
  }
}
