package dev.troupe.cluster.stream;

/**
 * Takes what one stream brings for one channel. All calls come from the network's one thread, which
 * also answers every peer's pings: none may block or take long.
 */
public interface Receiver {
  /** For a channel that a node has no use for. */
  static Receiver discarding() {
    return new Receiver() {
      @Override
      public void onFrame(byte[] bytes, int offset, int length) {}

      @Override
      public void onEnded(StreamEnding ending) {}
    };
  }

  /**
   * The other end has opened the stream too, so whatever is sent there from now on arrives here, or
   * else the stream ends. The two ends never open at the same instant, and until this call the
   * other node may still be dropping what it has for this one. It comes before the first frame, and
   * not at all if the stream ends first.
   */
  default void onEstablished() {}

  /**
   * The next frame of some lane. The bytes are valid only during the call. Throw if they cannot be
   * decoded: the stream then ends, with the exception's message as the reason.
   */
  void onFrame(byte[] bytes, int offset, int length);

  /** No further frame is at hand, so whatever has been gathered from the last ones is due. */
  default void onFramesEnd() {}

  /** Nothing has come for {@link Timing#LONG_SILENCE}, so the stream will probably end. */
  default void onLongSilence() {}

  /** The peer has fallen silent just when it was about to lose another; see {@link CutWarnings}. */
  default void onOverdue() {}

  /**
   * The last call. By now {@link Stream#send} refuses, and the next stream to a node of this name
   * opens only after this returns.
   */
  void onEnded(StreamEnding ending);
}
