package dev.troupe.tidewire.chat;

/** What is to be removed for good; see {@link Erasures}. */
public sealed interface Erasure {
  /** All of a room's posts. Its members stay, and are told. */
  record OfPosts(String room) implements Erasure {}

  /** One author's posts in a room, which is read for that. */
  record OfAuthor(String room, String author) implements Erasure {}

  /** A room's posts, its members and its own limits. */
  record OfRoom(String room) implements Erasure {}

  /**
   * A user's memberships, connections, read marks and posts. The server API can post for anybody
   * anywhere, so this reads every room of the cluster.
   */
  record OfUser(String user) implements Erasure {}
}
