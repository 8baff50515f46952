package dev.troupe.topics;

import java.time.Duration;
import java.util.Objects;

/**
 * How a kind of {@linkplain PubSub#durableTopics durable topic} keeps its messages on disk.
 *
 * <p>A changed age or size holds for all topics of the kind, also those that nobody uses. While the
 * nodes differ, the larger one holds. That includes a node that is away, even once it has been
 * removed for its silence. Its limit ends when it is drained or declared {@code down}, or when the
 * limit is lowered after its removal so that all members that declare the kind have one value.
 *
 * <p>Age is judged by the clocks of most nodes, and nothing is deleted while most are out of reach.
 * A message with a retry key is kept for at least 135 s, and so are the messages after it.
 *
 * @param age after which a message is deleted
 * @param bytes for each topic. Beyond that its oldest messages are deleted.
 * @param numbering where a new topic's offsets begin. After a restore they go on from there or from
 *     the backup's last, whichever is higher
 * @param isAgeStated if not, the age that the cluster has had for the kind holds if that is longer
 * @param isSizeStated the same for the bytes
 */
public record Durability(
    Duration age, long bytes, Numbering numbering, boolean isAgeStated, boolean isSizeStated) {
  /** A day and 64 MiB for each topic, or what the cluster has had for the kind if that is more. */
  public static final Durability DEFAULT =
      new Durability(Duration.ofDays(1), 64 << 20, Numbering.FROM_ONE, false, false);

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

  /** With both limits stated. */
  public Durability(Duration age, long bytes, Numbering numbering) {
    this(age, bytes, numbering, true, true);
  }

  /** A copy with another age, for when your own option is left out. It lowers no earlier one. */
  public Durability withAgeOfAtLeast(Duration other) {
    return new Durability(other, bytes, numbering, false, isSizeStated);
  }

  /** A copy with another age. */
  public Durability withAge(Duration other) {
    return new Durability(other, bytes, numbering, true, isSizeStated);
  }

  /** A copy with another size for each topic. */
  public Durability withBytes(long other) {
    return new Durability(age, other, numbering, isAgeStated, true);
  }

  /** A copy with another numbering. */
  public Durability withNumbering(Numbering other) {
    return new Durability(age, bytes, other, isAgeStated, isSizeStated);
  }
}
