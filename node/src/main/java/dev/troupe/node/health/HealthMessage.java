package dev.troupe.node.health;

/** Healthy nodes send none of these, once they have started. */
public sealed interface HealthMessage {
  /** The sender's packets to the receiver were lost or held up in the last second. */
  record Complaint() implements HealthMessage {}

  /**
   * The sender is sick, and wants to rest or to go on resting. It asks each second.
   *
   * @param delayNanos how long its queues take if it lacks cores, and otherwise its syncs
   */
  record Request(Ailment ailment, long delayNanos, long sentAt) implements HealthMessage {}

  /**
   * The sender keeps one of its places for the receiver, for a lease from that request on.
   *
   * @param isFull whether it has no room for more clients
   */
  record Grant(long requestSentAt, boolean isFull) implements HealthMessage {}

  /** The sender's places are taken. */
  record Full() implements HealthMessage {}

  /** The sender needs no place any more. */
  record Withdrawal() implements HealthMessage {}

  /** Whether the sender has yet to serve its seats. One that says nothing does serve them. */
  record Phase(boolean isStarting) implements HealthMessage {}
}
