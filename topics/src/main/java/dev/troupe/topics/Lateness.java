package dev.troupe.topics;

import java.time.Duration;

/**
 * How far this node is behind with what it owes its subscribers, whatever the cause. A thread that
 * is no worker looks ten times a second. Thread-safe.
 *
 * <p>The node has <i>lapsed</i> once a message or a {@link Event.Suspended} has been owed for 4 s
 * and still waits for a worker, on its way to a subscriber or past one forwarder. It has too if it
 * is 4 s behind with reading from all other nodes. A node that gets under a third of its cores
 * lapses sooner, after 2 s at the soonest. The lapse ends once the {@link #backlog} has been under
 * a second for a second. A process that is slow or blocked by itself does not count. Nor does one
 * that is held back among many of its kind that compute, unless the node is short of cores.
 *
 * <p>A lapse suspends those who have {@linkplain Subscribable#subscribe subscribed}, and each
 * {@link Reader}. Their messages go on, and they are live again at its end. But a process hears of
 * it only in a turn, and a subscriber after the mail that it has. So whoever serves clients
 * {@linkplain #watch watches} from outside, and tells them.
 */
public interface Lateness {
  /** The longest that such work had waited on this node, at the last look. */
  Duration backlog();

  /** Whether the node had lapsed at the last look. */
  boolean hasLapsed();

  /**
   * Runs an action after each look, on the thread that looks. It must not wait for a process. A
   * simulated node never looks.
   */
  Subscription watch(Runnable action);
}
