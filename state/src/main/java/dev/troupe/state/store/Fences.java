package dev.troupe.state.store;

import dev.troupe.cluster.codec.Vocabulary;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.CausalContext;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.crdt.Lens;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out which rows the {@linkplain Fence fences} in a store remove, whichever arrives first.
 *
 * <p>Invariant: a row that a stored fence covers is removed before the commit that brought either
 * of them returns, so no reader or subscriber sees it. The exception is a new fence over more than
 * {@value #ROWS_PER_STEP} rows, which removes that many more at each later commit; and one that
 * covers a row only through its lens, in a collection that takes {@link Passes} several commits.
 */
final class Fences {
  private static final int ROWS_PER_STEP = 4096;

  /** So many fences on a key are quicker to read than to search. */
  private static final int FEW = 8;

  private record Arrival(int shard, Row row) {}

  /** A fence, its row, and the position from which its scope has yet to be checked. */
  private record Sweep(Fence fence, Row row, Bytes from) {}

  private record ShardAndWriter(int shard, long writer) {}

  private final RowReader rows;
  private final DotAllocator dotAllocator;
  private final Passes passes;
  private final Spared spared;

  /** The dots of each shard's fences, and of those removed since it was last asked for them. */
  private final Map<Integer, Dots> stored = new HashMap<>();

  private final List<Arrival> arrivals = new ArrayList<>();
  private final Deque<Sweep> unfinished = new ArrayDeque<>();
  private final List<Delta> superseded = new ArrayList<>();

  /** {@code dotAllocator} numbers the removal intents of the removals. */
  Fences(RowReader rows, DotAllocator dotAllocator) {
    this.rows = rows;
    this.dotAllocator = dotAllocator;
    passes = new Passes(rows);
    spared = new Spared(rows);
  }

  /** Facts have been merged into a shard. */
  void onChanged(int shard) {
    spared.onChanged(shard);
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
  void recover(Unchecked unchecked, StoredShards shards) {
    findStored();
    Unchecked.Note note = unchecked.read();
    live(note.arrivals(), shards).forEach(arrivals::add);
    for (Arrival noted : live(note.sweeps(), shards)) {
      Fence fence = Fence.of(noted.row);
      unfinished.add(new Sweep(fence, noted.row, Bytes.EMPTY));
      if (!fence.lens().isNone()) {
        passes.onFence(fence, noted.row);
      }
    }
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

  private static List<Arrival> live(Map<Integer, Dots> byShard, StoredShards shards) {
    var live = new ArrayList<Arrival>();
    byShard.forEach(
        (number, dots) -> {
          StoredShard shard = shards.get(number);
          for (var dot = shard.causalContext().liveAmong(dots).cursor(); dot.advance(); ) {
            live.add(new Arrival(number, shard.row(dot.writer(), dot.counter())));
          }
        });
    return live;
  }

  /** Notes what has yet to be checked, in the commit that is about to be made. */
  void noteIn(Unchecked unchecked) {
    var note = new Unchecked.Note();
    arrivals.forEach(arrival -> add(note.arrivals(), arrival.shard, arrival.row));
    spared.forEach((shard, row) -> add(note.arrivals(), shard, row));
    unfinished.forEach(sweep -> add(note.sweeps(), sweep.fence.shard(), sweep.row));
    passes.noteIn(note.sweeps());
    unchecked.write(note);
  }

  private static void add(Map<Integer, Dots> byShard, int shard, Row row) {
    byShard.computeIfAbsent(shard, _ -> new Dots()).add(row.writer(), row.counter());
  }

  /** The dots of up to {@code limit} of a shard's fences, but none that is {@link #needed}. */
  Dots in(int shard, CausalContext causalContext, int limit) {
    Dots live = causalContext.liveAmong(stored.getOrDefault(shard, new Dots()));
    stored.compute(shard, (_, _) -> live.isEmpty() ? null : live);
    Dots needed = needed(shard);
    return (needed.isEmpty() ? live : live.without(needed)).first(limit);
  }

  /** See {@link Spared#neededFences}. */
  Dots needed(int shard) {
    return spared.neededFences(shard);
  }

  /** Whether all that has arrived in a shard has been checked. */
  boolean areEnforced(int shard) {
    return arrivals.stream().noneMatch(arrival -> arrival.shard == shard)
        && unfinished.stream().noneMatch(sweep -> sweep.fence.shard() == shard);
  }

  /** Whether some fences of a shard have found all that they cover through their lenses. */
  boolean havePassed(int shard, Dots fences) {
    return !passes.servesAny(shard, fences);
  }

  /** Whether a later commit has more rows to look at. */
  boolean areUnfinished() {
    return !unfinished.isEmpty() || !passes.isEmpty();
  }

  /** The removals that the latest arrivals call for. Nothing may be uncommitted. */
  List<Delta> enforce() {
    spared.takeDoubtful((shard, row) -> arrivals.add(new Arrival(shard, row)));
    if (arrivals.isEmpty() && !areUnfinished()) {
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
        if (!fence.lens().isNone()) {
          passes.onFence(fence, row);
        }
      } else {
        passes.onRow(row);
        check(arrival.shard, row.asWritten(), removals);
      }
    }
    arrivals.clear();
    passes.step(
        (fence, row) -> {
          if (removesOutright(fence, row, removals)) {
            removals.add(removal(fence, row));
          }
        });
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
      if (removesOutright(fence, row, removals)) {
        covered.add(row);
      }
    }
    if (!covered.isEmpty()) {
      removals.add(removal(fence, fence.scope(), covered));
    }
    if (slice.hasMore()) {
      unfinished.add(new Sweep(fence, sweep.row, slice.next()));
    }
  }

  private void check(int shard, Row row, List<Delta> removals) {
    String key = Fence.keyFor(Stamp.of(row).entity(), row.key());
    Slice few = rows.stored(shard, key, Bytes.EMPTY, Bytes.EMPTY, FEW, true);
    for (Row candidate : few.hasMore() ? around(shard, key, row) : few.rows()) {
      Fence fence = Fence.of(candidate);
      if (fence.covers(row) && !(fence.spares(row) && spared.keeps(candidate, fence, row))) {
        removals.add(removal(fence, row));
        return;
      }
    }
  }

  /** Those of the fences under a key whose scopes may hold a row, as it is or as they see it. */
  private List<Row> around(int shard, String key, Row row) {
    var places = new LinkedHashSet<>(RemovalIntent.around(row.place()));
    for (Vocabulary known : vocabularies(shard, key)) {
      Stream.of(Omissions.leafOf(row.place()), Lens.leafSeenWith(known, row))
          .flatMap(leaf -> RemovalIntent.around(leaf).stream())
          .forEach(place -> places.add(Fence.among(known, place)));
    }
    return places.stream().flatMap(at -> all(shard, key, at).stream()).toList();
  }

  /** Those of the lenses of the fences under a key, with one look for each. */
  private List<Vocabulary> vocabularies(int shard, String key) {
    var found = new ArrayList<Vocabulary>(1);
    for (Bytes from = Bytes.EMPTY; ; ) {
      List<Row> next = rows.stored(shard, key, Fence.WITH_LENSES, from, 1, true).rows();
      if (next.isEmpty()) {
        return found;
      }
      found.add(Fence.of(next.getFirst()).lens().known());
      from = Places.after(Fence.among(found.getLast(), Bytes.EMPTY));
    }
  }

  /** The row need not have its value. One that the fence may spare is checked as if it were new. */
  private boolean removesOutright(Fence fence, Row row, List<Delta> removals) {
    if (!fence.covers(row)) {
      return false;
    } else if (!fence.maySpare(row)) {
      return true;
    }
    check(fence.shard(), rows.withValue(fence.shard(), row).asWritten(), removals);
    return false;
  }

  /** One fence for each scope and version is enough, however often an entity sets a register. */
  private void noteSuperseded(Row row, Fence fence) {
    Bytes place = Fence.among(fence.lens().known(), RemovalIntent.exactly(fence.scope()));
    var latestFirst = new ArrayList<>(all(fence.shard(), row.key(), place));
    if (latestFirst.size() > 1) {
      latestFirst.sort(Comparator.comparing((Row each) -> Fence.of(each).before()).reversed());
      var standing = new ArrayList<Fence>(1);
      var needless = new ArrayList<Row>();
      for (Row each : latestFirst) {
        Fence earlier = Fence.of(each);
        if (standing.stream().anyMatch(later -> later.supersedes(earlier))) {
          needless.add(each);
        } else {
          standing.add(earlier);
        }
      }
      superseded.add(new Delta(fence.shard(), List.of(), Dots.of(needless).encode()));
    }
  }

  private List<Row> all(int shard, String key, Bytes place) {
    return rows.stored(shard, key, place, Bytes.EMPTY, Integer.MAX_VALUE, true).rows();
  }

  /** A row that was covered through the lens lies outside the fence's scope. */
  private Delta removal(Fence fence, Row covered) {
    boolean isWithin = Places.isWithin(covered.place(), fence.scope());
    Bytes scope = isWithin ? fence.scope() : Omissions.leafOf(covered.place());
    return removal(fence, scope, List.of(covered));
  }

  /** Like every removal it leaves a removal intent, since the fence may be on this disk alone. */
  private Delta removal(Fence fence, Bytes scope, List<Row> covered) {
    int shard = fence.shard();
    Dots dots = Dots.of(covered);
    Row intent = RemovalIntent.of(dotAllocator, shard, fence.key(), scope, dots, List.of());
    return new Delta(shard, List.of(intent), dots.encode());
  }
}
