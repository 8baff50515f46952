package dev.troupe.topics.wire;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Update;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that goes between nodes, apart from {@linkplain Frame frames}. Each attempt of a relay to
 * attach has a number of its own, {@code attachment}, so that nothing is mistaken for part of a
 * later one.
 */
public sealed interface TopicMessage {
  /** From a relay. */
  sealed interface ToOwner extends TopicMessage {
    TopicName topic();

    long attachment();
  }

  /** From an owner. These and its frames have one order, but a page may be overtaken. */
  sealed interface ToRelay extends TopicMessage {
    long attachment();
  }

  /**
   * Asks for {@link Head} and then every frame. It also ends a {@link Pause}.
   *
   * @param lastEpoch the last that the relay has heard of, or {@link #NO_EPOCH}
   */
  record Attach(TopicName topic, long attachment, long lastEpoch) implements ToOwner {
    public static final long NO_EPOCH = 0;
  }

  /** The relay has more frames queued than it should. The owner leaves out the next ones. */
  record Pause(TopicName topic, long attachment) implements ToOwner {}

  /** Answers a {@link Probe}, and says how many subscribers the relay has. */
  record Probed(TopicName topic, long attachment, int subscribers) implements ToOwner {}

  record Detach(TopicName topic, long attachment) implements ToOwner {}

  /**
   * Asks for a {@link Page}, or {@link NotYet}. A relay has one of these open at most.
   *
   * @param isUrgent whether live work waits for it
   * @param enoughBytes the page ends with the message that takes it to so many
   */
  record Fetch(TopicName topic, long attachment, Position after, boolean isUrgent, int enoughBytes)
      implements ToOwner {
    /** No topic has this position. The page that follows it has the head, and no messages. */
    public static final Position HEAD_ONLY = new Position(Attach.NO_EPOCH, Long.MAX_VALUE);
  }

  record Head(long attachment, Position position, Update.@Nullable Succession succession)
      implements ToRelay {}

  /**
   * The owner leaves out the frames from here on, until its next {@link Head}.
   *
   * @param nanosAgo how long this may have been on its way. The receiving link fills it in.
   */
  record Paused(long attachment, long nanosAgo) implements ToRelay {}

  /** Asks for {@link Probed} once the readers have had their turns for the frames before it. */
  record Probe(long attachment) implements ToRelay {}

  /**
   * Messages that follow {@code after}, and the offset of the owner's newest.
   *
   * @param epochs see {@link Update.Page#epochs}
   */
  record Page(
      long attachment, Position after, long head, List<Position> epochs, List<Bytes> messages)
      implements ToRelay {
    /** The head of a page whose epoch has ended. No reader reaches it. */
    public static final long IN_A_LATER_EPOCH = Long.MAX_VALUE - 1;
  }

  /** Answers a fetch whose first message is still on the previous owner. The relay asks again. */
  record NotYet(long attachment) implements ToRelay {}

  /**
   * The sender does not own the topic, or does so no longer.
   *
   * @param nextOwner who is likely to own it next
   * @param lost whether it gave the topic up against its will
   */
  record Ended(long attachment, @Nullable NodeId nextOwner, boolean lost) implements ToRelay {}

  /**
   * How the request with this ticket's number has ended.
   *
   * @param isFull whether its sender would have refused it for any of its durable topics
   */
  record Outcome(long ticket, Receipt receipt, boolean isFull) implements TopicMessage {}

  /** A topic's next owner needs nothing more of this epoch. */
  record Copied(TopicName topic, long epoch) implements TopicMessage {}

  /** The sender has begun to drain, or has called that off. See {@link Link#isGivenUp}. */
  record Draining(boolean isDraining) implements TopicMessage {}

  /** Answers {@link Draining}. */
  record DrainHeard(boolean isDraining) implements TopicMessage {}

  /** Whether the sender has relays that are not attached. See {@link OwnerSearches}. */
  record Searching(boolean isSearching) implements TopicMessage {}

  /**
   * Asks for a {@link Pong} at once, to time the live lane's queues or to {@linkplain Link#confirm
   * confirm} its frames.
   */
  record Ping(long round) implements TopicMessage {}

  /**
   * It follows all that its sender had sent on the live lane.
   *
   * @param calmPerSecond how many requests a second its sender was asked to admit in its last calm
   * @param holdsAllNames whether no other node could own any topic that it had yet to end. Release
   *     0.1.0 never says so.
   * @param keepsUp whether its sender admits all its requests with no long wait. Nor this.
   */
  record Pong(long round, long calmPerSecond, boolean holdsAllNames, boolean keepsUp)
      implements TopicMessage {}

  /** See {@link LatestTime}. */
  record Time(long micros) implements TopicMessage {}

  /** See {@link PeerClocks}. */
  record SteadyTime(long nanos) implements TopicMessage {}

  /** See {@link Link#ask}. */
  record Asked(long number, TopicQuestion question) implements TopicMessage {}

  record Answered(long number, TopicAnswer answer) implements TopicMessage {}
}
