package dev.troupe.tidewire.chat;

import org.jspecify.annotations.Nullable;

/**
 * What a {@linkplain Hooks#checkPost check} says of a post.
 *
 * @param reason what the author of a refused post is told, if anything
 */
public record Ruling(boolean isAllowed, @Nullable String reason) {
  /** The most code points of a reason. */
  public static final int MAX_REASON_LENGTH = 500;

  /** The post may be published. */
  public static final Ruling ALLOWED = new Ruling(true, null);

  /** It may not, and no reason is given. */
  public static final Ruling REFUSED = new Ruling(false, null);

  /** Cuts a reason that is too long. */
  public Ruling {
    if (reason != null && reason.codePointCount(0, reason.length()) > MAX_REASON_LENGTH) {
      reason = reason.substring(0, reason.offsetByCodePoints(0, MAX_REASON_LENGTH));
    }
  }

  /** It may not, and its author is told why. */
  public static Ruling refused(String reason) {
    return new Ruling(false, reason);
  }
}
