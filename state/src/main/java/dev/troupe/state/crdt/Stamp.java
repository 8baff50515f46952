package dev.troupe.state.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Says which entity wrote a row, and under which fencing token. Rows of other writers have none,
 * unless they have a {@link Legacy}.
 *
 * @param entity a hash of the entity's name
 */
public record Stamp(long entity, long token) {
  private static final int BYTES = 2 * Long.BYTES;

  /** If the token has this bit, a length and an encoded {@link Lineage} follow it. */
  private static final long HAS_LINEAGE = Long.MIN_VALUE;

  /** Users often choose the names of entities, so it must be hard to match a given hash. */
  public static Stamp of(String name, long token) {
    return new Stamp(hash(name.getBytes(UTF_8)), token);
  }

  /** The stamp of a row that {@linkplain Row#isStamped has one}. */
  public static Stamp of(Row row) {
    ByteBuffer in = row.stamp().asBuffer();
    return new Stamp(in.getLong(), in.getLong() & ~HAS_LINEAGE);
  }

  /**
   * The stamp with which a reader shows a row at another place than its own. It names an entity of
   * its own for each such place, so that no value is taken for an earlier one of another key's.
   */
  public static Bytes movedFrom(Bytes place, Row row) {
    if (!row.isStamped() || row.value().length() == 0) {
      return row.stamp();
    }
    var moved = new Stamp(hash(of(row).entity, place), of(row).token);
    if (!(lineageOf(row) instanceof Lineage lineage)) {
      return moved.encode();
    }
    return moved.encode(
        lineage.inheriting(
            lineage.legacies().stream()
                .map(legacy -> legacy.withEntity(hash(legacy.entity(), place)))
                .toList()));
  }

  private static long hash(long entity, Bytes place) {
    return hash(new ByteSink().writeLong(entity).write(place).toBytes().toArray());
  }

  private static long hash(byte[] bytes) {
    UUID hash = UUID.nameUUIDFromBytes(bytes);
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  /** The lineage in the stamp of a row, if that is of a {@code set} of a record. */
  static @Nullable Lineage lineageOf(Row row) {
    int start = BYTES + Integer.BYTES;
    int length = row.stamp().length() - start;
    return length <= 0 ? null : Lineage.decode(Bytes.copyOf(row.stamp().toArray(), start, length));
  }

  /** The length of the encoded stamp that begins at an offset. */
  public static int lengthAt(byte[] bytes, int offset) {
    return bytes[offset + Long.BYTES] >= 0
        ? BYTES
        : BYTES + Integer.BYTES + ByteBuffer.wrap(bytes).getInt(offset + BYTES);
  }

  /** The form in which a row carries it. */
  public Bytes encode() {
    return Bytes.copyOf(ByteBuffer.allocate(BYTES).putLong(entity).putLong(token).array());
  }

  /** The same with a lineage. */
  Bytes encode(Lineage lineage) {
    Bytes more = lineage.encode();
    var out = ByteBuffer.allocate(BYTES + Integer.BYTES + more.length());
    out.putLong(entity).putLong(token | HAS_LINEAGE).putInt(more.length()).put(more.asBuffer());
    return Bytes.copyOf(out.array());
  }
}
