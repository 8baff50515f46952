package dev.troupe.log.store;

import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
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
    void onChange(long number, int shard, SeatEntry entry);
  }

  private record Page(long first, long end, int bytes) {}

  private final Draft draft;
  private final Deque<Page> pages = new ArrayDeque<>();
  private @Nullable ByteBuffer open;
  private long firstOfOpen;
  private long next;
  private long bytes;

  Journal(Draft draft) {
    this.draft = draft;
  }

  void replay(Replay replay) {
    draft.scan(
        LogLayout.pageKey(0),
        LogLayout.pageKey(Long.MAX_VALUE),
        (key, _) -> {
          next = ByteBuffer.wrap(key).getLong(1);
          return false;
        });
    firstOfOpen = next;
    while (draft.get(LogLayout.pageKey(next)) instanceof byte[] page && page.length > 1) {
      for (ByteBuffer in = LogLayout.open(page); in.hasRemaining(); ) {
        replay.onChange(next++, in.getShort(), LogLayout.entry(LogLayout.bytes(in), in));
      }
      onClosed(page.length);
    }
  }

  /** The number of the next change. */
  long next() {
    return next;
  }

  /** What all pages take. */
  long bytes() {
    return bytes;
  }

  /** What has been added since the last page was closed. */
  int openBytes() {
    return open == null ? 0 : open.position();
  }

  /** Returns the change's number. */
  long add(int shard, SeatEntry entry) {
    LogLayout.put(begin(shard, entry.name(), LogLayout.sizeOf(entry)), entry);
    return next++;
  }

  /** The same for an entry that is encoded. */
  void add(int shard, Bytes name, Bytes entry) {
    LogLayout.putBare(begin(shard, name, entry.length()), entry);
    next++;
  }

  private ByteBuffer begin(int shard, Bytes name, int entryBytes) {
    ByteBuffer page =
        open = Buffers.withRoom(open, 1 + Short.BYTES + LogLayout.sizeOf(name) + entryBytes);
    if (page.position() == 0) {
      page.put(LogLayout.FORMAT);
    }
    return LogLayout.put(page.putShort((short) shard), name);
  }

  void closePage() {
    if (open != null && open.position() > 0) {
      byte[] page = LogLayout.written(open);
      open.clear();
      draft.put(LogLayout.pageKey(firstOfOpen), page);
      onClosed(page.length);
    }
  }

  /** Deletes the pages that have only changes below this number. */
  void dropBelow(long number) {
    while (!pages.isEmpty() && pages.element().end() <= number) {
      Page oldest = pages.remove();
      bytes -= oldest.bytes();
      draft.delete(LogLayout.pageKey(oldest.first()));
      if (pages.isEmpty()) {
        draft.put(LogLayout.pageKey(oldest.end()), new byte[] {LogLayout.FORMAT});
      }
    }
  }

  private void onClosed(int length) {
    pages.add(new Page(firstOfOpen, next, length));
    firstOfOpen = next;
    bytes += length;
  }
}
