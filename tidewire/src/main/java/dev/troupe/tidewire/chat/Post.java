package dev.troupe.tidewire.chat;

import org.jspecify.annotations.Nullable;

/**
 * What a room publishes. An event with a {@link dev.troupe.topics.Revision} tells of an edit, a
 * deletion or the room's erasure.
 *
 * @param text may be empty if there is data
 * @param data one JSON value that the application has attached. Clients get it as it is here
 * @param tag that of the request which made it
 */
public record Post(String author, String text, @Nullable String data, long tag) {
  /** That of a notice which has no text. No user has its author's name. */
  public static final Post NONE = new Post("", "", 0);

  /** A post without data. */
  public Post(String author, String text, long tag) {
    this(author, text, null, tag);
  }

  /** The length of its text and its data together. */
  public int length() {
    return text.length() + (data == null ? 0 : data.length());
  }
}
