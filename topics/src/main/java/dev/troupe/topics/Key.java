package dev.troupe.topics;

/**
 * Tells a retry from a new message. It is published with the message, so that receivers can drop a
 * repeat that a new epoch has let through.
 *
 * @param publisher whose key it is, so that nobody can use up another's
 * @param id chosen by the publisher, and different for each of its messages
 */
public record Key(String publisher, String id) {
  /** The most characters in each part. */
  public static final int MAX_LENGTH = 255;

  /** Refuses a part that is too long. */
  public Key {
    if (publisher.length() > MAX_LENGTH || id.length() > MAX_LENGTH) {
      throw new IllegalArgumentException("Each part of a key may have 255 characters at most");
    }
  }
}
