package dev.troupe.topics.wire;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import java.time.Duration;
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

  /** Takes what links bring. It may be called on the network's thread, so it must be brief. */
  interface Listener {
    void onFrame(long attachment, Entry entry);

    void onToRelay(TopicMessage.ToRelay message);

    void onToOwner(Link from, TopicMessage.ToOwner message);

    void onOutcome(TopicMessage.Outcome outcome);

    void onCopied(TopicMessage.Copied copied);

    /** {@code reply} is to be called once, on any thread. */
    void onQuestion(Question question, Consumer<Answer> reply);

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

  void send(long attachment, Frame frame);

  /** {@code then} runs once, on any thread, within 5 s. It must be brief. */
  void ask(Question question, Consumer<Answer> then);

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
}
