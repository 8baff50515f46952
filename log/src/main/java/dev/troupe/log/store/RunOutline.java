package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run's blocks without their payloads, at about 14 bytes for a block of one record.
 *
 * <pre>
 * byte    which of the optional fields the block has
 * long    after, previous and bytesBefore, unless they follow from the block before
 * long    author, unless it is previous
 * packed  count; time, less that of the block before; the length of its records
 * each record: its packed length, doubled, plus one if the key follows
 * </pre>
 */
final class RunOutline {
  private static final int LEAPS = 1;
  private static final int NEW_AUTHOR = 2;

  /** Its bytes are no row of records, so all of them count as payload. */
  private static final int OPAQUE = 4;

  // Where the fields lie in a block as LogLayout has it.
  private static final int PREVIOUS = Long.BYTES;
  private static final int AUTHOR = PREVIOUS + Long.BYTES;
  private static final int COUNT = AUTHOR + Long.BYTES;
  private static final int TIME = COUNT + Integer.BYTES;
  private static final int BYTES_BEFORE = TIME + Long.BYTES;
  private static final int LENGTH = BYTES_BEFORE + Long.BYTES;

  private RunOutline() {}

  /** The most that the outline of a run of that size takes. */
  static int mostBytes(int runBytes) {
    return runBytes + runBytes / 4;
  }

  /** Takes apart the blocks in a buffer, up to its position. */
  static void split(ByteBuffer run, ByteBuffer outline, ByteBuffer payloads) {
    long after = -1;
    long author = 0;
    long bytesThrough = 0;
    long time = 0;
    for (int at = 0; at < run.position(); ) {
      int from = at + Block.HEADER_BYTES;
      int end = from + run.getInt(at + LENGTH);
      boolean leaps =
          run.getLong(at) != after
              || run.getLong(at + PREVIOUS) != author
              || run.getLong(at + BYTES_BEFORE) != bytesThrough;
      author = run.getLong(at + AUTHOR);
      boolean isNew = author != run.getLong(at + PREVIOUS);
      boolean isOpaque = !areRecords(run, from, end);
      outline.put(
          (byte) ((leaps ? LEAPS : 0) | (isNew ? NEW_AUTHOR : 0) | (isOpaque ? OPAQUE : 0)));
      if (leaps) {
        Packing.put(outline, run.getLong(at));
        outline.putLong(run.getLong(at + PREVIOUS));
        Packing.put(outline, run.getLong(at + BYTES_BEFORE));
      }
      if (isNew) {
        outline.putLong(author);
      }
      Packing.put(outline, run.getInt(at + COUNT));
      Packing.putSigned(outline, run.getLong(at + TIME) - time);
      Packing.put(outline, end - from);
      if (isOpaque) {
        payloads.put(run.array(), run.arrayOffset() + from, end - from);
      } else {
        splitRecords(run, from, end, outline, payloads);
      }
      after = run.getLong(at) + run.getInt(at + COUNT);
      bytesThrough = run.getLong(at + BYTES_BEFORE) + end - at;
      time = run.getLong(at + TIME);
      at = end;
    }
  }

  private static boolean areRecords(ByteBuffer run, int from, int end) {
    long at = from;
    while (end - at >= Block.RECORD_HEADER_BYTES) {
      at += Block.RECORD_HEADER_BYTES + Integer.toUnsignedLong(run.getInt((int) at + Long.BYTES));
    }
    return at == end;
  }

  private static void splitRecords(
      ByteBuffer run, int from, int end, ByteBuffer outline, ByteBuffer payloads) {
    for (int at = from; at < end; ) {
      long key = run.getLong(at);
      int length = run.getInt(at + Long.BYTES);
      Packing.put(outline, 2L * length + (key == 0 ? 0 : 1));
      if (key != 0) {
        outline.putLong(key);
      }
      payloads.put(run.array(), run.arrayOffset() + at + Block.RECORD_HEADER_BYTES, length);
      at += Block.RECORD_HEADER_BYTES + length;
    }
  }

  /** Puts the blocks together again. Without payloads, they have zeros in their place. */
  static List<Block> join(ByteBuffer outline, @Nullable ByteBuffer payloads) {
    List<Block> blocks = new ArrayList<>();
    long after = 0;
    long previous = 0;
    long bytesBefore = 0;
    long time = 0;
    while (outline.hasRemaining()) {
      int shape = outline.get();
      if ((shape & LEAPS) != 0) {
        after = Packing.get(outline);
        previous = outline.getLong();
        bytesBefore = Packing.get(outline);
      }
      long author = (shape & NEW_AUTHOR) != 0 ? outline.getLong() : previous;
      int count = Packing.getInt(outline);
      time += Packing.getSigned(outline);
      var records = ByteBuffer.allocate(Packing.getInt(outline));
      if ((shape & OPAQUE) != 0) {
        fill(records, records.remaining(), payloads);
      }
      while (records.hasRemaining()) {
        long doubled = Packing.get(outline);
        int length = (int) (doubled / 2);
        records.putLong(doubled % 2 == 0 ? 0 : outline.getLong()).putInt(length);
        fill(records, length, payloads);
      }
      Bytes bytes = Bytes.copyOf(records.array());
      blocks.add(new Block(after, previous, author, count, time, bytesBefore, bytes));
      after += count;
      previous = author;
      bytesBefore += blocks.getLast().weight();
    }
    return blocks;
  }

  private static void fill(ByteBuffer records, int length, @Nullable ByteBuffer payloads) {
    if (payloads != null) {
      payloads.get(records.array(), records.position(), length);
    }
    records.position(records.position() + length);
  }
}
