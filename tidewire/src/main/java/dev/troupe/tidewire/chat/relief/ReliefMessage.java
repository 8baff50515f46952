package dev.troupe.tidewire.chat.relief;

import dev.troupe.process.Pid;

/** What the nodes' {@link Broker}s tell each other. Once they have met, calm ones say nothing. */
public sealed interface ReliefMessage {
  /** The sender is its node's broker. */
  record Hello(Pid<ReliefMessage> sender) implements ReliefMessage {}

  /**
   * The sender is pressed, and asks in each round how the receiver fares.
   *
   * @param idleShare it wants room only from a node that has more idle cores, so none if this is 1
   */
  record Ask(Pid<ReliefMessage> sender, double idleShare) implements ReliefMessage {}

  /** The answer of a node that takes clients. */
  record Offer(Pid<ReliefMessage> sender, Vacancy vacancy) implements ReliefMessage {}

  /** The receiver's own node has ended a round. */
  record Round() implements ReliefMessage {}
}
