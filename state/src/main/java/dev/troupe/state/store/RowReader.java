package dev.troupe.state.store;

import static dev.troupe.state.State.RESERVED_PREFIX;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Baseline;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import dev.troupe.state.disk.Table;
import dev.troupe.state.memory.RowTree;
import dev.troupe.state.store.CountedStretches.Stretch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads rows and keys, recent and settled alike. Nothing may be uncommitted. */
public final class RowReader {
  /** A slice ends early once its values average more than this. */
  private static final int BYTES_PER_ROW = 128;

  /** About as many removals as four nodes can have in flight. */
  private static final int MAX_INTENTS = 8192;

  private static final int BYTES_PER_TAKING = 1 << 20;

  private final Table table;
  private final StoredShards shards;

  RowReader(Table table, StoredShards shards) {
    this.table = table;
    this.shards = shards;
  }

  /** Takes rows in order, until it is full. */
  private static final class Gatherer implements BiPredicate<byte[], byte[]> {
    final List<Row> rows = new ArrayList<>();
    final int limit;
    final boolean withValues;
    long room;
    boolean hasShares;
    Bytes next = Bytes.EMPTY;

    Gatherer(int limit, boolean withValues) {
      this.limit = limit;
      this.withValues = withValues;
      room = (long) limit * BYTES_PER_ROW;
    }

    @Override
    public boolean test(byte[] entry, byte[] value) {
      Row row = Layout.decodeRow(entry, value);
      if (rows.size() == limit || room <= 0) {
        next = between(rows.getLast().position(), row);
        return false;
      }
      boolean isShare = Share.isRowOfAny(row);
      hasShares |= isShare;
      rows.add(withValues || isShare ? row : row.withoutValue());
      room -= rows.getLast().bytes();
      return true;
    }

    /**
     * Where the next slice begins: ahead of every value around {@code row} of which this slice has
     * nothing. By then other rows may have replaced it, anywhere within those values.
     */
    private static Bytes between(Bytes last, Row row) {
      if (row.place().compareTo(last) <= 0) {
        return row.position();
      }
      byte[] place = row.place().toArray();
      return Bytes.copyOf(place, 0, Arrays.mismatch(place, last.toArray()) + 1);
    }

    boolean isFull() {
      return next.length() > 0;
    }
  }

  /**
   * Up to {@code limit} rows within {@code scope}, and at least one if there is any.
   *
   * @param from the position to start at, or empty for the first
   * @param forReader whether the rows have their values, with the baselines of counters taken off.
   *     Otherwise only the rows of counters have values, and those are as they were written
   */
  public Slice within(
      int shard, String key, Bytes scope, Bytes from, int limit, boolean forReader) {
    StoredShard held = shards.find(shard);
    if (held == null) {
      return Slice.EMPTY;
    }
    var found = new Gatherer(limit, forReader);
    gather(held, key, scope, from, found);
    if (forReader && found.hasShares && !first(held, Baseline.keyFor(key), scope, 1).isEmpty()) {
      found.rows.replaceAll(row -> Share.isRowOfAny(row) ? lessBaseline(held, row) : row);
    }
    boolean mayClash = found.rows.isEmpty() && scope.length() > 0;
    return new Slice(found.rows, found.next, mayClash ? held.typeInsteadOf(key, scope) : "");
  }

  /**
   * Counts the places from a position on, and gives no rows. It passes over all that it has counted
   * before and that has not changed since, and reads up to {@code limit} rows.
   */
  public Slice count(int shard, String key, Bytes scope, Bytes from, int limit) {
    if (!(shards.find(shard) instanceof StoredShard held) || from.length() == 0) {
      return within(shard, key, scope, from, limit, false).counted(scope).withRows(List.of());
    }
    PlaceCount known = PlaceCount.NONE;
    Bytes at = from;
    while (held.counted.at(key, scope, at) instanceof Stretch stretch) {
      known = known.plus(stretch.count());
      at = stretch.next();
    }
    Slice read = countUnknown(held, key, scope, at, limit);
    return new Slice(List.of(), read.next(), "", known.plus(read.count()));
  }

