package dev.troupe.process.spi;

/**
 * The layout of a pid's number.
 *
 * <p>A number is a stripe of its node's table, a slot in that stripe, and how often the slot has
 * been used before. So slots are used again, and numbers never. Number 0 is nobody's.
 *
 * <p>Half of the stripes are for processes that are born with a label. Their numbers hold 20 bits
 * of its hash: five pick the stripe, and the rest lie below the count of uses. So any node can tell
 * from a number alone that a process was not born with a given label.
 */
public final class PidNumbers {
  public static final int STRIPE_BITS = 6;
  public static final int SLOT_BITS = 26;
  public static final int LABELLED = 1 << (STRIPE_BITS - 1);
  public static final long NEXT_USE = 1L << (STRIPE_BITS + SLOT_BITS);
  private static final int HASH_BITS = 20;
  public static final long NEXT_LABELLED_USE = NEXT_USE << (HASH_BITS - (STRIPE_BITS - 1));

  /** The bits of a number that its label decides. */
  public static final long MARK = (NEXT_LABELLED_USE - NEXT_USE) | (2 * LABELLED - 1);

  private PidNumbers() {}

  /** What the numbers of all processes that are born with this label have in common. */
  public static long markOf(String label) {
    long hash = (label.hashCode() * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - HASH_BITS);
    return hash / LABELLED * NEXT_USE | LABELLED | hash % LABELLED;
  }

  /** The mark of the label that a process was born with, or 0 if it had none. */
  public static long markIn(long number) {
    return number > 0 && (number & LABELLED) != 0 ? number & MARK : 0;
  }
}
