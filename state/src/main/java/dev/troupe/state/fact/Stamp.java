package dev.troupe.state.fact;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * Says which entity wrote a row, and under which fencing token. Rows of other writers have none.
 *
 * @param entity a hash of the entity's name
 */
public record Stamp(long entity, long token) {
  /** The length of an encoded stamp. */
  public static final int BYTES = 2 * Long.BYTES;

  /** Users often choose the names of entities, so it must be hard to match a given hash. */
  public static Stamp of(String name, long token) {
    UUID hash = UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
    return new Stamp(hash.getMostSignificantBits() ^ hash.getLeastSignificantBits(), token);
  }

  /** The stamp of a row that {@linkplain Row#isStamped has one}. */
  public static Stamp of(Row row) {
    ByteBuffer in = row.stamp().asBuffer();
    return new Stamp(in.getLong(), in.getLong());
  }

  /** The form in which a row carries it. */
  public Bytes encode() {
    return Bytes.copyOf(ByteBuffer.allocate(BYTES).putLong(entity).putLong(token).array());
  }
}
