package dev.troupe.tidewire.chat;

import java.time.Duration;

/**
 * The times that let nothing appear after a removal or an erasure. {@code TimingTest} checks how
 * they fit each other, and those of the logs.
 */
public final class ChatTiming {
  /**
   * For so long a room takes a session's word that its user is a member. After that it reads the
   * user's record itself.
   */
  public static final Duration STANDING_LASTS = Duration.ofMillis(1500);

  /** A post that has taken longer to reach a durable room is turned away. */
  public static final Duration LONGEST_WAY = Duration.ofSeconds(4);

  /** For so long the hooks may check a post. */
  public static final Duration LONGEST_CHECK = Duration.ofSeconds(30);

  /**
   * A room that moves gives up a check that has taken so long. Its post has been answered as
   * unconfirmed, so its author sends it again.
   */
  public static final Duration CHECK_IN_A_MOVE = Duration.ofSeconds(3);

  /** A post is refused once it is so old, whatever it has waited for in its room. */
  public static final Duration OLDEST_POST = Duration.ofMinutes(1);

  /** By then a post that has its place is on disk, or its room has given up. */
  public static final Duration TO_COMMIT = Duration.ofSeconds(5);

  /** An erasure waits so long for what is on its way, between closing and deleting. */
  public static final Duration TO_DRAIN = Duration.ofSeconds(5);

  /** A node that was told to stand by for closing a user no longer does it after this time. */
  public static final Duration STANDS_BY_FOR = Duration.ofSeconds(4);

  /** For at least so long a node knows that it has closed a user. */
  public static final Duration CLOSURE_KEPT = Duration.ofMinutes(2);

  private ChatTiming() {}
}
