package dev.troupe.log.store;

import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of all names, numbered in order. Those of one sync are one row, a page, since
 * a row costs about as much as ten changes in a page.
 *
 * <p>Invariant: no number is given twice, since an empty page takes the place of the last one.
 */
final class Journal {
  /** Takes the changes that were found on the disk. */
  interface Replay {
    void onChange(long number, int shard, Bytes name, Bytes entry);
  }

  private record Page(long first, long end) {}

  private final Table table;
  private final SortedMap<byte[], byte @Nullable []> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final Deque<Page> pages = new ArrayDeque<>();
  private @Nullable ByteBuffer open;
  private long firstOfOpen;
  private long next;

  private Journal(Table table) {
    this.table = table;
  }

  static Journal open(Storage storage, Table table) {
    return new Journal(table);
  }

  void replay(Replay replay) {
    table.scan(
        LogLayout.pageKey(0),
        LogLayout.pageKey(Long.MAX_VALUE),
        (key, _) -> {
          next = ByteBuffer.wrap(key).getLong(1);
          return false;
        });
    firstOfOpen = next;
    while (table.get(LogLayout.pageKey(next)) instanceof byte[] page && page.length > 1) {
      for (ByteBuffer in = LogLayout.open(page); in.hasRemaining(); ) {
        int shard = in.getShort();
        SeatEntry entry = LogLayout.entry(LogLayout.bytes(in), in);
        replay.onChange(next++, shard, entry.name(), LogLayout.encoded(entry));
      }
      onClosed();
    }
  }

  /** The number of the next change. */
  long next() {
    return next;
  }

  /** What has been added since the last page was closed. */
  int openBytes() {
    return open == null ? 0 : open.position();
  }

  /** Returns the change's number. */
  long add(int shard, Bytes name, Bytes entry) {
    LogLayout.putBare(begin(shard, name, entry.length()), entry);
    return next++;
  }

  private ByteBuffer begin(int shard, Bytes name, int entryBytes) {
    ByteBuffer page =
        open = Buffers.withRoom(open, 1 + Short.BYTES + LogLayout.sizeOf(name) + entryBytes);
    if (page.position() == 0) {
      page.put(LogLayout.FORMAT);
    }
    return LogLayout.put(page.putShort((short) shard), name);
  }

  /** Returns once all changes are synced, and tells whether it has written anything. */
  boolean commit() {
    if (open != null && open.position() > 0) {
      rows.put(LogLayout.pageKey(firstOfOpen), LogLayout.written(open));
      open.clear();
      onClosed();
    }
    if (rows.isEmpty()) {
      return false;
    }
    table.write(rows);
    rows.clear();
    table.sync();
    return true;
  }

  /** Deletes the pages that have only changes below this number. */
  void dropBelow(long number) {
    while (!pages.isEmpty() && pages.element().end() <= number) {
      Page oldest = pages.remove();
      rows.put(LogLayout.pageKey(oldest.first()), null);
      if (pages.isEmpty()) {
        rows.put(LogLayout.pageKey(oldest.end()), new byte[] {LogLayout.FORMAT});
      }
    }
  }

  private void onClosed() {
    pages.add(new Page(firstOfOpen, next));
    firstOfOpen = next;
  }
}
