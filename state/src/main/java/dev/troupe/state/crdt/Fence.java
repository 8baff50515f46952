package dev.troupe.state.crdt;

import dev.troupe.cluster.codec.Varints;
import dev.troupe.cluster.codec.Vocabulary;
import dev.troupe.process.Bytes;
import dev.troupe.state.State;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A tombstone that says: every row that this entity wrote within this scope, before this point, is
 * removed. An ordinary removal names only the rows that it has observed, so it would be undone by
 * an earlier add of the same entity that is still in a queue, or on a node beyond a cut. A fence
 * removes that add whenever it arrives, and leaves the rows of all other writers alone.
 *
 * <p>It is stored as a row, in its key's shard and under a key that no reader asks for, so it
 * survives restarts and travels by repair.
 *
 * @param before the point in the entity's history up to which rows are removed
 * @param lens the rows of earlier runs count as within the scope also if they look so through this
 * @param lineage that of the {@code set} that made it, which spares some rows of earlier runs
 */
public record Fence(
    int shard,
    String key,
    Bytes scope,
    long entity,
    Point before,
    Lens lens,
    @Nullable Lineage lineage) {
  /** What the keys of all fences start with. */
  public static final String KEYS = State.RESERVED_PREFIX + "fence/";

  private static final int HEX_DIGITS = 16;

  /** The place within which the fences with a lens lie, with one child for each vocabulary. */
  public static final Bytes WITH_LENSES = Places.root("lens");

  /** If the shard's number has this bit, a lens and a lineage come before the scope. */
  private static final int HAS_MORE = Integer.MIN_VALUE;

  /** One that has no lens and spares nothing. */
  public Fence(int shard, String key, Bytes scope, long entity, Point before) {
    this(shard, key, scope, entity, before, Lens.NONE, null);
  }

  /** A point in an entity's history. Writes under one token come from one node, in dot order. */
  public record Point(long token, long writer, int counter) implements Comparable<Point> {
    private static final Comparator<Point> ORDER =
        Comparator.comparingLong(Point::token)
            .thenComparingLong(Point::writer)
            .thenComparingInt(Point::counter);

    /** Where a stamped row lies. */
    public static Point of(Row row) {
      return new Point(Stamp.of(row).token(), row.writer(), row.counter());
    }

    @Override
    public int compareTo(Point other) {
      return ORDER.compare(this, other);
    }
  }

  /** The key under which the fences lie that an entity has put on {@code key}. */
  public static String keyFor(long entity, String key) {
    return KEYS + HexFormat.of().toHexDigits(entity) + key;
  }

  /** The key that the fences under {@code key} are put on. Any other key is its own subject. */
  public static String subjectOf(String key) {
    int start = KEYS.length() + HEX_DIGITS;
    return key.startsWith(KEYS) && key.length() >= start ? key.substring(start) : key;
  }

  /** Whether a row is one. */
  public static boolean is(Row row) {
    return row.key().startsWith(KEYS);
  }

  /** The fence that a row stands for. */
  public static Fence of(Row row) {
    int keyAt = KEYS.length() + HEX_DIGITS;
    ByteBuffer in = row.value().asBuffer();
    int shard = in.getInt();
    var before = new Point(in.getLong(), in.getLong(), in.getInt());
    Lens lens = Lens.NONE;
    Lineage lineage = null;
    if ((shard & HAS_MORE) != 0) {
      lens = new Lens(Vocabulary.decode(read(in, Varints.read(in))), Varints.read(in));
      lineage = Lineage.decode(read(in, Varints.read(in)));
    }
    return new Fence(
        shard & ~HAS_MORE,
        row.key().substring(keyAt),
        read(in, in.remaining()),
        HexFormat.fromHexDigitsToLong(row.key(), KEYS.length(), keyAt),
        before,
        lens,
        lineage);
  }

  private static Bytes read(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return Bytes.copyOf(bytes);
  }

  /**
   * This fence as a row. Fences are laid out like removal intents, so {@link RemovalIntent#around}
   * finds them.
   */
  public Row toRow(DotAllocator dotAllocator) {
    boolean hasMore = !lens.isNone() || lineage != null;
    var head = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES);
    head.putInt(shard | (hasMore ? HAS_MORE : 0));
    head.putLong(before.token).putLong(before.writer).putInt(before.counter);
    var value = new ByteSink().write(head.array());
    if (hasMore) {
      Bytes known = lens.known().encode();
      Bytes spares = lineage == null ? Bytes.EMPTY : lineage.encode();
      value.writeVarint(known.length()).write(known).writeVarint(lens.stemLength());
      value.writeVarint(spares.length()).write(spares);
    }
    long serial = dotAllocator.next(shard);
    Bytes place = among(lens.known(), RemovalIntent.place(scope, serial));
    return dotAllocator.row(keyFor(entity, key), place, serial, value.write(scope).toBytes());
  }

  /** A place of a removal intent, as it is among the fences whose lenses have a vocabulary. */
  public static Bytes among(Vocabulary known, Bytes place) {
    return known.isEmpty()
        ? place
        : new ByteSink()
            .write(Places.child(WITH_LENSES, known.encode().toArray()))
            .write(place)
            .toBytes();
  }

  /** The collection within which all rows lie that it covers through its lens. */
  public Bytes stem() {
    return Bytes.copyOf(scope.toArray(), 0, lens.stemLength());
  }

  /** Whether it removes a row of its key, unless it {@link #spares} that. */
  public boolean covers(Row row) {
    return row.isStamped()
        && Stamp.of(row).entity() == entity
        && Point.of(row).compareTo(before) < 0
        && (Places.isWithin(row.place(), scope)
            || (!lens.isNone()
                && isOfAnEarlierRun(row)
                && Places.isWithin(row.place(), stem())
                && Places.isWithin(Lens.leafSeenWith(lens.known(), row), scope)));
  }

  /** Whether it leaves a row that it covers to the readers, beside a later row of its entity. */
  public boolean spares(Row row) {
    return lineage != null && isOfAnEarlierRun(row) && lineage.spares(row);
  }

  /** Whether {@link #spares} depends on the row's value, which this does not need. */
  public boolean maySpare(Row row) {
    return lineage != null && isOfAnEarlierRun(row);
  }

  /** Whether it makes an earlier fence with the same scope and lens needless. */
  public boolean supersedes(Fence earlier) {
    return lineage == null
        || (earlier.lineage != null && lineage.sparesNoMoreThan(earlier.lineage));
  }

  /** Writes under one token come from one start of a node, and so from one version. */
  private boolean isOfAnEarlierRun(Row row) {
    return Stamp.of(row).token() < before.token;
  }
}
