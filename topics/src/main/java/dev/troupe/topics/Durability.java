package dev.troupe.topics;

import java.time.Duration;
import java.util.Objects;

/**
 * How a kind of {@linkplain PubSub#durableTopics durable topic} keeps its messages on disk.
 *
 * @param age after which a message is deleted
 * @param bytes for each topic. Beyond that its oldest messages are deleted.
 * @param numbering where a new topic's offsets begin. After a restore they go on from there or from
 *     the backup's last, whichever is higher
 */
public record Durability(Duration age, long bytes, Numbering numbering) {
  /** A day, and 64 MiB for each topic. */
  public static final Durability DEFAULT =
      new Durability(Duration.ofDays(1), 64 << 20, Numbering.FROM_ONE);

  /** Checks the limits. */
  public Durability {
    Objects.requireNonNull(numbering, "numbering");
    if (age.compareTo(Duration.ofSeconds(1)) < 0 || age.toDays() > 36_500) {
      throw new IllegalArgumentException("Keep messages for 1 s to 100 years, not for " + age);
    }
    if (bytes < 1024) {
      throw new IllegalArgumentException("Keep 1 KiB of a topic at least, not " + bytes + " bytes");
    }
  }

  /** A copy with another age. */
  public Durability withAge(Duration other) {
    return new Durability(other, bytes, numbering);
  }

  /** A copy with another size for each topic. */
  public Durability withBytes(long other) {
    return new Durability(age, other, numbering);
  }

  /** A copy with another numbering. */
  public Durability withNumbering(Numbering other) {
    return new Durability(age, bytes, other);
  }
}
