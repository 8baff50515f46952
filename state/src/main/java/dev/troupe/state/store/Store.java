package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.disk.Table;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Ledger;
import dev.troupe.state.fact.Outline;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The facts that one node holds, for the shards that it is home to and for any others.
 *
 * <p>Invariant: after each {@link #commit}, the table has a row for exactly the dots that the
 * ledgers call live, and opening it again gives the same ledgers. After any exception the two may
 * differ, so this object must be thrown away.
 */
public final class Store {
  private record Account(int shard, long writer) {}

  private final Map<Integer, Ledger> ledgers = new TreeMap<>();
  private final Set<Account> withNewRemovals = new HashSet<>();
  private final Set<String> watched = new HashSet<>();
  private final Map<String, KeyChange> changes = new LinkedHashMap<>();
  private final Batch batch;
  private final Rows rows;

  /** Rebuilds the ledgers, which takes one pass over the live dots. */
  public Store(Table table) {
    batch = new Batch(table);
    rows = new Rows(table);
    var live = new TreeMap<Integer, Dots>();
    table.scan(
        Layout.ALL_DOTS,
        Places.after(Layout.ALL_DOTS),
        (entry, _) -> {
          Layout.addDot(live.computeIfAbsent(Layout.shard(entry), _ -> new Dots()), entry);
          return true;
        });
    live.forEach((shard, dots) -> ledgers.put(shard, Ledger.of(dots)));
    table.scan(
        Layout.ALL_SEEN,
        Places.after(Layout.ALL_SEEN),
        (entry, value) -> {
          Dots removed = Dots.decode(Bytes.copyOf(value));
          removed.removeAll(live.getOrDefault(Layout.shard(entry), new Dots()));
          ledger(Layout.shard(entry)).remove(removed, _ -> {});
          return true;
        });
  }

  /** What is committed. */
  public Rows rows() {
    return rows;
  }

  /** A shard's ledger, which the caller must not change. */
  public Ledger ledger(int shard) {
    return ledgers.computeIfAbsent(shard, _ -> new Ledger());
  }

  /** The hash of each shard of which anything is held, in order. */
  public Map<Integer, Long> hashes() {
    var hashes = new TreeMap<Integer, Long>();
    ledgers.forEach((shard, ledger) -> hashes.put(shard, ledger.hash()));
    hashes.values().removeIf(hash -> hash == 0);
    return hashes;
  }

  /** How many rows there are. */
  public long rowCount() {
    return ledgers.values().stream().mapToLong(Ledger::liveCount).sum();
  }

  /** What the row's key holds instead of the row's type, if anything. */
  public Optional<String> typeInsteadOf(Row row) {
    return batch.contents(row.key()).insteadOf(Places.type(row.place()));
  }

  /** Takes in facts, up to the next commit. Returns the size of those rows that were news. */
  public int merge(Delta delta) {
    return merge(delta, new Dots());
  }

  /**
   * The same, and notes in {@code replaced} the dots that gave way to their writer's later rows.
   */
  public int merge(Delta delta, Dots replaced) {
    if (delta.removed().length() > 0) {
      remove(delta.shard(), Dots.decode(delta.removed()));
    }
    Ledger ledger = ledger(delta.shard());
    int news = 0;
    for (Row row : delta.rows()) {
      if (ledger.see(row.writer(), row.counter())) {
        add(delta.shard(), row, replaced);
        news += row.bytes();
      }
    }
    return news;
  }

  /**
   * As much of a supply as deletes about {@code limit} rows here. A few bytes may stand for the
   * removal of millions of rows, which must not go into one commit.
   */
  public Supply bounded(Supply supply, int limit) {
    Delta facts = supply.facts();
    Dots doomed = ledger(facts.shard()).liveAmong(Dots.decode(facts.removed()), limit);
    return doomed.size() < limit
        ? supply
        : new Supply(new Delta(facts.shard(), facts.rows(), doomed.encode()), false, supply.hash());
  }

  /** Syncs all that was merged, and tells what that changed under the watched keys. */
  public List<KeyChange> commit() {
    for (Account account : withNewRemovals) {
      Dots seen = ledger(account.shard).seen(account.writer);
      batch.put(Layout.seen(account.shard, account.writer), seen.encode().toArray());
    }
    withNewRemovals.clear();
    batch.commit();
    var committed = List.copyOf(changes.values());
    changes.clear();
    return committed;
  }

  /** Starts or stops reporting the changes under a key. Returns whether that is a change. */
  public boolean watch(String key, boolean watching) {
    return watching ? watched.add(key) : watched.remove(key);
  }

  /**
   * What the replica with that outline lacks, up to a {@linkplain Delta#weight weight}. Removals
   * come only with the last of the rows: a removal must not arrive without the row that replaced
   * what it removes, or losing this node in between would lose both.
   */
  public Supply supply(int shard, Outline other, int weight) {
    Ledger ledger = ledger(shard);
    var missing = new ArrayList<Row>();
    int bytes = 0;
    for (var dots = ledger.rowsMissingFrom(other).cursor(); dots.advance(); ) {
      if (!missing.isEmpty() && Delta.weight(missing.size(), bytes) >= weight) {
        return new Supply(new Delta(shard, missing, Bytes.EMPTY), false, ledger.hash());
      }
      missing.add(row(shard, dots.writer(), dots.counter()));
      bytes += missing.getLast().bytes();
    }
    Bytes removed = ledger.removalsMissingFrom(other).encode();
    return new Supply(new Delta(shard, missing, removed), true, ledger.hash());
  }

  /**
   * Removes some rows of the ephemeral writers that have ended, up to the next commit.
   *
   * @param ended is shown one row of each
   * @return how many were removed, at most {@code limit}
   */
  public int expire(int shard, Predicate<Row> ended, int limit) {
    Ledger ledger = ledger(shard);
    long before = ledger.liveCount();
    for (long writer : ledger.writers()) {
      int room = (int) (limit - (before - ledger.liveCount()));
      Dots live = Row.isEphemeral(writer) ? ledger.live(writer, room) : new Dots();
      var first = live.cursor();
      if (first.advance() && ended.test(row(shard, writer, first.counter()))) {
        remove(shard, live);
      }
    }
    return (int) (before - ledger.liveCount());
  }

  /**
   * Unlearns a shard's removals and up to {@code limit} of its rows, and commits. Unlike a removal
   * this is no fact: what is left is as if the rest had never arrived.
   */
  public void forget(int shard, int limit) {
    Ledger ledger = ledger(shard);
    ledger.writers().forEach(writer -> batch.delete(Layout.seen(shard, writer)));
    Dots live = ledger.live();
    var forgotten = new Dots();
    var dots = live.cursor();
    for (int i = 0; i < limit && dots.advance(); i++) {
      deleteRow(shard, dots.writer(), dots.counter());
      forgotten.add(dots.writer(), dots.counter());
    }
    live.removeAll(forgotten);
    ledgers.put(shard, Ledger.of(live));
    batch.commit();
  }

  private Row row(int shard, long writer, int counter) {
    byte[] entry = batch.require(Layout.dot(shard, writer, counter));
    return Layout.decodeRow(entry, batch.require(entry));
  }

  private void add(int shard, Row row, Dots replaced) {
    byte[] entry = Layout.row(row.key(), row.position());
    String type = Places.type(row.place());
    Contents contents = batch.contents(row.key());
    byte[] existing = contents.has(type) ? batch.get(entry) : null;
    if (existing == null) {
      contents.count(type, 1);
    } else {
      int older = Math.min(row.counter(), Layout.counter(existing));
      ledger(shard).remove(row.writer(), older);
      replaced.add(row.writer(), older);
      withNewRemovals.add(new Account(shard, row.writer()));
      if (older == row.counter()) {
        return;
      }
      batch.delete(Layout.dot(shard, row.writer(), older));
      report(Layout.decodeRow(entry, older, Bytes.EMPTY), KeyChange::removed);
    }
    batch.put(entry, Layout.rowValue(row));
    batch.put(Layout.dot(shard, row.writer(), row.counter()), entry);
    report(row, KeyChange::added);
  }

  private void remove(int shard, Dots dots) {
    Dots wereLive =
        ledger(shard).remove(dots, writer -> withNewRemovals.add(new Account(shard, writer)));
    for (var live = wereLive.cursor(); live.advance(); ) {
      report(deleteRow(shard, live.writer(), live.counter()), KeyChange::removed);
    }
  }

  private Row deleteRow(int shard, long writer, int counter) {
    byte[] dot = Layout.dot(shard, writer, counter);
    byte[] entry = batch.require(dot);
    Row row = Layout.decodeRow(entry, counter, Bytes.EMPTY);
    batch.delete(dot);
    batch.delete(entry);
    batch.contents(row.key()).count(Places.type(row.place()), -1);
    return row;
  }

  private void report(Row row, Function<KeyChange, List<Row>> list) {
    if (watched.contains(row.key())) {
      KeyChange change =
          changes.computeIfAbsent(
              row.key(), key -> new KeyChange(key, new ArrayList<>(), new ArrayList<>()));
      list.apply(change).add(row);
    }
  }
}
