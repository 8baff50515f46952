package dev.troupe.tidewire.chat;

import dev.troupe.topics.Position;
import java.util.concurrent.CompletableFuture;

/** A deployment's own rules and storage. Every node has one, which many processes call at once. */
public interface Hooks {
  /** Anybody may join and post, and nothing is stored. */
  static Hooks none() {
    return new Hooks() {};
  }

  /**
   * Whether a user may join a room. It must not block. If it fails, also by throwing or with a
   * null, the join is unavailable.
   */
  default CompletableFuture<Boolean> mayJoin(String user, String room) {
    return CompletableFuture.completedFuture(true);
  }

  /** Whether a member may make this post. It runs in the room, whose other posts wait meanwhile. */
  default boolean mayPost(String room, Post post) {
    return true;
  }

  /**
   * Runs in the room, once for each post and in their order. The post has been sent and accepted by
   * then, so if the node dies its last posts may not get here.
   */
  default void onPublished(String room, Position position, Post post) {}
}
