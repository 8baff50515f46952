package dev.troupe.cluster.stream;

/** One TCP connection, or an attempt at one. It delivers a prefix of the bytes written. */
public interface Connection {
  /** Is told what happens to a connection. */
  interface Listener {
    /** The connection is established, whichever end dialed. Nothing is written before this. */
    void onConnected();

    /** The next bytes, cut anywhere. They are valid only during the call. */
    void onBytes(byte[] bytes, int offset, int length);

    /** The attempt failed, the connection broke or the other end closed it. */
    void onClosed(String why);

    /** The other machine has answered the attempt: nothing listens there. It also closes. */
    default void onRefused() {}
  }

  /**
   * Queues bytes, which the caller never changes afterwards. The caller bounds how many are under
   * way.
   */
  void write(byte[] bytes, int offset, int length);

  /** Sends what is queued. */
  void flush();

  /** Closes, after what was flushed if that can be sent at once. Later calls are ignored. */
  void close();

  /** Whether it leads through another node. See {@link Detours}. */
  default boolean isDetour() {
    return false;
  }

  /** Whether some packets got through since the last call, but many were lost or held up. */
  default boolean hasBeenPoor() {
    return false;
  }

  /** The other end's address, for the log. */
  String remote();

  /** Like {@link #remote}, but it differs between the addresses that one host name stands for. */
  default String resolved() {
    return remote();
  }
}
