package dev.troupe.process.message;

/**
 * A message that was sent within a trace. Mailboxes, outboxes and streams take it for the message
 * itself, so none of them needs room for a trace. It is unwrapped before the application sees it,
 * also on a node that observes nothing.
 */
public record Traced(Object message, Trace trace) implements Trace.Carrier {
  /** The message that the application has sent. */
  public static Object unwrap(Object message) {
    return message instanceof Traced traced ? traced.message : message;
  }
}
