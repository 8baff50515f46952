package dev.troupe.state.fact;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Says which entity wrote a row, and under which fencing token. Rows of other writers have none.
 *
 * @param entity a hash of the entity's name
 */
public record Stamp(long entity, long token) {
  /** The length of an encoded stamp. */
  public static final int BYTES = 2 * Long.BYTES;

  /** To look one up costs more than to use it. */
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Stamp::newDigest);

  /** Users often choose the names of entities, so it must be hard to match a given hash. */
  public static Stamp of(String name, long token) {
    var hash = ByteBuffer.wrap(DIGEST.get().digest(name.getBytes(UTF_8)));
    return new Stamp(hash.getLong(), token);
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError("every JVM has SHA-256", impossible);
    }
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
