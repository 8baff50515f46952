package dev.troupe.log.store;

import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.Entry;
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
    void onChange(long number, int shard, Entry entry);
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
        Rows.pageKey(0),
        Rows.pageKey(Long.MAX_VALUE),
        (key, _) -> {
          next = ByteBuffer.wrap(key).getLong(1);
          return false;
        });
    firstOfOpen = next;
    while (draft.get(Rows.pageKey(next)) instanceof byte[] page && page.length > 1) {
      for (ByteBuffer in = Rows.open(page); in.hasRemaining(); ) {
        replay.onChange(next++, in.getShort(), Rows.entry(Rows.bytes(in), in));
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
  long add(int shard, Entry entry) {
    Rows.put(begin(shard, entry.name(), Rows.sizeOf(entry)), entry);
    return next++;
  }

  /** The same for an entry that is encoded. */
  void add(int shard, Bytes name, Bytes entry) {
    Rows.putBare(begin(shard, name, entry.length()), entry);
    next++;
  }

  private ByteBuffer begin(int shard, Bytes name, int entryBytes) {
    ByteBuffer page =
        open = Buffers.withRoom(open, 1 + Short.BYTES + Rows.sizeOf(name) + entryBytes);
    if (page.position() == 0) {
      page.put(Rows.FORMAT);
    }
    return Rows.put(page.putShort((short) shard), name);
  }

  void closePage() {
    if (open != null && open.position() > 0) {
      byte[] page = Rows.written(open);
      open.clear();
      draft.put(Rows.pageKey(firstOfOpen), page);
      onClosed(page.length);
    }
  }

  /** Deletes the pages that have only changes below this number. */
  void dropBelow(long number) {
    while (!pages.isEmpty() && pages.element().end() <= number) {
      Page oldest = pages.remove();
      bytes -= oldest.bytes();
      draft.delete(Rows.pageKey(oldest.first()));
      if (pages.isEmpty()) {
        draft.put(Rows.pageKey(oldest.end()), new byte[] {Rows.FORMAT});
      }
    }
  }

  private void onClosed(int length) {
    pages.add(new Page(firstOfOpen, next, length));
    firstOfOpen = next;
    bytes += length;
  }
}
