package dev.troupe.cluster.stream;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Member;
import java.util.function.Predicate;

/** This node's end of one stream. Once ended it stays so; the next is a new object. Thread-safe. */
public interface Stream {
  /** The longest frame: room for a message of 64 MiB and its envelope. */
  int MAX_FRAME_BYTES = 80 << 20;

  /** Who is at the other end. */
  Member peer();

  /**
   * Copies a frame into the lane's queue. It arrives once, after all whose {@code send} on this
   * lane returned earlier, or else the stream ends. Never waits for the network and never calls a
   * {@link Receiver}, so it may be called under a lock. A frame that finds the queue over its
   * budget ends the stream.
   *
   * @return false if the stream has ended, in which case nothing of the frame left this node
   * @throws IllegalArgumentException if the frame is longer than {@link #MAX_FRAME_BYTES}
   */
  boolean send(Lane lane, Channel channel, byte[] bytes, int offset, int length);

  /**
   * As {@link #send}, but on a stream that is in use the frame waits up to 100 ms for a packet that
   * leaves anyway.
   */
  default boolean sendUnhurried(Lane lane, Channel channel, byte[] bytes, int offset, int length) {
    return send(lane, channel, bytes, offset, length);
  }

  /** The bytes sent on a lane that the peer has not acknowledged. */
  long backlog(Lane lane);

  /**
   * For {@link Receiver#onFrame} of a live frame: the peer queued it at most this many nanoseconds
   * ago. The bound comes from pings, and so is about half a second even on a quick link.
   */
  default long lag() {
    return 0;
  }

  /**
   * From any thread: a live frame that has yet to be delivered was queued at most this many
   * nanoseconds ago.
   */
  default long unaccountedFor() {
    return Long.MAX_VALUE;
  }

  /**
   * Whether the peer has not been heard for half of a {@linkplain Receiver#onLongSilence long
   * silence}.
   */
  default boolean isFallingSilent() {
    return false;
  }

  /** Whether it has not been heard for {@link Timing#SILENCE}. */
  default boolean isSilent() {
    return false;
  }

  /** Whether senders should hold back. Cheap enough to ask at every send; false once ended. */
  boolean isCongested(Lane lane);

  /**
   * Runs a short task once, when the lane is not congested or the stream has ended: at once, or
   * later on the network's thread.
   */
  void whenClear(Lane lane, Runnable task);

  /**
   * For {@link Receiver#onFrame}: the peer gets no more credit on that frame's lane while this
   * holds, so at most a window follows. The test runs on the network's thread, and must be the same
   * object each time. A live frame that then waits for 4 s still ends the stream.
   */
  default void holdPeerWhile(Predicate<Lane> isFull) {}

  /**
   * How many more bytes of what can wait this node's streams take, all together. A lane that is not
   * congested does not say that, and one large frame for each peer could exceed the node's budget.
   */
  default long roomInNode() {
    return Long.MAX_VALUE;
  }

  /** False from the moment that sends are refused, which may precede {@link Receiver#onEnded}. */
  boolean isOpen();

  /**
   * Ends the stream at both ends; what is queued may be lost. Sends are refused from now on, and
   * {@link Receiver#onEnded} follows in a later step of the network's thread.
   */
  void end(String reason);
}
