package dev.troupe.tidewire.chat;

import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Position;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A deployment's own rules and storage. Every node has one, which many processes call at once. */
public interface Hooks {
  /** Anybody may join and watch, members may post and list, and nothing is stored. */
  static Hooks none() {
    return new NoHooks();
  }

  /**
   * Whether a user may join a room. It must not block. If it fails, also by throwing or with a
   * null, the join is unavailable. It is asked again if a removal may have come between.
   */
  default CompletableFuture<Boolean> mayJoin(String user, String room) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Whether a user may list a room's members, and so see their read marks. By default only they
   * may. It must not block. If it fails, the list is unavailable.
   */
  default CompletableFuture<Boolean> mayList(String user, String room, boolean isMember) {
    return CompletableFuture.completedFuture(isMember);
  }

  /**
   * Whether a user may watch another's presence. It is asked when the watch begins, and must not
   * block. If it fails, the watch is refused as unavailable.
   */
  default CompletableFuture<Boolean> mayWatch(String user, String other) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Whether a member may send this {@linkplain Request.Signal signal}. By default it may if it
   * could post that data. It runs in a process of its own, so it may block, but the signal waits
   * for 3 s at most. If it throws, the signal is unavailable.
   */
  default boolean maySignal(String user, String room, String data) {
    return mayPost(room, new Post(user, "", data, 0));
  }

  /**
   * The same for a check that takes its time, which is asked if {@link #maySignal} has allowed it.
   * It must not block. By default it asks {@link #checkPost} about that data.
   */
  default CompletableFuture<Boolean> checkSignal(String user, String room, String data) {
    return checkPost(room, new Post(user, "", data, 0)).thenApply(Ruling::isAllowed);
  }

  /**
   * Whether this post may be made. It runs in a process of its own, so it may block. Otherwise it
   * is like {@link #checkPost}, which is asked next.
   */
  default boolean mayPost(String room, Post post) {
    return true;
  }

  /**
   * Whether this post may be made, and if not, why. It must not block. Only the author's later
   * posts wait for the result. A retry with the same key is not checked again, unless the room has
   * changed its node. If it fails or takes 30 s, the post is refused as unavailable.
   */
  default CompletableFuture<Ruling> checkPost(String room, Post post) {
    return CompletableFuture.completedFuture(Ruling.ALLOWED);
  }

  /**
   * Whether a member may edit this post, which it can read. By default only its author may. The new
   * text is then {@linkplain #checkPost checked} as a post of that author. It must not block. If it
   * fails, the edit is unavailable.
   */
  default CompletableFuture<Boolean> mayEdit(String user, Event.Published<Post> post) {
    return CompletableFuture.completedFuture(post.message().author().equals(user));
  }

  /** The same for a deletion. */
  default CompletableFuture<Boolean> mayDelete(String user, Event.Published<Post> post) {
    return CompletableFuture.completedFuture(post.message().author().equals(user));
  }

  /**
   * Gets every post at least once, and in order for each room, as the {@link #exporter} does. So it
   * may block, and after a failure or a throw it gets posts again. If posts are only in memory, it
   * runs in the room instead, once for each, and misses the last ones of a room that dies. A throw
   * then restarts the room.
   */
  default void onPublished(String room, Position position, Post post) {}

  /**
   * Gets every post, and every {@linkplain Event.Published#revision notice} of an edit, a deletion
   * or an erasure, at least once and in batches, such as for an archive. Posts are kept until it
   * has taken them, and one that it refuses holds up only its room. It is asked for once, as the
   * node starts, and needs posts to be kept on disk.
   */
  default Optional<Exporter<Post>> exporter() {
    return Optional.empty();
  }

  /**
   * Learns at least once which members were offline for each post. It is part of the export, and is
   * asked for once, as the node starts.
   */
  default Optional<Missed.Notifier> notifier() {
    return Optional.empty();
  }
}
