package dev.troupe.cluster.protocol;

/** A message of several protocols that speak to each other. */
public interface Addressed {
  /** The name of the protocol that gets it. */
  String receiver();

  /** Whether it is first offered to {@link Protocol#onArrival}, and so may overtake others. */
  boolean skipsTheLine();

  /** The same for any message. */
  static boolean skipsTheLine(Object message) {
    return message instanceof Addressed addressed && addressed.skipsTheLine();
  }

  /** Which protocol gets a message that the one of this name sends. */
  static String receiverOf(Object message, String sender) {
    return message instanceof Addressed addressed ? addressed.receiver() : sender;
  }
}
