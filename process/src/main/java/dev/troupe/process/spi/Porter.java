package dev.troupe.process.spi;

/**
 * Takes the messages that other nodes {@linkplain AnyPid#entrust entrust} to this one, for a name
 * that they believe to be held here.
 *
 * <p>Invariant: such a message enters its receiver's mailbox at its place in the stream, or never.
 */
public interface Porter {
  /** For the sender. Exactly one of these is called, on a worker. */
  interface Outcome {
    /** The message is in its receiver's mailbox. */
    void onTaken();

    /** The message has not been delivered, and never will be. */
    void onReturned();

    /** The stream has ended, so the message may or may not have been delivered. */
    void onUnknown();
  }

  /** Delivers now or returns false. The network's thread calls this, so it must be brief. */
  boolean take(String name, Object message, int bytes);
}
