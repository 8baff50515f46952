package dev.troupe.tidewire.chat;

import dev.troupe.topics.Event;
import dev.troupe.topics.Originals;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;

/**
 * Some posts of a room, in order, and members who were offline for each of them.
 *
 * @param users had joined before the first of these posts, and have written none of them
 */
public record Missed(String room, List<Event.Published<Post>> posts, List<String> users) {
  /** The members of a larger room are not told of. */
  public static final int MAX_MEMBERS = 10_000;

  /** These entries with their posts as they now stand, less those that have none left. */
  public static List<Missed> current(List<Missed> missed, Originals<Post> originals) {
    record Place(String room, Position position) {}
    var standing = new HashMap<Place, Event.Published<Post>>();
    for (Event<Post> event :
        originals.current(missed.stream().flatMap(it -> it.posts().stream()).toList())) {
      if (event instanceof Event.Published<Post> post && !post.isNotice()) {
        standing.put(new Place(post.topic(), post.position()), post);
      }
    }
    var current = new ArrayList<Missed>();
    for (Missed entry : missed) {
      List<Event.Published<Post>> posts =
          entry.posts().stream()
              .map(it -> standing.get(new Place(it.topic(), it.position())))
              .filter(Objects::nonNull)
              .toList();
      if (!posts.isEmpty()) {
        current.add(new Missed(entry.room(), posts, entry.users()));
      }
    }
    return List.copyOf(current);
  }

  /** Sends push notifications; see {@link Hooks#notifier}. */
  @FunctionalInterface
  public interface Notifier {
    /** It may block. If it throws, it is told again in smaller parts, as an exporter is. */
    void onMissed(List<Missed> missed) throws Exception;

    /**
     * The same, and the one that the node calls. The posts stand as they are when it begins. If
     * they may leave later than that, override it and ask for the {@linkplain #current current}
     * ones.
     */
    default void onMissed(List<Missed> missed, Originals<Post> originals) throws Exception {
      onMissed(missed);
    }
  }
}
