package dev.troupe.state.time;

import dev.troupe.state.State;
import java.time.Duration;

/**
 * The times of shared state that must fit each other, the promises and the streams. {@code
 * TimingTest} checks how.
 */
public final class StateTiming {
  /** How long a node may keep a request waiting before another is asked as well. */
  public static final Duration HEDGE = Duration.ofMillis(150);

  /** How long a node that is silent like all the others, or busy but answering, is waited for. */
  public static final Duration SLOW_HEDGE = Duration.ofSeconds(1);

  /** For so long after most nodes have been slow, the wait for one lies between those two. */
  public static final Duration SILENCE_REMEMBERED = Duration.ofSeconds(5);

  /**
   * How long a write looks for the rows that it replaces. It must have time left to be delivered.
   */
  public static final Duration OBSERVE = Duration.ofSeconds(3);

  /** A stream ends after 3 s of silence, and a write that needs its node's answer outwaits that. */
  public static final Duration OBSERVE_WHILE_INCOMPLETE = Duration.ofSeconds(4);

  /** A write that started any later would probably end as unknown, and a refusal is more useful. */
  public static final Duration WRITE_STARTS_WITHIN = State.WRITE_DEADLINE.minusMillis(1_500);

  /**
   * Before the deadline, since each thread that passes the outcome on may have to wait for a core.
   */
  public static final Duration WRITE_ENDS_WITHIN = State.WRITE_DEADLINE.minusMillis(750);

  /** A member that misses an announcement misses the write, so it has as long as a stream lasts. */
  public static final Duration ANNOUNCE = Duration.ofSeconds(3);

  /** So often a node sends the changes of presence for which nobody waits. */
  public static final Duration PRESENCE_BEAT = Duration.ofMillis(200);

  /** How long a read waits for a home. */
  public static final Duration READ = Duration.ofSeconds(5);

  /** How long an agreed read waits for the nodes that may hold what no home has. */
  public static final Duration READ_HOLDERS = Duration.ofSeconds(3);

  /** An agreed read begins no further round after so long. */
  public static final Duration READ_AGREED = Duration.ofSeconds(4);

  /** So often a home shows its followers that it lives. */
  public static final Duration FEED_HEARTBEAT = Duration.ofMillis(250);

  /** Followers move to another home after so much silence. */
  public static final Duration FEED_SILENCE = Duration.ofSeconds(1);

  /** So often a node offers the homes what they may lack. */
  public static final Duration BETWEEN_OFFERS = Duration.ofMillis(750);

  /** In calm, a shard that keeps changing is compared with a home's first offer after so long. */
  public static final Duration BETWEEN_FULL_COMPARISONS = Duration.ofMillis(1_875);

  /** After this long an unanswered pull no longer keeps its shards from being pulled elsewhere. */
  public static final Duration PULL = Duration.ofMillis(500);

  /** P4: connected replicas converge within this time. */
  public static final Duration CONVERGENCE = Duration.ofSeconds(3);

  /** On machines without a spare core it has taken 10 s, and that must cost no right answer. */
  public static final Duration SLOW_CONVERGENCE = Duration.ofSeconds(15);

  private StateTiming() {}
}
