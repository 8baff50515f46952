package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.disk.Table;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Varints;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What has happened to one shard's recent rows, in order, and all its recent removals. Each commit
 * adds a page or a few, and a page is a single entry of the table however many facts it has.
 *
 * <p>A page is a row of records, each of two arrays with their lengths: the entry and the value of
 * a row, or nothing and the encoded dots of a removal.
 */
final class Log {
  /** What a page costs beside its records. */
  private static final int PAGE_BYTES = 16;

  /** Pages are dropped whole, so this bounds the work of one step. */
  private static final int FULL_PAGE_BYTES = 32 << 10;

  private static final byte[] REMOVAL = {};

  private final int shard;
  private final Table table;
  private final Batch batch;
  private @Nullable ByteArrayOutputStream unwritten;
  private long firstPage;
  private long nextPage;
  private long bytes;

  Log(int shard, Table table, Batch batch) {
    this.shard = shard;
    this.table = table;
    this.batch = batch;
  }

  /** The size of all records, and of the pages around them. */
  long bytes() {
    return bytes + (unwritten == null ? 0 : unwritten.size());
  }

  void addRow(byte[] entry, byte[] value) {
    if (unwritten == null) {
      unwritten = new ByteArrayOutputStream(256);
    }
    write(unwritten, entry);
    write(unwritten, value);
    if (unwritten.size() >= FULL_PAGE_BYTES) {
      writePage();
    }
  }

  void addRemoval(Bytes dots) {
    addRow(REMOVAL, dots.toArray());
  }

  /** Puts the records so far into the batch. */
  void writePage() {
    if (unwritten != null) {
      batch.put(Layout.page(shard, nextPage++), unwritten.toByteArray());
      bytes += PAGE_BYTES + unwritten.size();
      unwritten = null;
    }
  }

  /** Reads one page when the store is opened. They must come in order. */
  void replay(long number, byte[] page, BiConsumer<byte[], byte[]> rows, Consumer<Bytes> removals) {
    firstPage = bytes == 0 ? number : firstPage;
    nextPage = number + 1;
    bytes += PAGE_BYTES + page.length;
    read(page, rows, removals);
  }

  /**
   * Deletes the oldest committed pages, of at least this size if there are any, and shows their
   * rows.
   */
  void dropOldest(long size, BiConsumer<byte[], byte[]> rows) {
    long[] left = {size};
    table.scan(
        Layout.page(shard, firstPage),
        Places.after(Layout.pages(shard)),
        (entry, page) -> {
          batch.delete(entry);
          firstPage++;
          bytes -= PAGE_BYTES + page.length;
          read(page, rows, _ -> {});
          left[0] -= PAGE_BYTES + page.length;
          return left[0] > 0;
        });
  }

  /** Deletes every page. */
  void dropAll() {
    while (firstPage < nextPage) {
      batch.delete(Layout.page(shard, firstPage++));
    }
    bytes = 0;
  }

  private static void read(byte[] page, BiConsumer<byte[], byte[]> rows, Consumer<Bytes> removals) {
    for (var in = ByteBuffer.wrap(page); in.hasRemaining(); ) {
      byte[] entry = read(in);
      byte[] value = read(in);
      if (entry.length == 0) {
        removals.accept(Bytes.copyOf(value));
      } else {
        rows.accept(entry, value);
      }
    }
  }

  private static void write(ByteArrayOutputStream out, byte[] array) {
    Varints.write(out, array.length);
    out.writeBytes(array);
  }

  private static byte[] read(ByteBuffer in) {
    byte[] array = new byte[Varints.read(in)];
    in.get(array);
    return array;
  }
}
