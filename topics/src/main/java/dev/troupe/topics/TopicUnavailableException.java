package dev.troupe.topics;

/** A topic's owner could not be reached in time, or this node cannot read what it gave. */
public sealed class TopicUnavailableException extends RuntimeException
    permits HistoryWithheldException {
  private static final long serialVersionUID = 1;

  /** With a message that says what happened. */
  public TopicUnavailableException(String message) {
    super(message);
  }
}
