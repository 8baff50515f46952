package dev.troupe.tidewire.sdk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the user's rooms, the one with the latest post first.
 *
 * @param next where the next page begins, or null if this is the last
 */
public record Conversations(List<Conversation> conversations, @Nullable String next) {
  static Conversations of(Message it) {
    return new Conversations(it.objects("conversations", Conversation::of), it.optional("next"));
  }
}