  /** A stretch that is noted has room to grow, and one that has shrunk joins the next. */
  private Slice countUnknown(StoredShard held, String key, Bytes scope, Bytes from, int limit) {
    Stretch following = held.counted.after(key, scope, from);
    var found = new Gatherer(limit, false);
    byte[] to = following != null ? following.start() : Places.after(Layout.row(key, scope));
    gather(held, key, Layout.row(key, from), to, found);
    Bytes next = found.isFull() || following == null ? found.next : following.from();
    Slice read =
        found.isFull()
            ? new Slice(found.rows, next, "").counted(scope)
            : new Slice(found.rows, next, "", PlaceCount.of(found.rows, scope));
    if (found.isFull() && found.rows.size() > 1) {
      Slice half = new Slice(found.rows.subList(0, found.rows.size() / 2), next, "").counted(scope);
      held.counted.add(new Stretch(key, scope, from, half.next(), half.count()));
      if (!half.next().equals(read.next())) {
        PlaceCount rest = read.count().minus(half.count());
        held.counted.add(new Stretch(key, scope, half.next(), read.next(), rest));
      }
    } else if (following != null && found.rows.size() < limit / 8) {
      held.counted.add(
          new Stretch(key, scope, from, following.next(), read.count().plus(following.count())));
      return new Slice(List.of(), following.next(), "", read.count().plus(following.count()));
    } else if (read.hasMore()) {
      held.counted.add(new Stretch(key, scope, from, read.next(), read.count()));
    }
    return read;
  }

  /**
   * Like {@link #within}, but with the rows as they are stored, and no check of the key's type.
   * Before a commit it may lack a new row, or have one that has just been removed.
   */
  Slice stored(int shard, String key, Bytes scope, Bytes from, int limit, boolean withValues) {
    StoredShard held = shards.find(shard);
    var found = new Gatherer(limit, withValues);
    if (held != null) {
      gather(held, key, scope, from, found);
    }
    return new Slice(found.rows, found.next, "");
  }

  /** Whether a dot or its removal has arrived. */
  boolean hasSeen(int shard, long writer, int counter) {
    var dot = new Dots();
    dot.add(writer, counter);
    return shards.get(shard).causalContext().unseenAmong(dot).isEmpty();
  }

  /** Whether each of some dots has a row here. */
  boolean areLive(int shard, Dots dots) {
    return shards.get(shard).causalContext().liveAmong(dots).size() == dots.size();
  }

  /** A live row as it is stored. */
  Row withValue(int shard, Row row) {
    return shards.get(shard).row(row.writer(), row.counter());
  }

  /**
   * Takes up to {@code limit} out of some live dots, and returns those of their rows that lie
   * within a scope, without their values.
   */
  public List<Row> take(int shard, Dots live, String key, Bytes scope, int limit) {
    StoredShard held = shards.find(shard);
    var within = new ArrayList<Row>();
    var taken = new Dots();
    long room = BYTES_PER_TAKING;
    for (var dot = live.first(limit).cursor(); held != null && room > 0 && dot.advance(); ) {
      Row row = held.row(dot.writer(), dot.counter());
      taken.add(dot.writer(), dot.counter());
      room -= row.bytes();
      if (row.key().equals(key) && Places.isWithin(row.place(), scope)) {
        within.add(row.withoutValue());
      }
    }
    live.removeAll(taken);
    return within;
  }

  /** The rows of a counter's share, as a reader gets them. */
  public List<Row> of(int shard, Share share) {
    return within(shard, share.key(), share.place(), Bytes.EMPTY, Integer.MAX_VALUE, true)
        .rows()
        .stream()
        .filter(row -> row.writer() == share.writer())
        .toList();
  }

  /** All baselines of a counter's share. */
  public List<Row> baselines(int shard, Share share) {
    StoredShard held = shards.find(shard);
    return held == null ? List.of() : baselines(held, share, Integer.MAX_VALUE);
  }

  private Row lessBaseline(StoredShard held, Row row) {
    List<Row> highest = baselines(held, Share.of(row), 1);
    return highest.isEmpty() ? row : Baseline.subtract(highest.getFirst(), row);
  }

  private List<Row> baselines(StoredShard held, Share share, int limit) {
    return first(held, Baseline.keyFor(share.key()), Baseline.scope(share), limit);
  }

  private List<Row> first(StoredShard held, String key, Bytes scope, int limit) {
    var found = new Gatherer(limit, true);
    gather(held, key, scope, Bytes.EMPTY, found);
    return found.rows;
  }

  /**
   * The removal intents of all removals that may have touched a scope, unless they are too many to
   * send.
   */
  public Optional<List<Row>> intentsAround(int shard, String key, Bytes scope) {
    StoredShard held = shards.find(shard);
    var found = new Gatherer(MAX_INTENTS, true);
    if (held != null) {
      String intentKey = RemovalIntent.keyFor(key);
      RemovalIntent.around(scope)
          .forEach(place -> gather(held, intentKey, place, Bytes.EMPTY, found));
    }
    return found.isFull() ? Optional.empty() : Optional.of(List.copyOf(found.rows));
  }

