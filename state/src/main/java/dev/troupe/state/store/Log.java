package dev.troupe.state.store;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.ByteSink;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;

/**
 * What has happened to the recent rows of all shards, in order, and all recent removals. A commit
 * adds one page, or a few if it is large. A page is a single entry of the table, however many facts
 * and shards it has.
 *
 * <p>A page is a row of records. Each is a shard's number and two arrays with their lengths: the
 * entry and the value of a row; or nothing and the encoded dots of a removal; or nothing twice, if
 * the shard was forgotten there.
 */
final class Log {
  /** Is shown the records of a page, with its number. */
  interface Reader {
    void onRow(int shard, long page, byte[] entry, byte[] value);

    void onRemoval(int shard, long page, Bytes dots);

    void onForgotten(int shard, long page);
  }

  /** What a page costs beside its records. */
  private static final int PAGE_BYTES = 16;

  /** Pages are dropped whole, so this bounds the work of one step. */
  private static final int FULL_PAGE_BYTES = 32 << 10;

  private static final byte[] NOTHING = {};

  private final Table table;
  private final Batch batch;
  private final ByteSink unwritten = new ByteSink();
  private long firstPage;
  private long nextPage;
  private long bytes;

  Log(Table table, Batch batch) {
    this.table = table;
    this.batch = batch;
  }

  /** The size of all records, and of the pages around them. */
  long bytes() {
    return bytes + unwritten.size();
  }

  /** The number of the page that is being filled. */
  long openPage() {
    return nextPage;
  }

  void addRow(int shard, byte[] entry, byte[] value) {
    unwritten.writeVarint(shard).writeVarint(entry.length).write(entry);
    unwritten.writeVarint(value.length).write(value);
    if (unwritten.size() >= FULL_PAGE_BYTES) {
      writePage();
    }
  }

  /** There must be at least one dot. */
  void addRemoval(int shard, Bytes dots) {
    addRow(shard, NOTHING, dots.toArray());
  }

  /** Voids a shard's earlier records, and returns the number of a page that they all precede. */
  long addForgotten(int shard) {
    writePage();
    long page = nextPage;
    addRow(shard, NOTHING, NOTHING);
    return page;
  }

  /** Puts the records so far into the batch. */
  void writePage() {
    if (unwritten.size() > 0) {
      bytes += PAGE_BYTES + unwritten.size();
      batch.put(Layout.page(nextPage++), unwritten.take());
    }
  }

  /** Reads every page, when the store is opened. */
  void replay(Reader reader) {
    table.scan(
        Layout.ALL_PAGES,
        Places.after(Layout.ALL_PAGES),
        (entry, page) -> {
          long number = Layout.pageNumber(entry);
          firstPage = bytes == 0 ? number : firstPage;
          nextPage = number + 1;
          bytes += PAGE_BYTES + page.length;
          read(number, page, reader);
          return true;
        });
  }

  /** Reads every page again, and commits the batch after each stretch of about this size. */
  void reread(Reader reader, int stretch) {
    long unsaved = 0;
    for (long number = firstPage; number < nextPage; number++) {
      byte[] page = batch.require(Layout.page(number));
      read(number, page, reader);
      unsaved += page.length;
      if (unsaved >= stretch || number == nextPage - 1) {
        batch.commit();
        unsaved = 0;
      }
    }
  }

  /** Deletes the oldest committed pages, of at least this size if there are any, and shows them. */
  void dropOldest(long size, Reader reader) {
    long[] left = {size};
    table.scan(
        Layout.page(firstPage),
        Places.after(Layout.ALL_PAGES),
        (entry, page) -> {
          batch.delete(entry);
          bytes -= PAGE_BYTES + page.length;
          read(firstPage++, page, reader);
          left[0] -= PAGE_BYTES + page.length;
          return left[0] > 0;
        });
  }

  /** Deletes every record. */
  void dropAll() {
    writePage();
    while (firstPage < nextPage) {
      batch.delete(Layout.page(firstPage++));
    }
    bytes = 0;
  }

  private static void read(long number, byte[] page, Reader reader) {
    for (var in = ByteBuffer.wrap(page); in.hasRemaining(); ) {
      int shard = Varints.read(in);
      byte[] entry = read(in);
      byte[] value = read(in);
      if (entry.length > 0) {
        reader.onRow(shard, number, entry, value);
      } else if (value.length > 0) {
        reader.onRemoval(shard, number, Bytes.copyOf(value));
      } else {
        reader.onForgotten(shard, number);
      }
    }
  }

  private static byte[] read(ByteBuffer in) {
    byte[] array = new byte[Varints.read(in)];
    in.get(array);
    return array;
  }
}
