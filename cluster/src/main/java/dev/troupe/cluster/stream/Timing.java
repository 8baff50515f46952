package dev.troupe.cluster.stream;

/** The protocol's times in nanoseconds, side by side because they must fit each other. */
public final class Timing {
  public static final long MILLISECOND = 1_000_000;

  /** How often the deadlines below are checked. */
  public static final long TICK = 50 * MILLISECOND;

  /** If more time passes between two ticks, this node has stalled. */
  static final long STALL = 3 * TICK;

  /** A peer that was sent nothing for this long gets a ping at the next tick: one in 250 ms. */
  public static final long PING = 225 * MILLISECOND;

  /** A connection this silent is suspect, and another is dialed. */
  public static final long SILENCE = 500 * MILLISECOND;

  /** A stream ends after this long without an answer, or without progress on a lane. */
  public static final long PATIENCE = 3_000 * MILLISECOND;

  /** A peer that is silent for this long is about to lose its leases, and then its streams. */
  public static final long LONG_SILENCE = 2_250 * MILLISECOND;

  /** An answer that was held up restarts that wait, but not this one, which runs from its ping. */
  public static final long STALENESS = 4_500 * MILLISECOND;

  /** A live frame may wait this long behind others: it may be a signal that is due within 5 s. */
  public static final long QUEUEING = 4_000 * MILLISECOND;

  /** For a live frame to arrive and its answer to come back: it may watch a dead process. */
  public static final long ROUND_TRIP = 4_500 * MILLISECOND;

  /** TCP takes a second to repeat a lost SYN; a fresh attempt sees a healed cut sooner. */
  public static final long REDIAL = 200 * MILLISECOND;

  /** From a peer's last ping until it has surely dialed again, if it lives. */
  public static final long PEERS_REDIAL = PING + 3 * REDIAL;

  /** Between attempts to reach a node to which there is no stream to save. */
  public static final long DIAL = 500 * MILLISECOND;

  /** A node with few members to reach dials each sooner, but not more than once in this time. */
  static final long DIAL_PER_MEMBER = 15 * MILLISECOND;

  /**
   * A member that has had no stream for this long is sought through others. By then every signal of
   * the cut is due, and the direct links have had their turn after a heal or a restart.
   */
  public static final long DETOUR = 5_000 * MILLISECOND;

  /** For TCP's handshake. */
  public static final long CONNECT = 2_000 * MILLISECOND;

  /** For TLS's handshake and ours, with room for a hundred nodes that start at once. */
  public static final long HANDSHAKE = 10_000 * MILLISECOND;

  /** After this long without an answer from one peer, the others get {@link CutWarnings}. */
  public static final long WARNING = 1_200 * MILLISECOND;

  /** They go on for this long after that stream has ended, while processes pass on the news. */
  public static final long PASSING_ON = 1_000 * MILLISECOND;

  /** A peer that is silent for this long after a warning is overdue. */
  public static final long OVERDUE = 1_500 * MILLISECOND;

  /** A signal waits this long behind messages that workers have yet to decode. */
  public static final long BEHIND_DECODING = 2_000 * MILLISECOND;

  /**
   * The same once the stream has ended. It may have been silent for 3 s, and P2 allows 5 in all.
   */
  public static final long LAST_DECODING = 500 * MILLISECOND;

  /** The longest that a sender is held back. A stream that stays congested ends well before. */
  public static final long THROTTLED = 10_000 * MILLISECOND;

  private Timing() {}
}
