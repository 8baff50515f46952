package dev.troupe.cluster.protocol;

/**
 * A message of several protocols that speak to each other. Those from one protocol to another keep
 * their order.
 */
public interface Addressed {
  /** The name of the protocol that gets it. */
  String receiver();

  /** Which protocol gets a message that the one of this name sends. */
  static String receiverOf(Object message, String sender) {
    return message instanceof Addressed addressed ? addressed.receiver() : sender;
  }
}
