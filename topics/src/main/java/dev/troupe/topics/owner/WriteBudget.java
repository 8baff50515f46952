package dev.troupe.topics.owner;

import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.wire.Frame;

/**
 * How much a node's durable topics may have on its way to disk. Each such byte is held several
 * times: in its message, its frame, its block and the stream to each seat. Thread-safe.
 *
 * <p>Invariant: a block, which is all that one topic has pending, fits into one frame of a stream.
 */
public final class WriteBudget {
  /** An entity that publishes unasked waits while its own topic has more pending. */
  static final long OF_A_TOPIC = 4 << 20;

  /** Up to here a handler is not counted. */
  static final long OF_A_SMALL_HANDLER = 256 << 10;

  /** A large handler may be waiting for another, so one more gets in after so many nanoseconds. */
  static final long PATIENCE = 1_000_000_000;

  private static final long OF_A_LIGHT_TOPIC = 64 << 10;
  private static final long LARGEST_MESSAGE = 17 << 20;
  private static final long LARGEST_HANDLER = 64 << 20;

  /** About what the objects around a pending message weigh. */
  private static final int OVERHEAD_BYTES = 128;

  /** What one handler may publish together with its save. */
  final long ofAHandler;

  final ByteGate pending;

  /** Each takes what it stages, bit by bit. Nobody waits here, as all could wait for each other. */
  final ByteGate growingHandlers;

  /**
   * Those that found no room among the {@link #growingHandlers}. Each takes all that it may need at
   * once.
   */
  final ByteGate largeHandlers;

  private final long share;

  public WriteBudget(TaskEngine engine, long share) {
    this.share = share;
    ofAHandler = Math.clamp(share, LARGEST_MESSAGE, LARGEST_HANDLER);
    pending = new ByteGate(engine, Math.min(share, LARGEST_HANDLER) / 2);
    growingHandlers = new ByteGate(engine, Math.min(share, LARGEST_HANDLER) / 4);
    largeHandlers = new ByteGate(engine, share);
  }

  /** The most that one commit may have. */
  long ofABlock() {
    return ofAHandler + OF_A_TOPIC;
  }

  static long weightOf(Frame frame) {
    return OVERHEAD_BYTES + (long) frame.entryLength();
  }

  /**
   * Whether a request must be refused, whose topic has so much pending. Those who publish unasked
   * wait long before that, and the heavy topics are refused before the light ones.
   */
  boolean refuses(long topicBytes, Frame frame) {
    boolean isLight = topicBytes + weightOf(frame) <= OF_A_LIGHT_TOPIC;
    return topicBytes > OF_A_TOPIC || pending.used() > (isLight ? share + LARGEST_MESSAGE : share);
  }
}
