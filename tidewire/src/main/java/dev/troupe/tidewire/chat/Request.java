package dev.troupe.tidewire.chat;

/**
 * What a client asks of its session. A request with a {@code tag}, which the client chooses, gets
 * one {@link Notice.Answer} with the same tag.
 */
public sealed interface Request extends SessionMessage {
  /**
   * Posts to a room that is {@link Notice.Live}.
   *
   * @param madeAt by {@link dev.troupe.process.Processes#nanoTime}. A post that has waited too long
   *     for its session is refused, which sheds load where it enters.
   */
  record Post(long tag, String room, String text, long madeAt) implements Request {}

  /** Makes the user a member. Done means that this is on disk and the room is live. */
  record Join(long tag, String room) implements Request {}

  /** Ends a membership. Done means that this is on disk. */
  record Leave(long tag, String room) implements Request {}

  /**
   * Asks for the members that a room is serving. After a {@link Notice.Gap} some may be missing.
   */
  record ListMembers(long tag, String room) implements Request {}

  /** Asks for {@link Notice.Online} now and at every change, until the session ends or restarts. */
  record Watch(String user) implements Request {}

  /** Ends a {@link Watch}. */
  record Unwatch(String user) implements Request {}

  /** Ends the session. Open requests are no longer answered. */
  record Close() implements Request {}
}
