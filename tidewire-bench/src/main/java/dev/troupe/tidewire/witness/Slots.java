package dev.troupe.tidewire.witness;

import dev.troupe.tidewire.ledger.Cause;

/**
 * The layout of a client's state in its rooms: {@link #WIDTH} longs for each, side by side in one
 * array. A node has 300,000 such slots, and their bytes count against the chat's. A slot is named
 * by the index of its first long.
 */
public final class Slots {
  /** The longs in one slot. */
  public static final int WIDTH = 4;

  private static final Cause[] CAUSES = Cause.values();

  // The first long holds the room (28 bits) and when the present stretch began (36, microseconds).
  private static final int FROM_BITS = 36;
  private static final long EARLIEST = -(1L << FROM_BITS - 1);
  private static final int EPOCH = 1;
  private static final int LAST = 2;

  // The last holds since when the client was away (26 bits, milliseconds), how the stretch began
  // (6), and how many offsets it has advanced (32).
  private static final int STATE = 3;
  private static final int CAUSE_SHIFT = 32;
  private static final int AWAY_SHIFT = 38;

  /** Later than any time of a run, in microseconds. */
  static final long NEVER = ((1L << 63 - AWAY_SHIFT) - 1) * 1000;

  /** As {@link #NEVER}, for a room that began with a post. */
  static final long UNANNOUNCED = NEVER - 1000;

  private Slots() {}

  /** The room of a slot. */
  public static int room(long[] slots, int slot) {
    return (int) (slots[slot] >>> FROM_BITS);
  }

  static long from(long[] slots, int slot) {
    return slots[slot] << 64 - FROM_BITS >> 64 - FROM_BITS;
  }

  static long epoch(long[] slots, int slot) {
    return slots[slot + EPOCH];
  }

  static long last(long[] slots, int slot) {
    return slots[slot + LAST];
  }

  static long after(long[] slots, int slot) {
    return last(slots, slot) - (int) slots[slot + STATE];
  }

  static Cause began(long[] slots, int slot) {
    return CAUSES[(int) (slots[slot + STATE] >>> CAUSE_SHIFT) & 63];
  }

  /** When the client last stopped being live, or {@link #NEVER}. */
  static long awaySince(long[] slots, int slot) {
    return (slots[slot + STATE] >> AWAY_SHIFT) * 1000;
  }

  /** Whether the client has heard nothing of the room but posts. */
  static boolean hasHadOnlyPosts(long[] slots, int slot) {
    return awaySince(slots, slot) == UNANNOUNCED && began(slots, slot) == Cause.JOINED;
  }

  /** Begins a stretch at the slot's position. */
  static void begin(long[] slots, int slot, int room, long from, Cause began, long awaySince) {
    long awayMillis = Math.ceilDiv(Math.max(awaySince, -NEVER), 1000);
    slots[slot] = (long) room << FROM_BITS | Math.max(from, EARLIEST) & (1L << FROM_BITS) - 1;
    slots[slot + STATE] = awayMillis << AWAY_SHIFT | (long) began.ordinal() << CAUSE_SHIFT;
  }

  /** Sets the position of a stretch that has not advanced yet. */
  static void place(long[] slots, int slot, long epoch, long offset) {
    slots[slot + EPOCH] = epoch;
    slots[slot + LAST] = offset;
  }

  static void advance(long[] slots, int slot, long offset) {
    slots[slot + STATE] += Math.min(offset - last(slots, slot), 1 << 20);
    slots[slot + LAST] = offset;
  }
}
