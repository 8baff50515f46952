package dev.troupe.cluster.remote;

import dev.troupe.process.schedule.Rank;

/**
 * The first 4 bytes of a frame between sessions: the sender's {@link Rank} in the top 5 bits, and
 * the value's length in the rest. No length has the first two of those bits set. So they mark a
 * <i>light</i> message, and are followed by whether it is entrusted, its weight and its length.
 *
 * <p>The receiver must weigh any other message itself, since parts that the sender shares are not
 * shared in its copy.
 */
final class FrameHeader {
  private static final int LENGTH_BITS = Integer.SIZE - Rank.BITS;
  private static final int LIGHT = 3 << (LENGTH_BITS - 2);
  private static final int ENTRUSTED = 1 << (LENGTH_BITS - 3);
  private static final int LIGHT_BITS = (LENGTH_BITS - 3) / 2;
  private static final int MOST_OF_A_LIGHT_ONE = (1 << LIGHT_BITS) - 1;

  private FrameHeader() {}

  /** For the caller's rank. The weight is 0 for a control. */
  static int of(int length, int weight) {
    int heaviest = Math.max(length, weight);
    boolean isLight = weight > 0 && heaviest <= MOST_OF_A_LIGHT_ONE;
    return Rank.current() << LENGTH_BITS | (isLight ? LIGHT | heaviest << LIGHT_BITS : 0) | length;
  }

  /** Only for a light message. */
  static int entrusted(int header) {
    return header | ENTRUSTED;
  }

  static int rankIn(int header) {
    return header >>> LENGTH_BITS;
  }

  static boolean isLight(int header) {
    return (header & LIGHT) == LIGHT;
  }

  static boolean isEntrusted(int header) {
    return isLight(header) && (header & ENTRUSTED) != 0;
  }

  static int lengthIn(int header) {
    return header & (isLight(header) ? MOST_OF_A_LIGHT_ONE : (1 << LENGTH_BITS) - 1);
  }

  /** It is 0 unless the message is light. */
  static int weightIn(int header) {
    return isLight(header) ? (header >>> LIGHT_BITS) & MOST_OF_A_LIGHT_ONE : 0;
  }
}
