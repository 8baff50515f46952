package dev.troupe.tidewire.chat;

import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.Optional;

/**
 * Passes durable posts to the hooks' own exporter, if any, and then to {@link Hooks#onPublished}.
 */
record HookedExporter(Optional<Exporter<Post>> own, Hooks hooks) implements Exporter<Post> {
  /** None if the hooks want no posts, since an export costs each room a second write. */
  static Optional<Exporter<Post>> of(Hooks hooks) {
    Optional<Exporter<Post>> own = hooks.exporter();
    return hearsOfPosts(hooks) ? Optional.of(new HookedExporter(own, hooks)) : own;
  }

  @Override
  public void export(List<Event<Post>> events) throws Exception {
    if (own.isPresent()) {
      own.get().export(events);
    }
    for (Event<Post> event : events) {
      if (event instanceof Event.Published<Post> post) {
        hooks.onPublished(post.topic(), post.position(), post.message());
      }
    }
  }

  private static boolean hearsOfPosts(Hooks hooks) {
    try {
      return hooks
              .getClass()
              .getMethod("onPublished", String.class, Position.class, Post.class)
              .getDeclaringClass()
          != Hooks.class;
    } catch (NoSuchMethodException impossible) {
      throw new LinkageError("Hooks has no onPublished", impossible);
    }
  }
}
