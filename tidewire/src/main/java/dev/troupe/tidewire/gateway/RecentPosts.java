package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event.Published;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The frames of the latest posts. A node's sessions all get a post at about the same time, so it is
 * encoded once, and takes memory once however many clients it waits for. Thread-safe.
 */
final class RecentPosts {
  private static final int SLOTS = 256;

  private record Encoded(Published<Post> post, Frame frame) {}

  private final AtomicReferenceArray<@Nullable Encoded> slots = new AtomicReferenceArray<>(SLOTS);

  Frame frameOf(Published<Post> post) {
    int slot = Math.floorMod(post.position().epoch() + post.position().offset(), SLOTS);
    Encoded encoded = slots.get(slot);
    // Each page of a replay is decoded by itself, and a post in it may have been edited since.
    if (encoded != null && (encoded.post == post || encoded.post.equals(post))) {
      return encoded.frame;
    }
    var fresh = new Encoded(post, Frame.of(Frame.TEXT, Outbound.event(post)));
    Encoded rival = slots.compareAndExchange(slot, encoded, fresh);
    return rival != null && rival.post == post ? rival.frame : fresh.frame;
  }
}
