package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.disk.Table;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Ledger;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.memory.RowTree;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's facts. A row is <em>recent</em>, which is in memory and in the log; or it is
 * <em>settled</em>, which is in the table under its own entry and costs about four times as much.
 *
 * <p>Invariant: each live dot has one row, either recent or settled, and no two rows have the same
 * entry. A removal is in the log until the table's note of the dots seen covers it.
 */
final class Shard {
  private final int number;
  private final Batch batch;
  private final Watched watched;
  private final Log log;
  final RowTree recent;
  final Settled settled;
  private Ledger ledger;
  private int seenBytes;
  private long recentBytesAtCommit;
  private long logBytesAtCommit;

  /** A shard with these settled rows, and nothing else so far. */
  Shard(int number, Dots settledDots, Table table, Batch batch, Cells cells, Watched watched) {
    this.number = number;
    this.batch = batch;
    this.watched = watched;
    log = new Log(number, table, batch);
    recent = new RowTree(cells);
    settled = new Settled(number, batch, settledDots.size());
    ledger = Ledger.of(settledDots);
  }

  Ledger ledger() {
    return ledger;
  }

  /** Recovers from one page of the log. */
  void replay(long pageNumber, byte[] page) {
    log.replay(
        pageNumber,
        page,
        this::replayRow,
        dots -> {
          for (var live = ledger.remove(Dots.decode(dots)).cursor(); live.advance(); ) {
            recent.remove(live.writer(), live.counter());
          }
        });
    logBytesAtCommit = log.bytes();
  }

  /** A row that was displaced is in the log again, unless it was settled on that occasion. */
  private void replayRow(byte[] entry, byte[] value) {
    long writer = Layout.writer(entry);
    int counter = Layout.counter(value);
    if (ledger.see(writer, counter) || recent.remove(writer, counter) != null) {
      byte[] displaced = recent.get(entry);
      if (displaced != null) {
        recent.remove(writer, Layout.counter(displaced));
      }
      recent.add(entry, value);
    }
  }

  /** Recovers the older removals, after the log: what was seen and has no row is removed. */
  void replaySeen(byte[] seen) {
    Dots removed = Dots.decode(Bytes.copyOf(seen));
    removed.removeAll(ledger.live());
    ledger.remove(removed);
    seenBytes = seen.length;
  }

  /** The row of a live dot. */
  Row row(long writer, int counter) {
    Row row = recent.read(writer, counter, Layout::decodeRow);
    return row != null ? row : settled.row(writer, counter);
  }

  /** What a key holds instead of the type that a place belongs to; or else the empty string. */
  String typeInsteadOf(String key, Bytes place) {
    String type = Places.type(place);
    byte[] any = firstRecent(key, Bytes.EMPTY);
    String held = any == null ? "" : Layout.typeOf(any);
    if (held.equals(type) || (any != null && firstRecent(key, Places.root(type)) != null)) {
      return "";
    }
    Contents contents = settled.contents(key);
    return contents.has(type) ? "" : contents.anyType().orElse(held);
  }

  private byte @Nullable [] firstRecent(String key, Bytes scope) {
    byte[] start = Layout.row(key, scope);
    return recent.first(start, Places.after(start));
  }

  /**
   * Takes in a row, and returns whether it was news.
   *
   * @param displaced is told of its writer's earlier row at the same place. That stays live: if
   *     this node removed it on its own, no remove would observe it, and one lost disk would bring
   *     it back
   */
  boolean add(Row row, Dots displaced) {
    if (!ledger.see(row.writer(), row.counter())) {
      return false;
    }
    byte[] entry = Layout.entry(row);
    byte[] existing = recent.get(entry);
    existing = existing != null ? existing : settled.get(entry);
    if (existing != null) {
      Row other = Layout.decodeRow(entry, existing);
      if (other.counter() > row.counter()) {
        putDisplaced(row);
        return true;
      }
      displaced.add(other.writer(), other.counter());
      delete(other.writer(), other.counter());
      putDisplaced(other);
    }
    put(entry, row);
    return true;
  }

  private void putDisplaced(Row row) {
    Row displaced = row.displaced();
    put(Layout.entry(displaced), displaced);
  }

  private void put(byte[] entry, Row row) {
    byte[] value = Layout.rowValue(row);
    watched.onAdded(number, row);
    if (recent.hasRoom(entry, value)) {
      recent.add(entry, value);
      log.addRow(entry, value);
    } else {
      settled.add(entry, value);
    }
  }

  /** Takes in the removal of some encoded dots. */
  void remove(Bytes dots) {
    long before = ledger.hash();
    for (var live = ledger.remove(Dots.decode(dots)).cursor(); live.advance(); ) {
      delete(live.writer(), live.counter());
    }
    if (ledger.hash() != before) {
      log.addRemoval(dots);
    }
  }

  private void delete(long writer, int counter) {
    byte[] entry = recent.remove(writer, counter);
    watched.onRemoved(entry != null ? entry : settled.remove(writer, counter), counter);
  }

  /**
   * Puts the changes into the batch. A log that is half waste is shortened at its old end, faster
   * than it grows, and the rows there that are still live are written again.
   */
  void prepareCommit(int leastWaste) {
    if (log.bytes() > 2 * (recent.bytes() + seenBytes) + leastWaste) {
      long grown = Math.max(0, log.bytes() - logBytesAtCommit);
      long freed = Math.max(0, recentBytesAtCommit - recent.bytes());
      shortenLog(3 * (grown + freed + seenBytes) + leastWaste, log::addRow);
    }
    log.writePage();
    recentBytesAtCommit = recent.bytes();
    logBytesAtCommit = log.bytes();
  }

  /** Frees memory by settling the oldest recent rows, from about so much of the log. */
  void settle(int logBytes, boolean spareEphemeral) {
    shortenLog(
        logBytes,
        (entry, value) -> {
          if (spareEphemeral && Row.isEphemeral(Layout.writer(entry))) {
            log.addRow(entry, value);
          } else {
            recent.remove(Layout.writer(entry), Layout.counter(value));
            settled.add(entry, value);
          }
        });
    log.writePage();
  }

  private void shortenLog(long bytes, BiConsumer<byte[], byte[]> keep) {
    log.dropOldest(
        bytes,
        (entry, value) -> {
          byte[] now = recent.read(Layout.writer(entry), Layout.counter(value), (at, _) -> at);
          if (Arrays.equals(entry, now)) {
            keep.accept(entry, value);
          }
        });
    byte[] seen = ledger.seen().encode().toArray();
    batch.put(Layout.seen(number), seen);
    seenBytes = seen.length;
  }

  /** Unlearns the removals, the recent rows, and up to {@code limit} settled ones. */
  void forget(int limit) {
    batch.delete(Layout.seen(number));
    seenBytes = 0;
    log.dropAll();
    var kept = new Dots();
    int room = limit;
    for (var live = ledger.live().cursor(); !settled.isEmpty() && live.advance(); ) {
      if (recent.has(live.writer(), live.counter())) {
        continue;
      }
      if (room-- > 0) {
        settled.remove(live.writer(), live.counter());
      } else {
        kept.add(live.writer(), live.counter());
      }
    }
    recent.clear();
    ledger = Ledger.of(kept);
  }
}
