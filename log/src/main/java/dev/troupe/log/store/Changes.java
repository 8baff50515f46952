package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of the {@link Journal}, in memory until it is sealed. Each change has a
 * <em>place</em>, which rises, and names the place of its name's change before.
 *
 * <p>It is not thread-safe. But a {@link View} may be read on any thread, at places that were given
 * before it was taken and have not been dropped.
 */
final class Changes {
  /** Below every place. */
  static final long NOWHERE = 0;

  /** Above the number of every change. */
  static final long NO_NUMBER = Long.MAX_VALUE;

  /** A chunk begins with how much of it is used. */
  private static final int FIRST = Integer.BYTES;

  // The fields of a change.
  private static final int NUMBER = 0;
  private static final int BEFORE = NUMBER + Long.BYTES;
  private static final int WEIGHT = BEFORE + Long.BYTES;
  private static final int LENGTH = WEIGHT + Integer.BYTES;
  private static final int ENTRY = LENGTH + Integer.BYTES;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int USUAL_CHANGE_BYTES = 6 * CACHE_LINE_BYTES;
  private static final int MOST_BYTES_TO_TOUCH = 512;

  private final ChunkPool pool;
  private View view = new View(1, new ByteBuffer[0]);
  private long heldBytes;
  private long last = NOWHERE;
  private int lastEnd;

  Changes(ChunkPool pool) {
    this.pool = pool;
  }

  View view() {
    return view;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Returns its place. {@code weight} is what its name's changes so far add to its blocks. */
  long add(long number, long before, int weight, Bytes entry) {
    ByteBuffer chunk = chunkWithRoom(ENTRY + entry.length());
    int at = chunk.getInt(0);
    chunk.putLong(at + NUMBER, number).putLong(at + BEFORE, before);
    chunk.putInt(at + WEIGHT, weight).putInt(at + LENGTH, entry.length());
    entry.copyTo(chunk.array(), at + ENTRY);
    lastEnd = at + ENTRY + entry.length();
    chunk.putInt(0, lastEnd);
    last = view.placeOf(view.chunks.length - 1, at);
    return last;
  }

  /** The highest place that was ever given. */
  long last() {
    return last;
  }

  /** Reads the cache lines that so many more bytes would take. It needs no lock. */
  int touch(int bytes) {
    ByteBuffer[] chunks = view.chunks;
    if (chunks.length == 0) {
      return 0;
    }
    byte[] chunk = chunks[chunks.length - 1].array();
    int sum = chunk[0];
    int end = Math.min(chunk.length, lastEnd + ENTRY + Math.min(bytes, MOST_BYTES_TO_TOUCH));
    for (int at = lastEnd; at < end; at += CACHE_LINE_BYTES) {
      sum += chunk[at];
    }
    return sum;
  }

  private ByteBuffer chunkWithRoom(int bytes) {
    ByteBuffer[] chunks = view.chunks;
    int count = chunks.length;
    if (count > 0 && chunks[count - 1].getInt(0) + bytes <= chunks[count - 1].capacity()) {
      return chunks[count - 1];
    }
    chunks = Arrays.copyOf(chunks, count + 1);
    chunks[count] = ByteBuffer.wrap(pool.take(FIRST + bytes)).putInt(0, FIRST);
    heldBytes += chunks[count].capacity();
    view = new View(view.first, chunks);
    return chunks[count];
  }

  /** Drops the chunks that have only lower numbers. Returns the lowest number that is not lower. */
  long dropBelow(long number) {
    ByteBuffer[] chunks = view.chunks;
    int dropped = 0;
    long lowest = NO_NUMBER;
    for (; dropped < chunks.length; dropped++) {
      boolean isPassed =
          dropped + 1 < chunks.length && chunks[dropped + 1].getLong(FIRST + NUMBER) <= number;
      lowest = isPassed ? NO_NUMBER : firstFrom(chunks[dropped], number);
      if (lowest != NO_NUMBER) {
        break;
      }
      heldBytes -= chunks[dropped].capacity();
      pool.giveBack(chunks[dropped].array());
    }
    view = new View(view.first + dropped, Arrays.copyOfRange(chunks, dropped, chunks.length));
    return lowest;
  }

  private static long firstFrom(ByteBuffer chunk, long number) {
    for (int at = FIRST; at < chunk.getInt(0); at += ENTRY + chunk.getInt(at + LENGTH)) {
      if (chunk.getLong(at + NUMBER) >= number) {
        return chunk.getLong(at + NUMBER);
      }
    }
    return NO_NUMBER;
  }

  /** The chunks at one moment. */
  static final class View {
    private final long first;
    private final ByteBuffer[] chunks;

    private View(long first, ByteBuffer[] chunks) {
      this.first = first;
      this.chunks = chunks;
    }

    long numberAt(long place) {
      return chunkOf(place).getLong((int) place + NUMBER);
    }

    /** The place of the same name's change before, which may have been dropped. */
    long before(long place) {
      return chunkOf(place).getLong((int) place + BEFORE);
    }

    int weightAt(long place) {
      return chunkOf(place).getInt((int) place + WEIGHT);
    }

    /** Reads a change's first cache lines, and returns a number without meaning. */
    int touch(long place) {
      byte[] chunk = chunkOf(place).array();
      int sum = 0;
      int end = Math.min(chunk.length, (int) place + USUAL_CHANGE_BYTES);
      for (int at = (int) place; at < end; at += CACHE_LINE_BYTES) {
        sum += chunk[at];
      }
      return sum;
    }

    SeatEntry entryAt(long place, Bytes name) {
      return EntryLayout.read(name, inputAt(place));
    }

    EntryOutline outlineAt(long place) {
      return EntryLayout.readOutline(inputAt(place));
    }

    /** See {@link EntryLayout#readBlockOf}. */
    @Nullable Block blockAt(long place, long epoch) {
      return EntryLayout.readBlockOf(epoch, inputAt(place));
    }

    private PackedInput inputAt(long place) {
      return new PackedInput(chunkOf(place).array(), (int) place + ENTRY);
    }

    private ByteBuffer chunkOf(long place) {
      return chunks[(int) ((place >>> Integer.SIZE) - first)];
    }

    private long placeOf(int chunk, int at) {
      return (first + chunk) << Integer.SIZE | at;
    }
  }
}
