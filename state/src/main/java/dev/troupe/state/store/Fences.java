package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Fence;
import dev.troupe.state.fact.Ledger;
import dev.troupe.state.fact.Mint;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Stamp;
import dev.troupe.state.fact.Trace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Works out which rows the {@linkplain Fence fences} in a store remove, whichever arrives first.
 *
 * <p>Invariant: a row that a stored fence covers is removed before the commit that brought either
 * of them returns, so no reader or subscriber sees it. The exception is a new fence over more than
 * {@value #ROWS_PER_STEP} rows, which removes that many more at each later commit.
 */
final class Fences {
  private static final int ROWS_PER_STEP = 4096;

  /** So many fences on a key are quicker to read than to search. */
  private static final int FEW = 8;

  private record Arrival(int shard, Row row) {}

  /** A fence, its row, and the position from which its scope has yet to be checked. */
  private record Sweep(Fence fence, Row row, Bytes from) {}

  private record ShardAndWriter(int shard, long writer) {}

  private final Rows rows;
  private final Mint mint;

  /** The dots of each shard's fences, and of those removed since it was last asked for them. */
  private final Map<Integer, Dots> stored = new HashMap<>();

  private final List<Arrival> arrivals = new ArrayList<>();
  private final Deque<Sweep> unfinished = new ArrayDeque<>();
  private final List<Delta> superseded = new ArrayList<>();

  /** {@code mint} numbers the traces of the removals. */
  Fences(Rows rows, Mint mint) {
    this.rows = rows;
    this.mint = mint;
  }

  /** A row is new to the store. */
  void onAdded(int shard, Row row) {
    if (Fence.is(row)) {
      add(stored, shard, row);
      arrivals.add(new Arrival(shard, row));
    } else if (row.isStamped()) {
      arrivals.add(new Arrival(shard, row));
    }
  }

  /**
   * Takes up the fences of a store that has just opened, and may have crashed before it was done.
   */
  void recover(Unchecked unchecked, Shards shards) {
    findStored();
    Unchecked.Note note = unchecked.read();
    live(note.arrivals(), shards).forEach(arrivals::add);
    live(note.sweeps(), shards)
        .forEach(fence -> unfinished.add(new Sweep(Fence.of(fence.row), fence.row, Bytes.EMPTY)));
  }

  /** There may be millions, so only their dots are kept. Those are quick to add only in order. */
  private void findStored() {
    var counters = new LinkedHashMap<ShardAndWriter, IntStream.Builder>();
    rows.scanKeys(
        Fence.KEYS,
        (entry, value) -> {
          Row row = Layout.decodeRow(entry, value);
          var source = new ShardAndWriter(Fence.of(row).shard(), row.writer());
          counters.computeIfAbsent(source, _ -> IntStream.builder()).add(row.counter());
          return true;
        });
    counters.forEach(
        (source, found) -> {
          Dots dots = stored.computeIfAbsent(source.shard, _ -> new Dots());
          found.build().sorted().forEach(counter -> dots.add(source.writer, counter));
        });
  }

  private static List<Arrival> live(Map<Integer, Dots> byShard, Shards shards) {
    var live = new ArrayList<Arrival>();
    byShard.forEach(
        (number, dots) -> {
          Shard shard = shards.get(number);
          for (var dot = shard.ledger().liveAmong(dots).cursor(); dot.advance(); ) {
            live.add(new Arrival(number, shard.row(dot.writer(), dot.counter())));
          }
        });
    return live;
  }

  /** Notes what has yet to be checked, in the commit that is about to be made. */
  void noteIn(Unchecked unchecked) {
    var note = new Unchecked.Note();
    arrivals.forEach(arrival -> add(note.arrivals(), arrival.shard, arrival.row));
    unfinished.forEach(sweep -> add(note.sweeps(), sweep.fence.shard(), sweep.row));
    unchecked.write(note);
  }

  private static void add(Map<Integer, Dots> byShard, int shard, Row row) {
    byShard.computeIfAbsent(shard, _ -> new Dots()).add(row.writer(), row.counter());
  }

  /** The dots of up to {@code limit} of a shard's fences. */
  Dots in(int shard, Ledger ledger, int limit) {
    Dots live = ledger.liveAmong(stored.getOrDefault(shard, new Dots()));
    stored.compute(shard, (_, _) -> live.isEmpty() ? null : live);
    return live.first(limit);
  }

  /** Whether all that has arrived in a shard has been checked. */
  boolean areEnforced(int shard) {
    return arrivals.stream().noneMatch(arrival -> arrival.shard == shard)
        && unfinished.stream().noneMatch(sweep -> sweep.fence.shard() == shard);
  }

  /** The removals that the latest arrivals call for. Nothing may be uncommitted. */
  List<Delta> enforce() {
    if (arrivals.isEmpty() && unfinished.isEmpty()) {
      return List.of();
    }
    var removals = new ArrayList<Delta>();
    if (!unfinished.isEmpty()) {
      sweep(unfinished.remove(), removals);
    }
    for (Arrival arrival : arrivals) {
      Row row = arrival.row;
      if (Fence.is(row)) {
        Fence fence = Fence.of(row);
        sweep(new Sweep(fence, row, Bytes.EMPTY), removals);
        noteSuperseded(row, fence);
      } else {
        check(arrival.shard, row.asWritten(), removals);
      }
    }
    arrivals.clear();
    return removals;
  }

  /** The removals of fences that a later one has made needless. These are not worth a sync. */
  List<Delta> takeSuperseded() {
    List<Delta> taken = List.copyOf(superseded);
    superseded.clear();
    return taken;
  }

  private void sweep(Sweep sweep, List<Delta> removals) {
    Fence fence = sweep.fence;
    Slice slice =
        rows.stored(fence.shard(), fence.key(), fence.scope(), sweep.from, ROWS_PER_STEP, false);
    var covered = new ArrayList<Row>(0);
    for (Row row : slice.rows()) {
      if (fence.covers(row)) {
        covered.add(row);
      }
    }
    if (!covered.isEmpty()) {
      removals.add(removal(fence, covered));
    }
    if (slice.hasMore()) {
      unfinished.add(new Sweep(fence, sweep.row, slice.next()));
    }
  }

  private void check(int shard, Row row, List<Delta> removals) {
    String key = Fence.keyFor(Stamp.of(row).entity(), row.key());
    Slice few = rows.stored(shard, key, Bytes.EMPTY, Bytes.EMPTY, FEW, true);
    List<Row> candidates =
        few.hasMore()
            ? Trace.around(row.place()).stream()
                .flatMap(at -> all(shard, key, at).stream())
                .toList()
            : few.rows();
    for (Row candidate : candidates) {
      Fence fence = Fence.of(candidate);
      if (fence.covers(row)) {
        removals.add(removal(fence, List.of(row)));
        return;
      }
    }
  }

  /** One fence for each scope is enough, however often an entity sets a register. */
  private void noteSuperseded(Row row, Fence fence) {
    List<Row> all = all(fence.shard(), row.key(), Trace.exactly(fence.scope()));
    if (all.size() > 1) {
      var older = new ArrayList<>(all);
      older.remove(Collections.max(all, Comparator.comparing(each -> Fence.of(each).before())));
      superseded.add(new Delta(fence.shard(), List.of(), Dots.of(older).encode()));
    }
  }

  private List<Row> all(int shard, String key, Bytes place) {
    return rows.stored(shard, key, place, Bytes.EMPTY, Integer.MAX_VALUE, true).rows();
  }

  /** Like every removal it leaves a trace, since the fence may be on this disk alone. */
  private Delta removal(Fence fence, List<Row> covered) {
    int shard = fence.shard();
    Dots dots = Dots.of(covered);
    Row trace = Trace.of(mint, shard, fence.key(), fence.scope(), dots, List.of());
    return new Delta(shard, List.of(trace), dots.encode());
  }
}
