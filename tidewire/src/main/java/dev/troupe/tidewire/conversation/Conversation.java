package dev.troupe.tidewire.conversation;

import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;

/**
 * One room in a user's list.
 *
 * @param timeMillis that of the room's last post, even if that is gone, or 0 if it has had none
 * @param last the last that is not deleted, or null if the user may read none
 * @param read the user's mark, or null if it has made none since it joined
 * @param unread how many of the posts that the room keeps follow both the mark and the join
 * @param <E> the type of a post
 */
public record Conversation<E>(
    String room,
    long timeMillis,
    Event.@Nullable Published<E> last,
    @Nullable Position read,
    long unread) {}
