package dev.troupe.topics;

/**
 * A topic has older messages, but cannot tell whether they are from after the limit that {@link
 * Subscribable#history} was given. That follows only a restore, and asking again does not help.
 */
public final class HistoryWithheldException extends TopicUnavailableException {
  private static final long serialVersionUID = 1;

  /** With a message that names the topic and the limit. */
  public HistoryWithheldException(String message) {
    super(message);
  }
}
