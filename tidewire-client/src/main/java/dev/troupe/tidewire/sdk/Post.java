package dev.troupe.tidewire.sdk;

import com.google.gson.JsonElement;
import org.jspecify.annotations.Nullable;

/**
 * One post of a room.
 *
 * @param time milliseconds since 1970. It never goes back within a room
 * @param text empty if the post has only data
 * @param edited the time of its last edit, or null if it has had none
 */
public record Post(
    String room,
    long number,
    String position,
    long time,
    String author,
    String text,
    @Nullable JsonElement data,
    @Nullable String key,
    @Nullable Long edited) {
  static Post of(Message it) {
    return new Post(
        it.room(),
        it.number("number"),
        it.text("position"),
        it.number("time"),
        it.text("author"),
        it.text("text"),
        it.json().get("data"),
        it.optional("key"),
        it.json().has("edited") ? Long.valueOf(it.number("edited")) : null);
  }
}
