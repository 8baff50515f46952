package dev.troupe.topics;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a subscription begins.
 *
 * @param position the last that the subscriber has had, or null to begin when it turns live
 * @param limit see {@link #notBefore}
 */
public record From(@Nullable Position position, @Nullable Position limit) {
  /** With the first message after {@link Event.Live}. */
  public static From now() {
    return new From(null, null);
  }

  /**
   * With the message after this position. If that is too old, forged or from another topic, a
   * {@link Event.Gap} comes first, and then all that is retained.
   */
  public static From after(Position position) {
    return new From(Objects.requireNonNull(position, "position"), null);
  }

  /**
   * Withholds all that was published up to {@code joinedAt}, whatever the position claims. Use it
   * whenever the position comes from a client. It needs no clocks.
   *
   * @param joinedAt what {@link Subscribable#head} said when the subscriber was allowed in
   */
  public From notBefore(Position joinedAt) {
    return new From(position, Objects.requireNonNull(joinedAt, "joinedAt"));
  }
}
