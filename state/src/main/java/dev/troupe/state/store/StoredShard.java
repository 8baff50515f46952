package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.CausalContext;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.memory.RowTree;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's facts. A row is <em>recent</em>, which is in memory and in the log; or it is
 * <em>settled</em>, which is in the table under its own entry and costs about four times as much.
 *
 * <p>Invariant: each live dot has one row, either recent or settled, and no two rows have the same
 * entry. A removal is in the log until the table's note of the dots seen covers it.
 */
final class StoredShard {
  private final int number;
  private final Batch batch;
  private final Watched watched;
  private final Log log;
  final RowTree recent;
  final Settled settled;
  final CountedStretches counted = new CountedStretches();
  private CausalContext causalContext;
  private Dots retired = new Dots();
  private int seenBytes;
  private @Nullable Overflow overflow;

  /** The table's note of the dots seen covers the removals in all pages before this one. */
  private long seenCoversUpTo;

  /** The shard's records in all pages before this one are void. */
  private long forgottenUpTo;

  /** A shard with these settled rows, and nothing else so far. */
  StoredShard(int number, Dots settledDots, RowTree recent, Log log, Batch batch, Watched watched) {
    this.number = number;
    this.recent = recent;
    this.log = log;
    this.batch = batch;
    this.watched = watched;
    settled = new Settled(number, batch, settledDots.size());
    causalContext = CausalContext.of(settledDots);
  }

  int number() {
    return number;
  }

  CausalContext causalContext() {
    return causalContext;
  }

  void replayRemoval(Bytes dots) {
    Dots news = causalContext.notRemovedAmong(Dots.decode(dots));
    for (var live = causalContext.remove(news).cursor(); live.advance(); ) {
      recent.remove(live.writer(), live.counter());
    }
  }

  void replayForgetting(long page, Dots settledDots) {
    forgottenUpTo = page;
    overflow = null;
    recent.clear();
    causalContext = CausalContext.of(settledDots);
  }

  /** A row that was displaced is in the log again, unless it was settled on that occasion. */
  void replayRow(byte[] entry, byte[] value, boolean hasRoom) {
    long writer = Layout.writer(entry);
    int counter = Layout.counter(value);
    boolean isNew = causalContext.see(writer, counter);
    if (isNew || recent.remove(writer, counter) != null || hasOverflowed(writer, counter)) {
      byte[] displaced = recent.get(entry);
      if (displaced != null) {
        recent.remove(writer, Layout.counter(displaced));
      }
      if (hasRoom) {
        recent.add(entry, value);
      } else {
        overflow = overflow != null ? overflow : new Overflow();
        overflow.add(writer, counter, !isNew);
      }
    }
  }

  private boolean hasOverflowed(long writer, int counter) {
    return overflow != null && overflow.has(writer, counter);
  }

  /** After the replay: moves a record's row to the table, if memory had no room for it. */
  void settleIfOverflowed(long page, byte[] entry, byte[] value) {
    long writer = Layout.writer(entry);
    int counter = Layout.counter(value);
    if (overflow != null
        && page >= forgottenUpTo
        && overflow.takes(writer, counter)
        && !causalContext.liveAmong(Dots.of(writer, counter)).isEmpty()) {
      settled.add(entry, value);
    }
  }

  void endReplay() {
    overflow = null;
  }

  /** Recovers the older removals, after the log: what was seen and has no row is removed. */
  void replaySeen(byte[] seen) {
    causalContext.remove(causalContext.unseenAmong(Dots.decode(Bytes.copyOf(seen))));
    seenBytes = seen.length;
    causalContext.pack();
  }

  /** The row of a live dot. */
  Row row(long writer, int counter) {
    Row row = recent.read(writer, counter, Layout::decodeRow);
    return row != null ? row : settled.row(writer, counter);
  }

  /** What a key holds instead of the type that a place belongs to; or else the empty string. */
  String typeInsteadOf(String key, Bytes place) {
    byte[] start = Layout.row(key, Bytes.EMPTY);
    byte[] any = recent.any(start);
    if (any == null ? settled.isEmpty() : Layout.hasType(any, start, place)) {
      return "";
    }
    String type = Places.type(place);
    if (firstRecent(key, Places.root(type)) != null) {
      return "";
    }
    byte[] first = firstRecent(key, Bytes.EMPTY);
    String held = first == null ? "" : Layout.typeOf(first);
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
  boolean add(Row row, List<Row> displaced) {
    if (retired.contains(row.writer(), row.counter())
        || !causalContext.see(row.writer(), row.counter())) {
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
      displaced.add(other);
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
    counted.onChanged(entry);
    if (recent.hasRoom(entry, value)) {
      recent.add(entry, value);
      log.addRow(number, entry, value);
    } else {
      settled.add(entry, value);
    }
  }

  /** Takes in the removal of some encoded dots. */
  void remove(Bytes dots) {
    Dots news = causalContext.notRemovedAmong(Dots.decode(dots));
    if (!retired.isEmpty()) {
      news.removeAll(retired);
    }
    if (!news.isEmpty()) {
      log.addRemoval(number, news.encode());
      for (var live = causalContext.remove(news).cursor(); live.advance(); ) {
        delete(live.writer(), live.counter());
      }
    }
  }

  /**
   * See {@link FactStore#retire}. Returns by how many bytes the note of the dots seen has grown.
   */
  int retire(Dots dots) {
    // Only a copy that was salvaged can have brought a row of them.
    retired = dots.without(causalContext.liveAmong(dots));
    return causalContext.forget(retired) ? saveSeenUnlessNewerThan(Long.MAX_VALUE) : 0;
  }

  private void delete(long writer, int counter) {
    byte[] inMemory = recent.remove(writer, counter);
    byte[] entry = inMemory != null ? inMemory : settled.remove(writer, counter);
    watched.onRemoved(number, entry, counter);
    counted.onChanged(entry);
  }

  /** Whether a row's record in a page of the log is the one that keeps a recent row durable. */
  boolean isCurrent(long page, byte[] entry, byte[] value) {
    return page >= forgottenUpTo
        && Arrays.equals(
            entry, recent.read(Layout.writer(entry), Layout.counter(value), (at, _) -> at));
  }

  /** Moves a recent row to the table. */
  void settle(byte[] entry, byte[] value) {
    recent.remove(Layout.writer(entry), Layout.counter(value));
    settled.add(entry, value);
  }

  /**
   * Has the note of the dots seen cover the removals in a page, so that the page can go. Returns by
   * how many bytes the note has grown.
   */
  int saveSeenUnlessNewerThan(long page) {
    if (seenCoversUpTo > page) {
      return 0;
    }
    seenCoversUpTo = log.openPage();
    return saveSeen(causalContext.seen());
  }

  private int saveSeen(Bytes seen) {
    if (seen.length() > 0) {
      batch.put(Layout.seen(number), seen.toArray());
    } else if (seenBytes > 0) {
      batch.delete(Layout.seen(number));
    }
    int growth = seen.length() - seenBytes;
    seenBytes = seen.length();
    return growth;
  }

  /**
   * Unlearns the removals, the recent rows, and up to {@code limit} settled ones. Returns by how
   * many bytes the note of the dots seen has grown.
   */
  int forget(int limit) {
    forgottenUpTo = log.addForgotten(number);
    var kept = new Dots();
    int room = limit;
    for (var live = causalContext.live().cursor(); !settled.isEmpty() && live.advance(); ) {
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
    counted.clear();
    causalContext = CausalContext.of(kept);
    retired = new Dots();
    return saveSeen(Bytes.EMPTY);
  }
}
