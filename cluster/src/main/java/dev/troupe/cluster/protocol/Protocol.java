package dev.troupe.cluster.protocol;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in a protocol. Its host calls one method at a time, but for {@link #onArrival},
 * and none may block.
 *
 * @param <M> a sealed interface of records
 */
public interface Protocol<M> {
  /** Runs first. It is followed by {@link #onPeerUp} for each stream that is already open. */
  default void onStart() {}

  /**
   * Whether its steps may wait some milliseconds to share a wake-up, while the node's streams are
   * busy enough to wait for their beat.
   */
  default boolean mayNap() {
    return false;
  }

  /**
   * A message from another node or this one: from the same protocol, unless it is {@link
   * Addressed}.
   */
  void onMessage(NodeId from, M message);

  /**
   * Offers a message that {@linkplain Addressed#skipsTheLine skips the line}, on the thread that
   * has read it and beside any step. That is after its stream's {@link #onPeerUp}.
   *
   * @param message decodes it, once and on any thread. If it gives null, the stream ends
   * @return whether it is taken. If not, it comes to {@link #onMessage}
   */
  default boolean onArrival(NodeId from, Supplier<@Nullable M> message) {
    return false;
  }

  /** A stream has opened. This precedes its messages. The peer need not be in the view yet. */
  default void onPeerUp(Member peer) {}

  /** A stream has ended: what was sent on it may be lost. This precedes the peer's next stream. */
  default void onPeerDown(NodeId peer) {}

  /**
   * A newer view; some may be skipped. The first one that a start of a node sees was agreed after
   * that start, and holds its incarnation.
   */
  default void onView(View view) {}
}
