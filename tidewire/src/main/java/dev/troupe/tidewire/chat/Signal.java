package dev.troupe.tidewire.chat;

import dev.troupe.process.TypeName;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;

/**
 * What the topic of a room's signals carries: a member's data, or else how far it has {@code read}.
 * The other fields are only for that topic's gate, and are never published.
 *
 * @param member with {@code foundAt}, a session's word that the author is a member
 * @param isRemoval whether it only says that the author has been removed
 */
@TypeName("dev.troupe.tidewire.chat.Signals$Signal")
public record Signal(
    String author,
    String data,
    @Nullable Position read,
    @Nullable Version member,
    long foundAt,
    boolean isRemoval) {
  /** One whose author need not be a member. */
  public Signal(String author, String data) {
    this(author, data, null, null, 0, false);
  }

  /** The notice of a read mark. */
  public static Signal ofReading(String user, Position read) {
    return new Signal(user, "", read, null, 0, false);
  }

  /** Only a cluster that {@linkplain Backend#demandsTags is finalized} may be sent this. */
  public static Signal ofRemoval(String user) {
    return new Signal(user, "", null, null, 0, true);
  }
}
