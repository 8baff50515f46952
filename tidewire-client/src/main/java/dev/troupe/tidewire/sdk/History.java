package dev.troupe.tidewire.sdk;

import java.util.List;

/**
 * A page of a room's posts, oldest first.
 *
 * @param more whether there may be older ones
 * @param lost whether posts may be missing for good between these and the position asked for
 */
public record History(List<Post> posts, boolean more, boolean lost) {
  static History of(Message it) {
    return new History(it.objects("posts", Post::of), it.flag("more"), it.flag("lost"));
  }
}
