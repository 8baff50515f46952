package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.process.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The fast path for nearly all of a topic's commits: the same holder adds the very next block to a
 * head that has nothing else, on a seat that lacks nothing. It works on the bytes of a {@link
 * CachedSlot}, and leaves them as the general path would, without decoding or allocating.
 */
final class Appender {
  // Where the fields are in an entry that has a chain, but no state and no reminder.
  private static final int NUMBER = 4 * Long.BYTES;
  private static final int SHAPE = NUMBER + Long.BYTES;
  private static final byte[] NOTHING_SAVED = {0, 0, 0, 0, 0, 0};
  private static final int EPOCH = LogLayout.ENTRY_BYTES;
  private static final int BLOCK = LogLayout.ENTRY_BYTES + LogLayout.CHAIN_BYTES;
  private static final int PREVIOUS = BLOCK + Long.BYTES;
  private static final int AUTHOR = PREVIOUS + Long.BYTES;
  private static final int COUNT = AUTHOR + Long.BYTES;
  private static final int TIME = COUNT + Integer.BYTES;
  private static final int BYTES_BEFORE = TIME + Long.BYTES;

  // Where a slot's fields are, counted from the end of its run.
  private static final int RUN_LAST = 0;
  private static final int WHOLE = 3 * Long.BYTES;
  private static final int TOP = 4 * Long.BYTES;
  private static final int OLDEST_MILLIS = 5 * Long.BYTES;
  private static final int OLDEST_BYTES = 6 * Long.BYTES;
  private static final int ENTRY = 8 * Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** The new entry. A larger one gains little here. */
  private final byte[] next = new byte[Blocks.RUN_BYTES];

  private final byte[] fields = new byte[ENTRY];

  /** Returns false, and changes nothing, unless that is the case and its ballot is not too low. */
  boolean tryAppend(CachedSlot held, Bytes entry, Ballot lowest) {
    if (entry.length() > next.length) {
      return false;
    }
    entry.copyTo(next, 0);
    if (!isOfSameHolder(held)
        || !isNextBlock(held)
        || lowest.isAbove(new Ballot(get(next, 0), get(next, Long.BYTES)))) {
      return false;
    }
    append(held, entry.length());
    return true;
  }

  private boolean isOfSameHolder(CachedSlot held) {
    byte[] own = held.bytes;
    int old = held.runBytes + ENTRY;
    return hasOnlyAChain(next, 0)
        && hasOnlyAChain(own, old)
        && Arrays.equals(own, old, old + NUMBER, next, 0, NUMBER)
        && get(own, old + NUMBER) < get(next, NUMBER)
        && get(own, old + EPOCH) == get(next, EPOCH);
  }

  private boolean isNextBlock(CachedSlot held) {
    byte[] own = held.bytes;
    int run = held.runBytes;
    int old = run + ENTRY;
    long after = get(own, old + BLOCK);
    long last = after + (int) INTS.get(own, old + COUNT);
    return weightOfBlock(own, old) > Block.HEADER_BYTES
        && get(next, BLOCK) == last
        && get(next, PREVIOUS) == get(own, old + AUTHOR)
        && get(own, run + WHOLE) == after
        && get(own, run + TOP) == after
        && (run == 0 || (run < Blocks.RUN_BYTES && get(own, run + RUN_LAST) == after));
  }

  /** The old block goes to the end of the run, and the slot's fields move up behind it. */
  private void append(CachedSlot held, int entryBytes) {
    int from = held.runBytes;
    int old = from + ENTRY;
    int weight = weightOfBlock(held.bytes, old);
    int run = from + weight;
    if (held.bytes.length < run + ENTRY + entryBytes) {
      held.bytes = Arrays.copyOf(held.bytes, run + run / 2 + ENTRY + entryBytes);
    }
    byte[] own = held.bytes;
    long last = get(next, BLOCK);
    LONGS.set(own, from + RUN_LAST, last);
    LONGS.set(own, from + WHOLE, last);
    LONGS.set(own, from + TOP, last);
    lower(own, from + OLDEST_MILLIS, get(own, old + TIME));
    lower(own, from + OLDEST_BYTES, get(own, old + BYTES_BEFORE) + weight);
    System.arraycopy(own, from, fields, 0, ENTRY);
    System.arraycopy(own, old + BLOCK, own, from, weight);
    System.arraycopy(fields, 0, own, run, ENTRY);
    System.arraycopy(next, 0, own, run + ENTRY, entryBytes);
    held.runBytes = run;
    held.unwritten += weightOfBlock(next, 0);
  }

  private static boolean hasOnlyAChain(byte[] bytes, int entry) {
    int epochs = entry + EPOCH - 1;
    return bytes[epochs] > 0
        && Arrays.equals(bytes, entry + SHAPE, epochs, NOTHING_SAVED, 0, NOTHING_SAVED.length);
  }

  private static int weightOfBlock(byte[] bytes, int entry) {
    return Block.HEADER_BYTES + (int) INTS.get(bytes, entry + BYTES_BEFORE + Long.BYTES);
  }

  private static void lower(byte[] bytes, int at, long value) {
    LONGS.set(bytes, at, Math.min(get(bytes, at), value));
  }

  private static long get(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }
}
