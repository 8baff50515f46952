package dev.troupe.state.disk;

import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A map sorted by unsigned bytes. The methods block, and throw {@link StorageException}. */
public interface Table {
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
}
