package dev.troupe.names.rpc;

import dev.troupe.process.runtime.SenderOutbox;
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

  /** How long a heavy sender waits for room in a successor's mailbox, after each allowance. */
  public static final Duration HOLD_BACK = Duration.ofSeconds(1);

  /** From the end of a process's stop timeout until it is killed. */
  public static final Duration STOP_HOOK = Duration.ofSeconds(5);

  /** How long a message waits for an entity: for a node to be lost, and then its next owner. */
  public static final Duration ENTITY_LOOK_UP = Duration.ofSeconds(10);

  /** How long after its send a message that a fault has delayed waits for a successor to start. */
  public static final Duration FATE = Duration.ofSeconds(14);

  /** How long a message waits for the holder of a registered name. */
  public static final Duration REGISTERED_LOOK_UP = Duration.ofMillis(4800);

  /** How long a monitor waits for a holder. Its signal is due after 5 s. */
  public static final Duration MONITOR_LOOK_UP = Duration.ofSeconds(4);

  /** How long a process that has ended waits for its look-ups. Shared state needs it too. */
  public static final Duration AFTER_THE_END = SenderOutbox.AFTER_THE_END;

  private Timeouts() {}
}
