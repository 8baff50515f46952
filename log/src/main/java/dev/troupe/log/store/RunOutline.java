package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.Mark;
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
  static void split(ByteBuffer run, PackedOutput outline, ByteBuffer payloads) {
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
      outline.put((leaps ? LEAPS : 0) | (isNew ? NEW_AUTHOR : 0) | (isOpaque ? OPAQUE : 0));
      if (leaps) {
        outline.putPacked(run.getLong(at));
        outline.putLong(run.getLong(at + PREVIOUS));
        outline.putPacked(run.getLong(at + BYTES_BEFORE));
      }
      if (isNew) {
        outline.putLong(author);
      }
      outline.putPacked(run.getInt(at + COUNT));
      outline.putSigned(run.getLong(at + TIME) - time);
      outline.putPacked(end - from);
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
      ByteBuffer run, int from, int end, PackedOutput outline, ByteBuffer payloads) {
    for (int at = from; at < end; ) {
      long key = run.getLong(at);
      int length = run.getInt(at + Long.BYTES);
      outline.putPacked(2L * length + (key == 0 ? 0 : 1));
      if (key != 0) {
        outline.putLong(key);
      }
      payloads.put(run.array(), run.arrayOffset() + at + Block.RECORD_HEADER_BYTES, length);
      at += Block.RECORD_HEADER_BYTES + length;
    }
  }

  /** Puts the blocks together again. Without payloads, they have zeros in their place. */
  static List<Block> join(PackedInput outline, @Nullable ByteBuffer payloads) {
    List<Block> blocks = new ArrayList<>();
    for (var at = new Reader(outline); at.nextBlock(); ) {
      var records = ByteBuffer.allocate(at.length);
      if (at.isOpaque) {
        fill(records, at.length, payloads);
      }
      while (at.nextRecord()) {
        fill(records.putLong(at.key).putInt(at.payloadLength), at.payloadLength, payloads);
      }
      Bytes bytes = Bytes.copyOf(records.array());
      blocks.add(
          new Block(at.after, at.previous, at.author, at.count, at.time, at.bytesBefore, bytes));
    }
    return blocks;
  }

  /**
   * One block with the keys of all from the first that ends above an offset, to the first that
   * reaches another. The run must end above the former.
   */
  static Block joinKeys(PackedInput outline, long after, long through) {
    var keys = ByteBuffer.allocate(2 * outline.remaining());
    var at = new Reader(outline);
    Mark start = null;
    while ((start == null || at.last() < through) && at.nextBlock()) {
      start = start == null && at.last() > after ? new Mark(at.after, at.previous) : start;
      while (at.nextRecord()) {
        if (start != null) {
          keys = Buffers.withRoom(keys, Block.RECORD_HEADER_BYTES).putLong(at.key).putInt(0);
        }
      }
    }
    int count = (int) (at.last() - requireNonNull(start).offset());
    Bytes records = Bytes.copyOf(keys.array(), 0, keys.position());
    return new Block(start.offset(), start.author(), at.author, count, at.time, 0, records);
  }

  private static void fill(ByteBuffer records, int length, @Nullable ByteBuffer payloads) {
    if (payloads != null) {
      payloads.get(records.array(), records.position(), length);
    }
    records.position(records.position() + length);
  }

  /** Its fields are those of the block, and of the record, that it has got to. */
  private static final class Reader {
    private final PackedInput in;
    long after;
    long previous;
    long author;
    int count;
    long time;
    long bytesBefore;
    int length;
    boolean isOpaque;
    long key;
    int payloadLength;
    private int lengthLeft;

    Reader(PackedInput in) {
      this.in = in;
    }

    long last() {
      return after + count;
    }

    /** Only once all records of the one before are read. */
    boolean nextBlock() {
      if (in.remaining() == 0) {
        return false;
      }
      int shape = in.get();
      boolean leaps = (shape & LEAPS) != 0;
      after = leaps ? in.getPacked() : last();
      previous = leaps ? in.getLong() : author;
      bytesBefore = leaps ? in.getPacked() : bytesBefore + Block.HEADER_BYTES + length;
      author = (shape & NEW_AUTHOR) != 0 ? in.getLong() : previous;
      count = in.getCount();
      time += in.getSigned();
      length = in.getCount();
      isOpaque = (shape & OPAQUE) != 0;
      lengthLeft = isOpaque ? 0 : length;
      return true;
    }

    boolean nextRecord() {
      if (lengthLeft == 0) {
        return false;
      }
      long doubled = in.getPacked();
      payloadLength = (int) (doubled / 2);
      key = doubled % 2 == 0 ? 0 : in.getLong();
      lengthLeft -= Block.RECORD_HEADER_BYTES + payloadLength;
      return true;
    }
  }
}
