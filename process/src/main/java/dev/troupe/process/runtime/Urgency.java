package dev.troupe.process.runtime;

/** How badly messages need an overdraft, and so how far they may fill their receiver's node. */
public enum Urgency {
  /** They can wait. They get room up to half the node's budget, where pacing stops too. */
  CAN_WAIT,

  /** A signal that is soon due waits for them, or a closing node. They get room up to the brim. */
  SIGNAL_WAITS,

  /** They come whatever the answer, so a refusal would keep nothing out of the node. */
  ON_THEIR_WAY
}
