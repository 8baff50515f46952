package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.CausalContext;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Outline;
import dev.troupe.state.crdt.OutlineDigest;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.Table;
import dev.troupe.state.memory.Cells;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The facts that one node holds, for the shards that it is home to and for any others.
 *
 * <p>Invariant: after each {@link #commit}, opening the table again gives the same causal contexts
 * and the same rows, but for dots that were {@linkplain #retire retired}. After any exception the
 * two may differ, so this object must be thrown away.
 */
public final class FactStore {
  /** So many recent rows are deleted in the time that one settled row takes. */
  private static final int RECENT_PER_SETTLED = 4;

  /** So many entities of one node may add an element again and again, and keep a row each. */
  private static final int MOST_DISPLACED = 1024;

  private final Cells cells;
  private final Batch batch;
  private final StoredShards shards;
  private final RowReader rows;
  private final Scratch scratch;
  private final Fences fences;
  private final Unchecked unchecked;
  private final Watched watched = new Watched();
  private StoreStamp stamp;

  /**
   * Rebuilds the causal contexts and the recent rows, which takes one pass over the settled dots
   * and one over the log.
   *
   * @param cells where recent rows go; whatever they held is dropped
   * @param random a number that no store has been opened with before
   */
  public FactStore(Table table, Cells cells, long random) {
    this.cells = cells;
    batch = new Batch(table);
    stamp = StoreStamp.decode(table.get(Layout.STAMP));
    shards =
        new StoredShards(table, batch, cells, watched, new SplittableRandom(random).nextLong());
    rows = new RowReader(table, shards);
    scratch = new Scratch(table, batch);
    fences = new Fences(rows, new DotAllocator(random, false));
    unchecked = new Unchecked(batch);
    fences.recover(unchecked, shards);
  }

  /** What it says of itself. */
  public StoreStamp stamp() {
    return stamp;
  }

  /** Changes the stamp, up to the next commit. */
  public void restamp(StoreStamp next) {
    if (!next.equals(stamp)) {
      stamp = next;
      batch.put(Layout.STAMP, next.encode());
    }
  }

  /**
   * Forgets these dots of a shard, up to the next commit, and takes no fact about them until the
   * next call. A store that is opened again may recall some of their removals from its log.
   */
  public void retire(int shard, Dots dots) {
    shards.retire(shard, dots);
  }

  /** This node's own notes. */
  public Scratch scratch() {
    return scratch;
  }

  /** What is committed. */
  public RowReader rows() {
    return rows;
  }

  /** A shard's causal context, which the caller must not change. */
  public CausalContext causalContext(int shard) {
    return shard(shard).causalContext();
  }

  /** The hash of each shard of which anything is held, in order. */
  public Map<Integer, Long> hashes() {
    var hashes = new TreeMap<Integer, Long>();
    shards.all().forEach(shard -> hashes.put(shard.number(), shard.causalContext().hash()));
    hashes.values().removeIf(hash -> hash == 0);
    return hashes;
  }

  /** How many rows there are. */
  public long rowCount() {
    return shards.all().stream().mapToLong(shard -> shard.causalContext().liveCount()).sum();
  }

  /**
   * What the key of a delta's first row holds instead of that row's type, if anything. Of presence
   * entries, each of which is a write of its own, it is the first such type.
   */
  public Optional<String> typeInsteadOf(Delta delta) {
    StoredShard shard = shard(delta.shard());
    for (Row row : delta.addsPresence() ? delta.rows() : delta.rows().subList(0, 1)) {
      String held = shard.typeInsteadOf(row.key(), row.place());
      if (!held.isEmpty()) {
        return Optional.of(held);
      }
    }
    return Optional.empty();
  }

  /** Takes in facts, up to the next commit. Returns the size of those rows that were news. */
  public int merge(Delta delta) {
    return merge(delta, new Dots());
  }

  /**
   * The same, and notes in {@code displaced} the earlier rows that its rows have displaced and
   * {@linkplain Row#standsFor stand for}.
   */
  public int merge(Delta delta, Dots displaced) {
    StoredShard shard = shard(delta.shard());
    fences.onChanged(delta.shard());
    if (delta.removed().length() > 0) {
      shard.remove(delta.removed());
    }
    int news = 0;
    for (Row row : delta.rows()) {
      var earlier = new ArrayList<Row>(0);
      if (shard.add(row, earlier)) {
        news += row.bytes();
        fences.onAdded(delta.shard(), row);
      }
      if (!earlier.isEmpty()) {
        // Those that were displaced before, and had to stay then.
        earlier.addAll(
            rows.stored(
                    delta.shard(), row.key(), row.position(), Bytes.EMPTY, MOST_DISPLACED, false)
                .rows());
        earlier.stream()
            .filter(row::standsFor)
            .forEach(it -> displaced.add(it.writer(), it.counter()));
      }
    }
    return news;
  }

  /**
   * As much of a supply as takes as long to merge as deleting {@code limit} settled rows. A few
   * bytes may stand for the removal of millions of rows, which must not go into one commit.
   */
  public Supply bounded(Supply supply, int limit) {
    Delta facts = supply.facts();
    StoredShard shard = shard(facts.shard());
    int rows = shard.settled.isEmpty() ? limit * RECENT_PER_SETTLED : limit;
    if (shard.causalContext().liveCount() < rows) {
      return supply;
    }
    Dots doomed = shard.causalContext().liveAmong(Dots.decode(facts.removed())).first(rows);
    return doomed.size() < rows
        ? supply
        : new Supply(new Delta(facts.shard(), facts.rows(), doomed.encode()), false, supply.hash());
  }

  /**
   * Syncs all that was merged, and tells what that changed under the watched keys. In the rare case
   * that a fence has met a row that it covers, the removal of that row is synced too.
   */
  public List<KeyChange> commit() {
    fences.takeSuperseded().forEach(this::merge);
    sync();
    List<Delta> removals = fences.enforce();
    if (!removals.isEmpty()) {
      removals.forEach(this::merge);
      sync();
    }
    return watched.takeChanges(rows);
  }

  /** The dots of up to {@code limit} of a shard's fences that may be collected. */
  public Dots fences(int shard, int limit) {
    return shards.find(shard) != null ? fences.in(shard, causalContext(shard), limit) : new Dots();
  }

  /** The fences of a shard that may yet have to remove a row which they have spared. */
  public Dots neededFences(int shard) {
    return fences.needed(shard);
  }

  /** Whether no fence of a shard has anything left to remove here. */
  public boolean hasEnforcedFences(int shard) {
    return fences.areEnforced(shard);
  }

  /** Whether these fences of a shard have found all that they cover through their lenses. */
  public boolean hasLookedThroughLenses(int shard, Dots some) {
    return fences.havePassed(shard, some);
  }

  /** Whether some fence has more rows to look at, which it does at each commit. */
  public boolean hasUnfinishedFences() {
    return fences.areUnfinished();
  }

  private void sync() {
    shards.prepareCommit();
    fences.noteIn(unchecked);
    batch.commit();
  }

  /**
   * If memory is crowded, moves a few of the oldest rows out of it, up to the next commit. Returns
   * whether it still is.
   */
  public boolean settle() {
    if (cells.isCrowded()) {
      shards.settleOldest();
    }
    return cells.isCrowded();
  }

  /** Starts or stops reporting the changes under a key. */
  public void watch(int shard, String key, boolean watching) {
    watched.set(shard, key, watching);
  }

  /**
   * What the replica with that outline lacks, up to a {@linkplain Delta#weight weight}. Removals
   * come only with the last of the rows: a removal must not arrive without the row that replaced
   * what it removes, or losing this node in between would lose both.
   */
  public Supply supply(int number, Outline other, int weight) {
    return supply(number, causalContext(number), other, weight);
  }

  /** The same for a replica that has outlined only some of its writers. */
  public Supply supply(int number, Outline other, OutlineDigest digest, int weight) {
    CausalContext causalContext = causalContext(number);
    Supply some = supply(number, causalContext.only(digest::isOutlined), other, weight);
    BitSet toOutline = digest.toOutlineFor(causalContext);
    if (toOutline.isEmpty()) {
      return some;
    }
    var rows = new Delta(number, some.facts().rows(), Bytes.EMPTY);
    return new Supply(rows, false, causalContext.hash(), Bytes.copyOf(toOutline.toByteArray()));
  }

  private Supply supply(int number, CausalContext compared, Outline other, int weight) {
    StoredShard shard = shard(number);
    CausalContext causalContext = shard.causalContext();
    var missing = new ArrayList<Row>();
    int bytes = 0;
    for (var dots = compared.rowsMissingFrom(other).cursor(); dots.advance(); ) {
      if (!missing.isEmpty() && Supply.isFull(missing.size(), bytes, weight)) {
        return new Supply(new Delta(number, missing, Bytes.EMPTY), false, causalContext.hash());
      }
      missing.add(shard.row(dots.writer(), dots.counter()));
      bytes += missing.getLast().bytes();
    }
    Bytes removed = compared.removalsMissingFrom(other).encode();
    return new Supply(new Delta(number, missing, removed), true, causalContext.hash());
  }

  /**
   * Removes some rows of the ephemeral writers that have ended, up to the next commit.
   *
   * @param ended is shown one row of each
   * @return how many were removed, at most {@code limit}
   */
  public int expire(int number, Predicate<Row> ended, int limit) {
    StoredShard shard = shard(number);
    CausalContext causalContext = shard.causalContext();
    long before = causalContext.liveCount();
    for (long writer : causalContext.writers()) {
      int room = (int) (limit - (before - causalContext.liveCount()));
      Dots live = Row.isEphemeral(writer) ? causalContext.live(writer, room) : new Dots();
      var first = live.cursor();
      if (first.advance() && ended.test(shard.row(writer, first.counter()))) {
        merge(new Delta(number, List.of(), live.encode()));
      }
    }
    return (int) (before - causalContext.liveCount());
  }

  /**
   * Unlearns each shard's removals, its recent rows and up to {@code limit} settled ones, and
   * commits. Unlike a removal this is no fact: what is left is as if the rest had never arrived.
   */
  public void forget(List<Integer> numbers, int limit) {
    numbers.forEach(number -> shards.forget(number, limit));
    fences.noteIn(unchecked);
    batch.commit();
  }

  private StoredShard shard(int number) {
    return shards.get(number);
  }
}
