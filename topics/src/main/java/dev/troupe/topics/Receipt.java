package dev.troupe.topics;

/** How a request to publish has ended. */
public sealed interface Receipt {
  /**
   * This request published nothing, but an earlier one with its key may have: the topic no longer
   * has all keys since the {@linkplain Ticket#after position} that it brought. Do not try again,
   * unless you have read on from there without meeting the key, and bring that later position.
   */
  Rejected TOO_LATE = new Rejected("too_late");

  /**
   * It has this position.
   *
   * @param repeat whether an earlier request with the same key had published it
   */
  record Accepted(Position position, boolean repeat) implements Receipt {}

  /**
   * This request published nothing, because its node or the topic is too far behind. Try again
   * later.
   *
   * @param retryAfterMillis how long to wait at least. It grows while the topic stays too busy.
   */
  record Overloaded(long retryAfterMillis) implements Receipt {
    /** With the shortest wait. */
    public Overloaded() {
      this(20);
    }
  }

  /**
   * This request published nothing, because the entity {@linkplain Publisher#reject would not}, or
   * it came {@linkplain #TOO_LATE too late}.
   */
  record Rejected(String why) implements Receipt {}

  /** No answer came in time, so it may or may not be published. Try again with the same key. */
  record Unconfirmed() implements Receipt {}
}
