package dev.troupe.topics;

import dev.troupe.process.TypeName;
import java.util.HexFormat;

/**
 * A place in a topic: that of a message, or the place before an epoch's first.
 *
 * @param epoch a random number that stands for an unbroken run of the topic. It changes only if the
 *     owner's node or lease is lost, or if nobody has used the topic for as long as messages are
 *     retained. That of a durable topic changes only after a restore, or the loss of too many
 *     disks.
 * @param offset rises by one with each message of the epoch; see {@link Numbering}
 */
@TypeName("dev.troupe.topics.Position")
public record Position(long epoch, long offset) {
  /**
   * As the {@linkplain Ticket#after position of a try}, it lies before all that a topic has ever
   * had. So a new key passes only in a durable topic that still has every message, and otherwise
   * gets {@link Receipt#TOO_LATE}.
   */
  public static final Position ORIGIN = new Position(-1, 0);

  private static final int EPOCH_DIGITS = 16;

  /** Refuses a negative offset. */
  public Position {
    if (offset < 0) {
      throw new IllegalArgumentException("An offset cannot be negative, as " + offset + " is");
    }
  }

  /**
   * Reads what {@link #toString} has written.
   *
   * @throws IllegalArgumentException if it is anything else
   */
  public static Position parse(String text) {
    if (text.length() > EPOCH_DIGITS + 1 && text.charAt(EPOCH_DIGITS) == '-') {
      try {
        return new Position(
            HexFormat.fromHexDigitsToLong(text, 0, EPOCH_DIGITS),
            Long.parseLong(text, EPOCH_DIGITS + 1, text.length(), 10));
      } catch (IllegalArgumentException _) {
        // Reported below.
      }
    }
    throw new IllegalArgumentException(
        "A position looks like 9f3c2a7b10e4d586-42. Pass back one that the topic has given");
  }

  /** For clients to keep, such as {@code 9f3c2a7b10e4d586-42}. */
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(epoch) + "-" + offset;
  }
}
