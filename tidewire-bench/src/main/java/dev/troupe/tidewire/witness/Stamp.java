package dev.troupe.tidewire.witness;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The 64 bits of a post's tag: when it was due (34), its poster's node (10), whether an event
 * touches the poster itself (1), and a check of these, the room, the author and the text (19).
 */
final class Stamp {
  private static final int CHECK_BITS = 19;
  private static final long CHECK = (1L << CHECK_BITS) - 1;
  private static final int NODE_SHIFT = CHECK_BITS + 1;
  private static final int NODE = (1 << 10) - 1;
  private static final int DUE_SHIFT = NODE_SHIFT + 10;

  private Stamp() {}

  /** The tag of a post that is due {@code sinceStart} microseconds after the warm-up began. */
  public static long of(
      long sinceStart, int node, boolean affected, int room, String author, String text) {
    long facts = sinceStart << DUE_SHIFT | (long) node << NODE_SHIFT | (affected ? CHECK + 1 : 0);
    return facts | check(facts, room, author, text);
  }

  static boolean vouchesFor(long tag, int room, String author, String text) {
    return (tag & CHECK) == check(tag & ~CHECK, room, author, text);
  }

  static long sinceStart(long tag) {
    return tag >>> DUE_SHIFT;
  }

  static int node(long tag) {
    return (int) (tag >>> NODE_SHIFT) & NODE;
  }

  static boolean isAffected(long tag) {
    return (tag & CHECK + 1) != 0;
  }

  /** A string keeps its hash, so a node reads a text once however many sessions get it. */
  private static long check(long facts, int room, String author, String text) {
    long content = (long) text.hashCode() << 32 ^ (long) author.hashCode() * 0x9E3779B1L ^ room;
    return HashCommon.mix(HashCommon.mix(facts) ^ content) >>> 64 - CHECK_BITS;
  }
}
