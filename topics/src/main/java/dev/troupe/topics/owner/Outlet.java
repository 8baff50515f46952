package dev.troupe.topics.owner;

import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.wire.Frame;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where an entity's messages go: straight to its topic, or {@linkplain StagedOutlet staged}. */
interface Outlet {
  /** Waits for messages to reach the disk. It must be brief, since other topics wait behind it. */
  interface Waiter {
    /** If not {@code isOnDisk}, the topic has left this node, and they may or may not be kept. */
    void onOutcome(boolean isOnDisk);
  }

  /** The position of the message with this key, if the key is known. */
  @Nullable Position find(Key key);

  /** Comes before {@link #publish}. It may block, and throws if there never will be room. */
  default void makeRoomFor(Frame frame) {}

  Position publish(@Nullable Key key, Frame frame, long now);

  /** For a durable topic. It completes the future once all that is published by now is on disk. */
  void whenDurable(CompletableFuture<Position> future);

  /** The same for a waiter of the library. */
  void whenDurable(Waiter waiter);
}
