package dev.troupe.topics.time;

import java.time.Duration;

/**
 * The times of topics that must fit each other, the promises and those of names, in nanoseconds.
 * {@code TimingTest} checks how.
 */
public final class TopicTiming {
  /**
   * For so long a live reader may lack a message without being told, for all causes together. A
   * move takes far less. The rest of the promised 5 s is for the queues on the way to the reader.
   */
  public static final long SUSPEND_AFTER = Duration.ofSeconds(2).toNanos();

  /**
   * From a link's long silence until its readers are told, if the next owner is likely to have
   * their topics by then. The rest of the promised 5 s is for telling them.
   */
  public static final long AWAIT_NEXT_OWNER = Duration.ofMillis(1250).toNanos();

  /** A node that has owed a subscriber anything for so long has lapsed. The rest is for telling. */
  public static final long LAPSE_AFTER = Duration.ofSeconds(4).toNanos();

  /** A node whose work waits for less than this, and has done so for as long, has caught up. */
  public static final long SHORT_BACKLOG = Duration.ofSeconds(1).toNanos();

  /**
   * What counts as the way of a link's long silence or end, although a silence is longer. A lapse
   * interrupts the bystanders too, so it comes only when a death's own signals have all but used up
   * the promised 5 s.
   */
  public static final long WAY_OF_A_LOST_LINK = Duration.ofMillis(1500).toNanos();

  /** Nobody is live before the first attachment, and that may have to wait behind a recovery. */
  public static final long SUSPEND_NEW_AFTER = Duration.ofMillis(4500).toNanos();

  /**
   * So often a relay checks that its look-up still stands in line. A link ends after 3 s of
   * silence, and P2 allows 5 s.
   */
  public static final long BETWEEN_LOOKS_AT_THE_LINE = Duration.ofMillis(1500).toNanos();

  /** Live topics wait while a page is read, and must hear of a loss within 5 s. */
  public static final long LONGEST_ON_A_PAGE = Duration.ofMillis(200).toNanos();

  /**
   * The node that starts a subscriber again tells the others within about a second if it is late.
   * But that node may first stall for up to 4 s, and still be taken to be in reach.
   */
  public static final long SUBSCRIBER_MISSED_FOR = Duration.ofSeconds(6).toNanos();

  /** A relay's look-up of the owner may stand in line for a minute. */
  public static final long RELAYS_ATTACH_WITHIN = Duration.ofSeconds(70).toNanos();

  /** A relay's look-up may take a minute, and name this node only then. */
  public static final long NEXT_OWNER_REMEMBERED_FOR = Duration.ofSeconds(70).toNanos();

  /**
   * A next owner gives up once the previous owner has answered none of its questions for so long.
   */
  public static final long PATIENCE_OF_A_NEXT_OWNER = Duration.ofSeconds(30).toNanos();

  /** A next owner that has been silent for so long will not come. */
  public static final long SEALED_LOG_KEPT_FOR = Duration.ofSeconds(10).toNanos();

  /**
   * An answer may be long on its way to a next owner that is in reach, and so may its next
   * question.
   */
  public static final long SEALED_LOG_KEPT_IN_REACH = Duration.ofSeconds(40).toNanos();

  /** Retries and suspended subscribers need the messages of so long ago. */
  public static final long RECENT = Duration.ofSeconds(10).toNanos();

  /**
   * A key is known for so long even if its message is evicted, since a retry may still come. That
   * is the promised 15 s, and the rest of the JavaScript client's patience. As much again is for a
   * retry that is held up on its way.
   */
  public static final long KEY_OUTLASTS_EVICTION = Duration.ofSeconds(40).toNanos();

  /** The same in a durable topic, which promises a minute. */
  public static final long DURABLE_KEY_LASTS = Duration.ofSeconds(120).toNanos();

  /**
   * Each key is kept so much longer still, for a retry that has reached the cluster in time. What
   * {@link #LONGEST_TRY} leaves of that is for the application's own queues.
   */
  public static final long KEY_GRACE = Duration.ofSeconds(15).toNanos();

  /** A ticket that is older is not published once its topic has forgotten any further key. */
  public static final long LONGEST_TRY = Duration.ofSeconds(5).toNanos();

  /** For so long after a stored message, its topic's next owner may need its key. */
  public static final Duration DURABLE_KEYS_NEEDED =
      Duration.ofNanos(DURABLE_KEY_LASTS + KEY_GRACE);

  private TopicTiming() {}
}
