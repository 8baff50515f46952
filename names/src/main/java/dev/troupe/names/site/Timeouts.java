package dev.troupe.names.site;

import java.time.Duration;

/**
 * The times of sending by name and of moving. They depend on each other and on the promises, and
 * {@code TimeoutsTest} checks how.
 */
public final class Timeouts {
  /** The longest that a sender waits for a try to commit, before that is called off. */
  public static final Duration TRY = Duration.ofSeconds(1);

  /** The same for the last try, which waits for no work, but must get past slow nodes. */
  public static final Duration LAST_TRY = Duration.ofSeconds(2);

  /** How long a try that may be about to commit keeps out a sender that is in a hurry. */
  public static final Duration HURRY = Duration.ofMillis(50);

  /** How long a sender waits for an activation to end or start, before it gets the successor. */
  public static final Duration SUCCESSOR = Duration.ofMillis(50);

  /** From the end of a process's stop timeout until it is killed. */
  public static final Duration STOP_HOOK = Duration.ofSeconds(5);

  private Timeouts() {}
}
