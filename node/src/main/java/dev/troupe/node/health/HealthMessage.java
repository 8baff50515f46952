package dev.troupe.node.health;

/** Healthy nodes send none of these. */
public sealed interface HealthMessage {
  /** The sender's packets to the receiver were lost or held up in the last second. */
  record Complaint() implements HealthMessage {}

  /**
   * The sender is sick, and wants to rest or to go on resting. It asks each second.
   *
   * @param delayNanos how long its queues take if it lacks cores, and otherwise its syncs
   */
  record Request(Ailment ailment, long delayNanos, long sentAt) implements HealthMessage {}

  /** The sender keeps one of its places for the receiver, for a lease from that request on. */
  record Grant(long requestSentAt) implements HealthMessage {}

  /** The sender's places are taken. */
  record Full() implements HealthMessage {}

  /** The sender needs no place any more. */
  record Withdrawal() implements HealthMessage {}
}
