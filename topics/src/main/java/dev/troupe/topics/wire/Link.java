package dev.troupe.topics.wire;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.process.schedule.WorkDate;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The way to one node, perhaps this one. What is sent arrives once and in order, or the link ends.
 * No method blocks. Thread-safe.
 */
public interface Link {
  /**
   * So many nanoseconds after a link has ended or come back, the other node's subscribers should
   * have been restarted or attached again.
   */
  long TO_RECOVER = Duration.ofSeconds(10).toNanos();

  /** A question is given up after so many nanoseconds, unless it is a next owner's. */
  long PATIENCE = Duration.ofMillis(4500).toNanos();

  /** So many bytes may be sent without a look at the node's budget, and on any thread. */
  int SMALL_BYTES = 32 << 10;

  /** What may be large and can wait. Each sort stands in a line of its own. */
  enum Line {
    LIVE_PAGES(Lane.LIVE),
    BULK_PAGES(Lane.BULK),
    HEADERS(Lane.LIVE),
    LISTS(Lane.LIVE),
    COPIES(Lane.BULK);

    public final Lane lane;

    Line(Lane lane) {
      this.lane = lane;
    }
  }

  /** A place in a {@link Line}. */
  interface Turn {
    /** Returns about how many bytes it has sent. */
    int take();
  }

  /** The way back for the answer to one question. Use it once, on any thread. */
  interface Reply extends Consumer<TopicAnswer> {
    /** The link to the node that has asked. */
    Link link();

    void send(Lane lane, TopicAnswer answer);

    @Override
    default void accept(TopicAnswer answer) {
      send(Lane.LIVE, answer);
    }
  }

  /** Takes what links bring. It may be called on the network's thread, so it must be brief. */
  interface Listener {
    /** The caller may have to hand it to the subscribers itself. It has a {@link WorkDate}. */
    void onFrame(long attachment, TopicEntry entry, int date);

    /** A worker hands these to the subscribers. The batch is valid only during the call. */
    void onFrames(FrameBatch frames, int date);

    void onToRelay(TopicMessage.ToRelay message);

    void onToOwner(Link from, TopicMessage.ToOwner message);

    void onOutcome(Link from, TopicMessage.Outcome outcome);

    void onPing(Link from, long round);

    /** See {@link dev.troupe.names.resource.Resources#holdsAllNames}. */
    boolean holdsAllNames();

    void onPong(Link from, TopicMessage.Pong pong);

    void onCopied(TopicMessage.Copied copied);

    void onQuestion(TopicQuestion question, Reply reply);

    /** See {@link dev.troupe.cluster.stream.Receiver#onLongSilence}. */
    void onLongSilence(Link link);

    /** A link to another node has opened. */
    void onOpened(Link link);

    /** Comes after the link has begun to refuse sends. */
    void onEnded(Link link);
  }

  NodeId node();

  /** Returns false if the link has ended. */
  default boolean send(TopicMessage message) {
    return send(Lane.LIVE, message);
  }

  /** The same on any lane. Frames travel on the live one, and only that has an order with them. */
  boolean send(Lane lane, TopicMessage message);

  /** Returns false if the frame is left out, since the lane is congested or the node lacks room. */
  boolean offer(long attachment, Frame frame);

  /**
   * {@code then} runs once, on any thread, and must be brief. That is within 5 s, but a {@link
   * TopicQuestion.OfAnHeir} waits for as long as the answers to those before it keep coming.
   */
  void ask(TopicQuestion question, Consumer<TopicAnswer> then);

  /**
   * Gives {@code then} a time from this call on, once the listener has had all that the other node
   * had sent by then, if that node still held all its topics. So a relay that is attached, and has
   * handled all that, lacks nothing that was accepted by that time. Otherwise it gives nothing,
   * within 5 s. It runs on any thread, and must be brief.
   */
  void confirm(Consumer<OptionalLong> then);

  boolean isOpen();

  /**
   * Whether it has ended, and the other node's subscribers are not waited for: {@link #TO_RECOVER}
   * has passed, or that node was draining, and so has handed them over.
   */
  boolean isGivenUp();

  /** Whether so much waits to be sent that what can be left out should be. */
  boolean isCongested(Lane lane);

  /** Runs a task on a worker once the lane is not congested, or the link has ended. */
  void whenClear(Lane lane, Runnable task);

  /** Runs a turn on a worker, once those before it have had theirs or the link has ended. */
  void enqueue(Line line, Turn turn);

  /** The same after a moment, for a turn that has found no room. */
  void enqueueAgain(Line line, Turn turn);

  /**
   * Runs {@code send} unless so many bytes would crowd what this node queues for all its peers.
   * Returns whether it has.
   */
  boolean ifRoomFor(int bytes, Runnable send);
}
