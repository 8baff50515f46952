package dev.troupe.tidewire.chat.room;

import dev.troupe.process.Context;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Rejections;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.tidewire.chat.room.Room.Publish;
import dev.troupe.topics.Key;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The posts of one room that wait for their checks. It runs inside the room. All are checked at
 * once, and each author's are settled in the order in which they came.
 */
final class PostChecks {
  /** So that one author cannot take the room that the node has for all. */
  private static final int MOST_OF_AN_AUTHOR = 2000;

  /** Its turn comes with its own ruling and those of its author's earlier posts. */
  private record Waiting(
      Publish request, CompletableFuture<Ruling> ruling, CompletableFuture<?> turn) {}

  private final Context<Room.Command> self;
  private final Publisher<Post> topic;
  private final Moderator moderator;
  private final Function<Publish, Receipt> publish;
  private final Map<String, Deque<Waiting>> byAuthor = HashMap.newHashMap(1);

  PostChecks(
      Context<Room.Command> self,
      Publisher<Post> topic,
      Moderator moderator,
      Function<Publish, Receipt> publish) {
    this.self = self;
    this.topic = topic;
    this.moderator = moderator;
    this.publish = publish;
  }

  void add(Publish request) {
    if (topic.answerIfRetry(request.ticket())) {
      return;
    }
    Post post = request.post();
    Deque<Waiting> earlier = byAuthor.get(post.author());
    if ((earlier != null && earlier.size() >= MOST_OF_AN_AUTHOR) || !moderator.letsWait(post)) {
      topic.turnAway(request.ticket());
      return;
    }
    CompletableFuture<Ruling> ruling = moderator.check(topic.id(), post, request.ticket().key());
    CompletableFuture<?> turn =
        earlier == null ? ruling : CompletableFuture.allOf(earlier.getLast().turn(), ruling);
    var _ = turn.whenComplete((_, _) -> moderator.onLeft(post)); // Also if the room is killed.
    byAuthor
        .computeIfAbsent(post.author(), _ -> new ArrayDeque<>(1))
        .add(new Waiting(request, ruling, turn));
    if (earlier == null) {
      settleFor(post.author());
    }
  }

  /** With null, those of all authors. */
  void refuseAllOf(@Nullable String author) {
    for (String each : author == null ? List.copyOf(byAuthor.keySet()) : List.of(author)) {
      if (byAuthor.remove(each) instanceof Deque<Waiting> line) {
        line.forEach(it -> topic.reject(it.request().ticket(), Rejections.of(Ruling.REFUSED)));
      }
    }
  }

  private void settleFor(String author) {
    Deque<Waiting> line = byAuthor.getOrDefault(author, new ArrayDeque<>(0));
    while (line.peek() instanceof Waiting next) {
      if (!next.ruling().isDone()) {
        self.onComplete(next.ruling(), _ -> settleFor(author), _ -> settleFor(author));
        return;
      }
      line.remove();
      settle(next.request(), next.ruling());
    }
    byAuthor.remove(author);
  }

  private void settle(Publish request, CompletableFuture<Ruling> ruling) {
    if (ruling.isCompletedExceptionally()) {
      topic.reject(request.ticket(), Rejections.UNAVAILABLE);
    } else if (!ruling.resultNow().isAllowed()) {
      topic.reject(request.ticket(), Rejections.of(ruling.resultNow()));
    } else if (publish.apply(request) instanceof Receipt.Accepted
        && request.ticket().key() instanceof Key key) {
      moderator.onPublished(topic.id(), key);
    }
  }
}
