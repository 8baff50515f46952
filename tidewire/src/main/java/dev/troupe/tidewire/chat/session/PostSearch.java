package dev.troupe.tidewire.chat.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.session.BareStretches.Stretch;
import dev.troupe.topics.Event;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page of a room's history without its notices. The page has a post unless it is the
 * last, or no client could go on. One step runs at a time.
 */
final class PostSearch {
  /** Gives a page with so many posts and notices. */
  interface Pages {
    CompletableFuture<History<Post>> before(@Nullable Position position, int count);
  }

  private final Pages pages;
  private final BareStretches bare;
  private final int count;
  private @Nullable Set<Stretch> known;
  private boolean hasPassedALoss;

  /** What it has passed last, and how many pages it has read of that. */
  private @Nullable Stretch passed;

  private int pagesRead;

  PostSearch(Pages pages, BareStretches bare, int count) {
    this.pages = pages;
    this.bare = bare;
    this.count = count;
  }

  CompletableFuture<History<Post>> before(@Nullable Position position) {
    return pages.before(position, count).thenCompose(this::onPage);
  }

  private CompletableFuture<History<Post>> onPage(History<Post> page) {
    var posts = page.messages().stream().filter(it -> !it.isNotice()).toList();
    hasPassedALoss |= page.lost();
    if (posts.isEmpty() && page.more()) {
      return (known != null ? completedFuture(known) : bare.read())
          .thenCompose(all -> pages.before(pass(page.messages(), all), History.MAX_MESSAGES))
          .thenCompose(this::onPage);
    }
    notePassed();
    int first = Math.max(0, posts.size() - count);
    return completedFuture(
        new History<>(
            posts.subList(first, posts.size()),
            page.more() || first > 0,
            hasPassedALoss,
            page.expired() && first == 0));
  }

  /** Returns the lowest place that is known to be bare, from these notices down. */
  private Position pass(List<Event.Published<Post>> notices, Set<Stretch> all) {
    known = all;
    Stretch last = passed;
    for (Event.Published<Post> notice : notices.reversed()) {
      Stretch place = Stretch.of(notice.position());
      if (last == null || !last.touches(place)) {
        passed = last;
        notePassed();
        last = place;
      }
      last = last.with(place);
    }
    pagesRead++;
    passed = last = Objects.requireNonNull(last).extendedBy(all);
    return new Position(last.epoch(), last.first());
  }

  private void notePassed() {
    if (passed != null && passed.isLong() && pagesRead > 2) {
      var _ = bare.note(passed);
    }
    pagesRead = 0;
  }
}
