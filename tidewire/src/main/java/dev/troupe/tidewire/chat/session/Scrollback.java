package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.topics.Event;
import dev.troupe.topics.History;
import dev.troupe.topics.HistoryWithheldException;
import dev.troupe.topics.Position;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One session's requests for history. It reads one page at a time, which waits among the node's
 * {@link WaitingPages}.
 */
public final class Scrollback {
  private static final int MOST_WAITING = 64;

  /** Even at six bytes of JSON for each, a page takes under half of what may wait for a client. */
  private static final int ENOUGH_CHARACTERS = 48 << 10;

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final Client client;
  private final Function<String, @Nullable Position> joinedAt;
  private final Queue<Request.History> waiting = new ArrayDeque<>(1);

  /** {@code joinedAt} gives null for a room that the user is not known to be in. */
  Scrollback(
      Context<SessionMessage> self,
      ChatParts chat,
      Client client,
      Function<String, @Nullable Position> joinedAt) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.joinedAt = joinedAt;
  }

  /** No retry would bring those posts, so the client must not be told to make one. */
  public static CompletableFuture<History<Post>> lostIfWithheld(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof HistoryWithheldException
        ? CompletableFuture.completedFuture(new History<>(List.of(), false, true, true))
        : CompletableFuture.failedFuture(failure);
  }

  void add(Request.History request) throws Exception {
    if (waiting.size() >= MOST_WAITING) {
      client.onNotice(new Refused(request.tag(), Refusal.OVERLOADED));
    } else if (waiting.add(request) && waiting.size() == 1) {
      read(request);
    }
  }

  private void read(Request.History request) throws Exception {
    var unavailable = new Refused(request.tag(), Refusal.UNAVAILABLE);
    if (joinedAt.apply(request.room()) instanceof Position since) {
      self.onComplete(
          chat.history(request.room(), request.before(), request.limit(), since)
              .thenApply(page -> chat.waitingPages().add(cut(request, page))),
          number ->
              answer(
                  () -> {
                    Notice.Answer page = chat.waitingPages().take(number, request.tag());
                    return since.equals(joinedAt.apply(request.room())) ? page : unavailable;
                  }),
          _ -> answer(() -> unavailable));
    } else {
      answer(() -> unavailable);
    }
  }

  private void answer(Supplier<Notice.Answer> answer) throws Exception {
    client.awaitCapacity();
    client.onNotice(answer.get());
    waiting.remove();
    if (waiting.peek() instanceof Request.History next) {
      read(next);
    }
  }

  private static Notice.History cut(Request.History request, History<Post> page) {
    List<Event.Published<Post>> posts = page.messages();
    int first = posts.size();
    for (int characters = 0; first > 0 && characters < ENOUGH_CHARACTERS; ) {
      characters += posts.get(--first).message().length();
    }
    return new Notice.History(
        request.tag(),
        request.room(),
        List.copyOf(posts.subList(first, posts.size())),
        page.more() || first > 0,
        page.lost());
  }
}
