package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.conversation.Conversations;
import dev.troupe.tidewire.conversation.Place;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks of its session. A request with a {@code tag}, which the client chooses, gets
 * one {@link Notice.Answer} with the same tag.
 */
public sealed interface Request extends SessionMessage {
  /**
   * Posts to a room that is live.
   *
   * @param data see {@link Post#data}
   * @param key if not null, the user's posts with this key are published once, for as long as the
   *     room retains the first
   * @param after a position of the room from before the first try with this key. A try that the
   *     room can no longer tell from a retry is then refused as {@link Notice.Refusal#TOO_LATE}
   * @param madeAt by {@link dev.troupe.process.Processes#nanoTime}. A post that has waited a second
   *     for its session is refused.
   */
  record Say(
      long tag,
      String room,
      String text,
      @Nullable String data,
      @Nullable String key,
      @Nullable Position after,
      long madeAt)
      implements Request {
    /** Refuses a key that is too long. */
    public Say {
      if (key != null && key.length() > Key.MAX_LENGTH) {
        throw new IllegalArgumentException("A key has at most " + Key.MAX_LENGTH + " characters");
      }
    }

    /** A post without a position. */
    public Say(
        long tag,
        String room,
        String text,
        @Nullable String data,
        @Nullable String key,
        long madeAt) {
      this(tag, room, text, data, key, null, madeAt);
    }

    /** A post without data. */
    public Say(long tag, String room, String text, @Nullable String key, long madeAt) {
      this(tag, room, text, null, key, madeAt);
    }

    public Post by(String author) {
      return new Post(author, text, data, tag);
    }
  }

  /** A request about an earlier post, which the {@link Hooks} must allow. */
  sealed interface OfAPost extends Request {
    /** The client's own. */
    long tag();

    /** The post's room. */
    String room();

    /** The offset of the post's position. */
    long number();
  }

  /** Gives a post another text and data. Its key, position and answer are as for a {@link Say}. */
  record Edit(
      long tag,
      String room,
      long number,
      String text,
      @Nullable String data,
      @Nullable String key,
      @Nullable Position after)
      implements OfAPost {
    /** Refuses a key that is too long. */
    public Edit {
      if (key != null && key.length() > Key.MAX_LENGTH) {
        throw new IllegalArgumentException("A key has at most " + Key.MAX_LENGTH + " characters");
      }
    }
  }

  /** Removes a post. Done means that this is on disk, by this request or an earlier one. */
  record Delete(long tag, String room, long number) implements OfAPost {}

  /** Makes the user a member. Done means that this is on disk and the room is live. */
  record Join(long tag, String room) implements Request {}

  /** Ends a membership. Done means that this is on disk. */
  record Leave(long tag, String room) implements Request {}

  /**
   * Asks for a page of a room's members. Just after a fault some may be missing.
   *
   * @param after the last user of the page before, or null for the first
   */
  record ListMembers(long tag, String room, @Nullable String after, int limit) implements Request {
    /** Refuses a limit that is out of range. */
    public ListMembers {
      if (limit < 1 || limit > Chat.MAX_LISTED) {
        throw new IllegalArgumentException("Ask for 1 to " + Chat.MAX_LISTED + " members");
      }
    }

    /** The first page, as long as it may be. */
    public ListMembers(long tag, String room) {
      this(tag, room, null, Chat.MAX_LISTED);
    }
  }

  /** A request about how far users have read. */
  sealed interface OfReading extends Request {}

  /** Raises the user's mark in a room. Done means that it is on disk, or was further already. */
  record Read(long tag, String room, Position position) implements OfReading {}

  /**
   * Asks for {@link Notice.Read} until the session ends: of the user's other sessions, and of the
   * other members of each small room to which it {@linkplain Listen listens}.
   */
  record WatchReads(long tag) implements OfReading {}

  /** Asks for the marks of a room that has at most {@link Chat#MAX_SHARING_READS} members. */
  record ListReads(long tag, String room) implements OfReading {}

  /**
   * Asks for a page of the user's rooms, the one with the latest post first.
   *
   * @param after the {@code next} of the page before, or null for the first
   */
  record ListConversations(long tag, @Nullable Place after, int limit) implements OfReading {
    /** Refuses a limit that is out of range. */
    public ListConversations {
      if (limit < 1 || limit > Conversations.MAX_LIMIT) {
        throw new IllegalArgumentException(
            "Ask for 1 to " + Conversations.MAX_LIMIT + " conversations");
      }
    }
  }

  /** Asks for {@link Notice.Online} now and at every change, until the session ends or restarts. */
  record Watch(String user) implements Request {}

  /** Ends a {@link Watch}. */
  record Unwatch(String user) implements Request {}

  /**
   * Tells those who listen to a room something passing, such as that the user is typing. It is
   * never stored or replayed, and may be lost without notice.
   *
   * @param data one JSON value
   */
  record Signal(long tag, String room, String data) implements Request {}

  /**
   * Asks for a room's {@link Notice.Signalled}, until the session ends or its user leaves the room.
   */
  record Listen(long tag, String room) implements Request {}

  /** Ends a {@link Listen}. */
  record Unlisten(String room) implements Request {}

  /**
   * Asks for a page of a room's earlier posts, but none from before the user's join.
   *
   * @param before null for the newest
   */
  record History(long tag, String room, @Nullable Position before, int limit) implements Request {
    /** The most posts that a page may be asked for. */
    public static final int MAX_LIMIT = 200;

    /** Refuses a limit that is out of range. */
    public History {
      if (limit < 1 || limit > MAX_LIMIT) {
        throw new IllegalArgumentException("Ask for 1 to " + MAX_LIMIT + " posts");
      }
    }
  }

  /** Ends the session. Open requests are no longer answered. */
  record Close() implements Request {}
}
