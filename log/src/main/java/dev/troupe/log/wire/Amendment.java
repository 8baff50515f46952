package dev.troupe.log.wire;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A record that gives earlier records other payloads, or erases them all. It travels and is
 * repaired like any other, so every seat that has the log's records knows what to change. Readers
 * see only its message.
 *
 * <p>Its payload is the byte {@link #TAG}, whether it cuts, the offset that it carries, the number
 * of replacements, each with its offset and length, and then the message. In a log that has
 * amendments, no other payload may begin with that byte.
 *
 * @param cuts whether all earlier records are erased
 * @param replacements the new payloads, by their offsets
 * @param carried the offset of the replacement that repeats its message, or 0. That goes when this
 *     record is replaced, so whatever replaces this record must replace that one too
 */
public record Amendment(
    boolean cuts, NavigableMap<Long, Bytes> replacements, long carried, Bytes message) {
  /**
   * The replacement of this offset is the amendment's own message once the record that it carries
   * is gone. No record has that offset, so no seat of any version applies it, and a reader that
   * knows nothing of it shows the copy.
   */
  public static final long ITSELF = 0;

  private static final byte TAG = (byte) 0xFF;

  /** Those of a block, by their offsets. */
  public static NavigableMap<Long, Amendment> allIn(Block block) {
    var all = new TreeMap<Long, Amendment>();
    block.forEach(
        (offset, _, bytes, from, length) -> {
          if (isAt(bytes, from, length)) {
            all.put(offset, read(bytes, from, length));
          }
        });
    return all;
  }

  /** What a reader sees of any record of a log that has amendments. */
  public static Bytes messageOf(byte[] bytes, int from, int length) {
    return isAt(bytes, from, length)
        ? read(bytes, from, length).message
        : Bytes.copyOf(bytes, from, length);
  }

  public Bytes toPayload() {
    int size = 2 + Long.BYTES + Integer.BYTES + message.length();
    for (Bytes payload : replacements.values()) {
      size += Long.BYTES + Integer.BYTES + payload.length();
    }
    var out = ByteBuffer.allocate(size).put(TAG).put((byte) (cuts ? 1 : 0));
    out.putLong(carried).putInt(replacements.size());
    replacements.forEach(
        (offset, payload) -> out.putLong(offset).putInt(payload.length()).put(payload.asBuffer()));
    return Bytes.copyOf(out.put(message.asBuffer()).array());
  }

  /** Release 0.1.0 has stored none. */
  public boolean hasFormWithoutCopy() {
    return carried != 0 && replacements.containsKey(ITSELF);
  }

  /** Whether it has carried one, and has been replaced or has outlived that record. */
  public boolean hasLostItsCopy() {
    return carried == 0 && replacements.containsKey(ITSELF);
  }

  /** A block whose amendments carry that record no more. */
  public static Block withoutCopyOf(long record, Block block) {
    NavigableMap<Long, Amendment> all = allIn(block);
    return block.withPayloads(
        (offset, old) ->
            all.get(offset) instanceof Amendment it
                    && it.carried == record
                    && it.replacements.get(ITSELF) instanceof Bytes form
                ? replacing(old, form)
                : old);
  }

  /** The block with its replacements made. To make them twice changes nothing. */
  public Block applyTo(Block block) {
    return block.withPayloads(
        (offset, old) ->
            replacements.get(offset) instanceof Bytes next ? replacing(old, next) : old);
  }

  /**
   * A seat may get an earlier amendment only in its replaced form, and must still learn from that
   * what no later one repeats.
   */
  private static Bytes replacing(Bytes old, Bytes next) {
    byte[] bytes = old.toArray();
    if (!isAt(bytes, 0, bytes.length)) {
      return next;
    }
    Amendment earlier = read(bytes, 0, bytes.length);
    earlier.replacements.remove(earlier.carried);
    return new Amendment(earlier.cuts, earlier.replacements, 0, next).toPayload();
  }

  private static boolean isAt(byte[] bytes, int from, int length) {
    return length > 0 && bytes[from] == TAG;
  }

  private static Amendment read(byte[] bytes, int from, int length) {
    var in = ByteBuffer.wrap(bytes, from + 1, length - 1);
    boolean cuts = in.get() != 0;
    long carried = in.getLong();
    var replacements = new TreeMap<Long, Bytes>();
    for (int left = in.getInt(); left > 0; left--) {
      replacements.put(in.getLong(), take(in, in.getInt()));
    }
    return new Amendment(cuts, replacements, carried, take(in, in.remaining()));
  }

  private static Bytes take(ByteBuffer in, int length) {
    Bytes taken = Bytes.copyOf(in.array(), in.position(), length);
    in.position(in.position() + length);
    return taken;
  }
}
