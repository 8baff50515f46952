package dev.troupe.process;

/**
 * A message that was sent by name, and never left its sender's node.
 *
 * @param reason {@link Reason#NO_PROCESS} if nobody held the name, {@link Reason#NO_CONNECTION} if
 *     no holder could be reached in time, or else why the holder could not take it
 */
public record Undelivered(Recipient<?> recipient, Object message, Reason reason) {}
