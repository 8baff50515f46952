package dev.troupe.tidewire.chat;

import dev.troupe.topics.Event;
import java.util.List;

/**
 * Some posts of a room, in order, and members who were offline for each of them.
 *
 * @param users had joined before the first of these posts, and have written none of them
 */
public record Missed(String room, List<Event.Published<Post>> posts, List<String> users) {
  /** The members of a larger room are not told of. */
  public static final int MAX_MEMBERS = 10_000;

  /** Sends push notifications; see {@link Hooks#notifier}. */
  @FunctionalInterface
  public interface Notifier {
    /** It may block. If it throws, it is told again in smaller parts, as an exporter is. */
    void onMissed(List<Missed> missed) throws Exception;
  }
}
