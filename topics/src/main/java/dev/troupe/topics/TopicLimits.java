package dev.troupe.topics;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one durable topic keeps, be that more or less than its kind's {@link Durability}.
 *
 * @param age null for that of its kind
 * @param bytes null for those of its kind
 */
public record TopicLimits(@Nullable Duration age, @Nullable Long bytes) {
  /** It keeps what its kind does. */
  public static final TopicLimits NONE = new TopicLimits(null, null);

  /** Checks the limits, as for a kind. */
  public TopicLimits {
    if (age != null) {
      var _ = Durability.DEFAULT.withAge(age);
    }
    if (bytes != null) {
      var _ = Durability.DEFAULT.withBytes(bytes);
    }
  }
}
