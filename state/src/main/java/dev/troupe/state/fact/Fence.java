package dev.troupe.state.fact;

import dev.troupe.process.Bytes;
import dev.troupe.state.State;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;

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
 */
public record Fence(int shard, String key, Bytes scope, long entity, Point before) {
  /** What the keys of all fences start with. */
  public static final String KEYS = State.RESERVED_PREFIX + "fence/";

  private static final int HEX_DIGITS = 16;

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
    return key.startsWith(KEYS) ? key.substring(KEYS.length() + HEX_DIGITS) : key;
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
    byte[] scope = new byte[in.remaining()];
    in.get(scope);
    return new Fence(
        shard,
        row.key().substring(keyAt),
        Bytes.copyOf(scope),
        HexFormat.fromHexDigitsToLong(row.key(), KEYS.length(), keyAt),
        before);
  }

  /** This fence as a row. Fences are laid out like traces, so {@link Trace#around} finds them. */
  public Row toRow(Mint mint) {
    var value = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES + scope.length());
    value.putInt(shard).putLong(before.token).putLong(before.writer).putInt(before.counter);
    value.put(scope.asBuffer());
    long serial = mint.next(shard);
    return mint.row(
        keyFor(entity, key), Trace.place(scope, serial), serial, Bytes.copyOf(value.array()));
  }

  /** Whether it removes a row of its key. */
  public boolean covers(Row row) {
    return row.isStamped()
        && Stamp.of(row).entity() == entity
        && Point.of(row).compareTo(before) < 0
        && Places.isWithin(row.place(), scope);
  }
}
