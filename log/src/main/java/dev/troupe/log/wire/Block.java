package dev.troupe.log.wire;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;

/**
 * The records of one commit. Its offsets and its author identify it, and all blocks before it.
 *
 * <p><b>Invariant:</b> a holder builds only on what is acknowledged. So the block that another one
 * {@linkplain #start starts from} is in the log for good, whatever becomes of that other one.
 *
 * @param after the offset before its first record
 * @param previous the author of the block that ends there, or {@link #NOBODY} if it is the first
 * @param author drawn at random by each opening. Without records it is {@code previous}
 * @param timeMillis the time of day of its commit, as its holder had it confirmed
 * @param bytesBefore the {@link #weight} of all blocks before it
 * @param records each with a key of 8 bytes and a length of 4. Empty once they have expired
 */
public record Block(
    long after,
    long previous,
    long author,
    int count,
    long timeMillis,
    long bytesBefore,
    Bytes records) {
  public static final long NOBODY = 0;
  public static final int HEADER_BYTES = 5 * Long.BYTES + 2 * Integer.BYTES;
  public static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Takes the records of a block, in order. */
  public interface Visitor {
    /** The payload is the {@code length} bytes from {@code from} on. */
    void visit(long offset, long key, byte[] bytes, int from, int length);
  }

  /** That of a log without records. */
  public static Block origin(long after) {
    return new Block(after, NOBODY, NOBODY, 0, 0, 0, Bytes.EMPTY);
  }

  public static void putRecord(ByteBuffer out, long key, byte[] bytes, int from, int length) {
    out.putLong(key).putInt(length).put(bytes, from, length);
  }

  /** The block of the next commit, which may have no records. */
  public Block next(long by, int added, long nowMillis, Bytes theirBytes) {
    return new Block(
        last(), author, added == 0 ? author : by, added, nowMillis, bytesThrough(), theirBytes);
  }

  public long last() {
    return after + count;
  }

  public long bytesThrough() {
    return count == 0 ? bytesBefore : bytesBefore + weight();
  }

  public Mark start() {
    return new Mark(after, previous);
  }

  public Mark end() {
    return new Mark(last(), author);
  }

  public boolean hasRecords() {
    return records.length() > 0;
  }

  public boolean hasKeys() {
    for (ByteBuffer in = records.asBuffer(); in.hasRemaining(); ) {
      if (in.getLong() != 0) {
        return true;
      }
      int length = in.getInt();
      in.position(in.position() + length);
    }
    return false;
  }

  /** What it takes on disk. */
  public int weight() {
    return HEADER_BYTES + records.length();
  }

  public Block withRecords(Bytes others) {
    return new Block(after, previous, author, count, timeMillis, bytesBefore, others);
  }

  public Block withoutPayloads() {
    var keys = ByteBuffer.allocate(count * RECORD_HEADER_BYTES);
    forEach((_, key, bytes, from, _) -> putRecord(keys, key, bytes, from, 0));
    return withRecords(Bytes.copyOf(keys.array()));
  }

  /** With what a function makes of each record's offset and payload. */
  public Block withPayloads(BiFunction<Long, Bytes, Bytes> change) {
    var out = new ByteBuffer[] {ByteBuffer.allocate(records.length())};
    forEach(
        (offset, key, bytes, from, length) -> {
          byte[] next = change.apply(offset, Bytes.copyOf(bytes, from, length)).toArray();
          out[0] = Buffers.withRoom(out[0], RECORD_HEADER_BYTES + next.length);
          putRecord(out[0], key, next, 0, next.length);
        });
    return withRecords(Bytes.copyOf(out[0].array(), out[0].arrayOffset(), out[0].position()));
  }

  public void forEach(Visitor visitor) {
    var in = ByteBuffer.wrap(records.toArray());
    for (long offset = after + 1; in.hasRemaining(); offset++) {
      long key = in.getLong();
      int length = in.getInt();
      visitor.visit(offset, key, in.array(), in.position(), length);
      in.position(in.position() + length);
    }
  }
}
