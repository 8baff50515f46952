package dev.troupe.state.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;

/**
 * Reads the facts in a table of format 2 or 3. It shares no code with today's store, whose layout
 * may move on.
 *
 * <pre>
 * l shard number           a page of one shard's log: entries and values, each with its length
 * p number                 a page of the common log, where each of those follows its shard
 * s shard                  the dots seen
 * r key NUL place writer   a settled row's counter, its stamp if the top bit is set, and its value
 * d shard writer counter   that row's entry
 * </pre>
 *
 * In a log, a value without an entry is a removal, and two empty arrays void the shard's earlier
 * records.
 */
final class OldStore {
  private interface Visitor {
    void visit(int shard, long page, byte[] entry, byte[] value);
  }

  private final Table table;
  private final Map<Integer, Long> voidBefore = new HashMap<>();
  private final Map<Integer, Dots> removedInLog = new HashMap<>();
  private final Map<Integer, Dots> seen = new TreeMap<>();

  OldStore(Table table) {
    this.table = table;
    readLog(
        (shard, page, entry, value) -> {
          if (entry.length > 0) {
            Row row = row(entry, value);
            of(seen, shard).add(row.writer(), row.counter());
          } else if (value.length > 0) {
            Dots dots = Dots.decode(Bytes.copyOf(value));
            of(removedInLog, shard).addAll(dots);
            of(seen, shard).addAll(dots);
          } else {
            voidBefore.put(shard, page);
            removedInLog.remove(shard);
            seen.remove(shard);
          }
        });
    scan('s', (key, dots) -> of(seen, key.getChar()).addAll(Dots.decode(Bytes.copyOf(dots))));
  }

  /** Whether a table has a log for each shard, which no build since {@code f35a8f4e} opens. */
  static boolean hasLogsOfShards(Table table) {
    boolean[] found = {false};
    table.scan(new byte[] {'l'}, new byte[] {'l' + 1}, (_, _) -> !(found[0] = true));
    return found[0];
  }

  /** Shows each live row with its shard, some of them twice. */
  void forEachRow(ObjIntConsumer<Row> visitor) {
    scan(
        'd',
        (key, entry) ->
            visitor.accept(row(entry, Objects.requireNonNull(table.get(entry))), key.getChar()));
    readLog(
        (shard, page, entry, value) -> {
          if (entry.length > 0 && page >= voidBefore.getOrDefault(shard, 0L)) {
            Row row = row(entry, value);
            if (!of(removedInLog, shard).contains(row.writer(), row.counter())) {
              visitor.accept(row, shard);
            }
          }
        });
  }

  /** By shard, the dots that are removed and some that are live. */
  Map<Integer, Dots> seen() {
    return seen;
  }

  private void readLog(Visitor visitor) {
    scan(
        'l',
        (key, page) -> {
          for (var in = ByteBuffer.wrap(page); in.hasRemaining(); ) {
            visitor.visit(key.getChar(1), 0, array(in), array(in));
          }
        });
    scan(
        'p',
        (key, page) -> {
          for (var in = ByteBuffer.wrap(page); in.hasRemaining(); ) {
            visitor.visit(Varints.read(in), key.getLong(1), array(in), array(in));
          }
        });
  }

  private void scan(char prefix, BiConsumer<ByteBuffer, byte[]> visitor) {
    table.scan(
        new byte[] {(byte) prefix},
        new byte[] {(byte) (prefix + 1)},
        (key, value) -> {
          visitor.accept(ByteBuffer.wrap(key).position(1), value);
          return true;
        });
  }

  private static Row row(byte[] entry, byte[] value) {
    int nul = 1;
    while (entry[nul] != 0) {
      nul++;
    }
    int writerAt = entry.length - Long.BYTES;
    int counter = ByteBuffer.wrap(value).getInt();
    int valueAt = Integer.BYTES + (counter < 0 ? Stamp.lengthAt(value, Integer.BYTES) : 0);
    return new Row(
            new String(entry, 1, nul - 1, UTF_8),
            Bytes.copyOf(entry, nul + 1, writerAt - nul - 1),
            ByteBuffer.wrap(entry).getLong(writerAt),
            counter & Integer.MAX_VALUE,
            Bytes.copyOf(value, valueAt, value.length - valueAt),
            Bytes.copyOf(value, Integer.BYTES, valueAt - Integer.BYTES))
        .asWritten();
  }

  private static byte[] array(ByteBuffer in) {
    byte[] array = new byte[Varints.read(in)];
    in.get(array);
    return array;
  }

  private static Dots of(Map<Integer, Dots> byShard, int shard) {
    return byShard.computeIfAbsent(shard, _ -> new Dots());
  }
}
