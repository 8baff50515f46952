package dev.troupe.tidewire.chat.export;

import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Missed;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.room.Verdicts;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Originals;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Passes durable posts to each of the hooks that want them, one after another. */
public record HookedExporter(List<Exporter<Post>> parts) implements Exporter<Post> {
  /** None if the hooks want no posts, since an export costs each room a second write. */
  public static Optional<HookedExporter> of(
      Hooks hooks, boolean keepsPosts, Function<Missed.Notifier, Absences> absences) {
    var parts = new ArrayList<Exporter<Post>>();
    hooks.exporter().ifPresent(parts::add);
    if (keepsPosts
        && Verdicts.overrides(hooks, "onPublished", String.class, Position.class, Post.class)) {
      parts.add(new OneByOne(hooks));
    }
    hooks.notifier().map(absences).ifPresent(parts::add);
    return parts.isEmpty() ? Optional.empty() : Optional.of(new HookedExporter(List.copyOf(parts)));
  }

  /** Whether any part takes the posts themselves. If not, it only pushes. */
  public boolean hasArchive() {
    return !parts.stream().allMatch(Absences.class::isInstance);
  }

  @Override
  public void export(List<Event<Post>> events) throws Exception {
    export(events, Originals.unchanged());
  }

  @Override
  public void export(List<Event<Post>> events, Originals<Post> originals) throws Exception {
    for (Exporter<Post> part : parts) {
      List<Event<Post>> current = originals.current(events);
      if (!current.isEmpty()) {
        part.export(current, originals);
      }
    }
  }

  /** Nobody is notified a second time. */
  @Override
  public void exportAgain(List<Event<Post>> events, Originals<Post> originals) throws Exception {
    for (Exporter<Post> part : parts) {
      List<Event<Post>> current = part instanceof Absences ? List.of() : originals.current(events);
      if (!current.isEmpty()) {
        part.exportAgain(current, originals);
      }
    }
  }

  @Override
  public CompletableFuture<?> whenSafe(String room) {
    return CompletableFuture.allOf(
        parts.stream().map(part -> part.whenSafe(room)).toArray(CompletableFuture[]::new));
  }

  /** It calls {@link Hooks#onPublished}, which may block for each post. */
  private record OneByOne(Hooks hooks) implements Exporter<Post> {
    @Override
    public void export(List<Event<Post>> events) {
      export(events, Originals.unchanged());
    }

    @Override
    public void export(List<Event<Post>> events, Originals<Post> originals) {
      for (Event<Post> event : events) {
        for (Event<Post> current : originals.current(List.of(event))) {
          if (current instanceof Event.Published<Post> post && !post.isNotice()) {
            hooks.onPublished(post.topic(), post.position(), post.message());
          }
        }
      }
    }

    @Override
    public void exportAgain(List<Event<Post>> events, Originals<Post> originals) {
      export(events, originals);
    }
  }
}