  /** Up to {@code limit} removal intents of the wanted keys. */
  public List<Row> intents(Predicate<String> wanted, int limit) {
    var found = new Gatherer(limit, true);
    BiPredicate<byte[], byte[]> visitor =
        (entry, value) ->
            !wanted.test(RemovalIntent.subject(Layout.keyOf(entry))) || found.test(entry, value);
    scanKeys(RemovalIntent.KEYS, visitor);
    return List.copyOf(found.rows);
  }

  /** Whether any key with a prefix has a row. */
  public boolean hasAny(String prefix) {
    var found = new Gatherer(1, false);
    scanKeys(prefix, found);
    return !found.rows.isEmpty();
  }

  /**
   * Visits the entries and values of the rows of all keys with a prefix, in no special order.
   * Reserved keys count only if the prefix is reserved too.
   */
  void scanKeys(String prefix, BiPredicate<byte[], byte[]> visitor) {
    byte[] from = Layout.rowsOfKeys(prefix);
    table.scan(from, Places.after(from), visitor);
    for (StoredShard shard : shards.all()) {
      Predicate<byte[]> ofKey =
          entry -> {
            byte[] start = Layout.startOfKey(entry);
            return shard.recent.scan(start, Places.after(start), visitor);
          };
      shard.recent.scanKeys(prefix.startsWith(RESERVED_PREFIX), from, Places.after(from), ofKey);
    }
  }

  private void gather(StoredShard held, String key, Bytes scope, Bytes from, Gatherer found) {
    byte[] prefix = Layout.row(key, scope);
    byte[] start = from.length() == 0 ? prefix : Layout.row(key, from);
    gather(held, key, start, Places.after(prefix), found);
  }

  private void gather(StoredShard held, String key, byte[] start, byte[] end, Gatherer found) {
    if (held.settled.isEmpty() || table.get(Layout.key(key)) == null) {
      held.recent.scan(start, end, found);
    } else {
      scanBoth(held.recent, start, end, found);
    }
  }

  /** Before each settled row come the recent ones that lie between it and the last. */
  private void scanBoth(RowTree recent, byte[] from, byte[] to, Gatherer found) {
    var nextRecent =
        new Object() {
          byte @Nullable [] entry = recent.first(from, to);
        };
    table.scan(
        from,
        to,
        (entry, value) -> {
          byte[] pending = nextRecent.entry;
          if (pending != null && Arrays.compareUnsigned(pending, entry) < 0) {
            recent.scan(pending, entry, found);
            nextRecent.entry = recent.first(entry, to);
          }
          return !found.isFull() && found.test(entry, value);
        });
    if (!found.isFull() && nextRecent.entry != null) {
      recent.scan(nextRecent.entry, to, found);
    }
  }

  /**
   * Up to {@code limit} of the wanted keys that start with {@code prefix} and follow {@code after}.
   * Reserved ones are left out.
   *
   * @param wanted must be the same for all keys of a shard
   */
  public List<String> keys(String prefix, String after, int limit, Predicate<String> wanted) {
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    byte[] start = later(Layout.key(prefix), Layout.key(after + '\0'));
    table.scan(
        start,
        Places.after(Layout.key(prefix)),
        (entry, _) -> {
          String key = Layout.decodeKey(entry);
          if (!key.startsWith(RESERVED_PREFIX) && wanted.test(key)) {
            keys.add(entry);
          }
          return keys.size() < limit;
        });
    byte[] from = later(Layout.rowsOfKeys(prefix), Layout.rowsAfter(after));
    byte[] to = Places.after(Layout.rowsOfKeys(prefix));
    shards.all().forEach(shard -> addKeys(shard.recent, from, to, wanted, keys, limit));
    return keys.stream().map(Layout::decodeKey).toList();
  }

  /** Keeps the first {@code limit} of all keys so far. Those in memory have no order to go by. */
  private static void addKeys(
      RowTree recent,
      byte[] from,
      byte[] to,
      Predicate<String> wanted,
      NavigableSet<byte[]> keys,
      int limit) {
    byte[] end = keys.size() < limit ? to : Layout.rowsOfKeys(Layout.decodeKey(keys.last()));
    recent.scanKeys(
        false,
        from,
        end,
        row -> {
          String key = Layout.keyOf(row);
          boolean isWanted = wanted.test(key);
          if (isWanted && keys.add(Layout.key(key)) && keys.size() > limit) {
            keys.removeLast();
          }
          return isWanted;
        });
  }

  private static byte[] later(byte[] one, byte[] other) {
    return Arrays.compareUnsigned(one, other) > 0 ? one : other;
  }
}
