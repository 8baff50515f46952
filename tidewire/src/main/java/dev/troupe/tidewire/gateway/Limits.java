package dev.troupe.tidewire.gateway;

import dev.troupe.process.HeapShare;
import java.time.Duration;

/**
 * What one client may take of a node.
 *
 * @param framesPerSecond in the long run; a frame counts once more for each KiB that it holds
 * @param signInWithin from the moment that it connects
 * @param maxSilence after half of this it is pinged
 * @param maxStall how long it may read nothing while much waits for it, and six times that in a
 *     replay
 * @param maxUnread bytes that may wait for one client, beyond what the kernel holds
 * @param maxUnreadOfAll past this, clients are allowed next to nothing unread
 */
public record Limits(
    int framesPerSecond,
    Duration signInWithin,
    Duration maxSilence,
    Duration maxStall,
    long maxUnread,
    long maxUnreadOfAll) {
  /** As {@code docs/protocol.md} lists them. */
  public static final Limits DEFAULT =
      new Limits(
          50,
          Duration.ofSeconds(10),
          Duration.ofSeconds(60),
          Duration.ofSeconds(10),
          1 << 20,
          HeapShare.APPLICATION.bytes() / 3 * 2);

  /** The longest post fits even if all that is not ASCII is escaped, at 12 bytes for an emoji. */
  static final int MAX_MESSAGE_BYTES = 64 << 10;

  /** Of each budget for sign-ins. Once parsed, bytes take up to five times their number. */
  static final int SIGN_IN_BYTES = Math.clamp(HeapShare.STRANGERS.bytes() / 2, 2 << 20, 1 << 30);

  static final int MAX_STRANGERS = 2000;
  static final int SOCKETS_FOR_REFUSALS = 256;
  static final int MAX_CONNECTIONS = 250_000;
  static final int MAX_CONNECTIONS_OF_USER = 32;

  /** Checks the rate, which an operator may set. */
  public Limits {
    if (framesPerSecond < 10) {
      throw new IllegalArgumentException("Allow at least 10 frames a second");
    }
  }

  /** With another rate. */
  public Limits withFramesPerSecond(int rate) {
    return new Limits(rate, signInWithin, maxSilence, maxStall, maxUnread, maxUnreadOfAll);
  }
}
