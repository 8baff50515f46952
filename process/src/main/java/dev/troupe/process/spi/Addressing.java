package dev.troupe.process.spi;

/** How a message has found its receiver. The order of the constants is part of the protocol. */
public enum Addressing {
  /** It is for this very process. So is a call by name, which ends with the process that it met. */
  BY_PID,
  /** It is for whoever has the name, so an entity's successor may take it. */
  BY_NAME,
  /** It was sent by name to an earlier run, and so is older than all other mail. */
  INHERITED
}
