package dev.troupe.topics.owner;

import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.wire.Frame;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where an entity's messages go: straight to its topic, or {@linkplain StagedOutlet staged}. */
interface Outlet {
  /** The position of the message with this key, if the key is known. */
  @Nullable Position find(Key key, long now);

  Position publish(@Nullable Key key, Frame frame, long now);

  /** For a durable topic. It completes the future once all that is published by now is on disk. */
  void whenDurable(CompletableFuture<Position> future);
}
