package dev.troupe.tidewire.sdk;

import org.jspecify.annotations.Nullable;

/**
 * One of the user's rooms.
 *
 * @param unread how many of the posts that the room keeps follow both the user's mark and its join
 * @param time that of the room's last post, or 0 if it has had none
 * @param read the position of the user's mark
 * @param last null if that post has expired, or the user may not read it
 */
public record Conversation(
    String room, long unread, long time, @Nullable String read, @Nullable Post last) {
  static Conversation of(Message it) {
    Post last =
        it.json().has("last") ? Post.of(new Message(it.json().getAsJsonObject("last"))) : null;
    return new Conversation(
        it.room(), it.number("unread"), it.number("time"), it.optional("read"), last);
  }
}
