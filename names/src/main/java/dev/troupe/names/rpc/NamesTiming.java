package dev.troupe.names.rpc;

import java.time.Duration;

/**
 * The times of claiming, of sending by name and of moving. They depend on each other and on the
 * promises, and {@code TimingTest} checks how.
 */
public final class NamesTiming {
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

  /** The longest stop timeout on a node that closes, which must still pass unhandled mail on. */
  public static final Duration WORK_IN_A_CLOSE = Duration.ofSeconds(30);

  /** What a process that moves has left once its next owner closes, which must pass its mail on. */
  public static final Duration HASTENED = Duration.ofSeconds(5);

  /** How long unhandled mail waits for room on its next node. Then what fits is passed on. */
  public static final Duration FOR_ROOM = Duration.ofSeconds(30);

  /** The same if either node closes. */
  public static final Duration FOR_ROOM_IN_A_CLOSE = Duration.ofSeconds(3);

  /** How long a message waits for an entity: for a node to be lost, and then its next owner. */
  public static final Duration ENTITY_LOOK_UP = Duration.ofSeconds(10);

  /** How long after its send a message that a fault has delayed waits for a successor to start. */
  public static final Duration FATE = Duration.ofSeconds(14);

  /** How long a message waits for the holder of a registered name. */
  public static final Duration REGISTERED_LOOK_UP = Duration.ofMillis(4800);

  /** How long a monitor waits for a holder. Its signal is due after 5 s. */
  public static final Duration MONITOR_LOOK_UP = Duration.ofSeconds(4);

  /**
   * A fast sender waits this long for the holder to be found, and only then runs into the bound.
   */
  public static final Duration WAIT_FOR_A_HOLDER = Duration.ofSeconds(5);

  /** How long a node tries to win a name. With a tick to spare, a registration ends within 5 s. */
  public static final Duration CLAIM = Duration.ofMillis(4800);

  /** A request for an entity tries for so long: for a node to be lost, and then its next owner. */
  public static final Duration SEARCH = Duration.ofSeconds(10);

  /** The same for one that must sit out a partition. */
  public static final Duration LONG_SEARCH = Duration.ofMinutes(1);

  /**
   * The ledger is trusted once all members have been in reach for so long. Its replicas converge
   * within 3 s.
   */
  public static final Duration TO_CALM_DOWN = Duration.ofSeconds(4);

  /** A drain aims to end within this, which is half of what a node has after SIGTERM. */
  public static final Duration DRAIN = Duration.ofSeconds(30);

  private NamesTiming() {}
}
