package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Done;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.conversation.Conversations;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.topics.Reader;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/**
 * One session's read marks and lists of conversations. It runs inside the session, which makes one
 * only for a client that asks for these.
 */
final class Reading {
  private static final int MOST_OPEN_MARKS = 512;

  /** Each may read a hundred records, or thousands of heads. */
  private static final int MOST_OPEN_LISTS = 2;

  private static final Duration AFTER_TOO_MANY_LISTS = Duration.ofMillis(200);

  private final Context<SessionMessage> self;
  private final Chat chat;
  private final Client client;
  private final Reader<Post> reader;
  private final Trust session;
  private boolean isWatching;
  private int openMarks;
  private int openLists;

  Reading(Context<SessionMessage> self, Client client, Reader<Post> reader, Trust session) {
    this.self = self;
    this.client = client;
    this.reader = reader;
    this.session = session;
    chat = session.chat;
  }

  /** A client that has not asked for {@link Notice.Read} may not know it. */
  boolean isWatching() {
    return isWatching;
  }

  void watch(long tag) throws Exception {
    isWatching = true;
    client.onNotice(new Done(tag));
  }

  void onTold(Receipts.Told told) throws Exception {
    for (var mark : told.marks().entrySet()) {
      if (isWatching && reader.contains(mark.getKey())) {
        client.onNotice(new Notice.Read(mark.getKey(), client.user(), mark.getValue()));
      }
    }
  }

  /**
   * The user must be a member. A mark never goes back, so one beyond the head must not be taken.
   */
  void mark(Request.Read request) throws Exception {
    long tag = request.tag();
    long offset = request.position().offset();
    if (openMarks >= MOST_OPEN_MARKS) {
      client.onNotice(new Refused(tag, Refusal.OVERLOADED, Duration.ofSeconds(1).toMillis()));
      return;
    }
    openMarks++;
    if (reader.isLive(request.room())
        && reader.reached(request.room()).filter(it -> it.offset() >= offset).isPresent()) {
      write(request);
      return;
    }
    self.onComplete(
        chat.rooms().get(request.room()).head(),
        head -> {
          if (head.offset() >= offset) {
            write(request);
          } else {
            endMark(new Refused(tag, Refusal.INVALID_POSITION));
          }
        },
        _ -> endMark(new Refused(tag, Refusal.UNAVAILABLE)));
  }

  private void write(Request.Read request) {
    self.onComplete(
        chat.readMarks().mark(client.user(), request.room(), request.position(), self.pid()),
        _ -> endMark(new Done(request.tag())),
        _ -> endMark(new Notice.Unconfirmed(request.tag(), Reason.TIMEOUT)));
  }

  private void endMark(Answer answer) throws Exception {
    openMarks--;
    client.onNotice(answer);
  }

  /** The user must be a member. */
  void listReads(long tag, String room) throws Exception {
    if (admitsAList(tag)) {
      answer(
          tag,
          chat.receipts().of(room),
          found -> {
            if (!session.trusts(room) || !reader.contains(room)) {
              return new Refused(tag, Refusal.UNAVAILABLE);
            }
            return found
                .<Answer>map(marks -> new Notice.Reads(tag, room, marks))
                .orElseGet(() -> new Refused(tag, Refusal.TOO_MANY_MEMBERS));
          });
    }
  }

  void listConversations(Request.ListConversations request) throws Exception {
    long tag = request.tag();
    if (!chat.keepsPosts()) {
      client.onNotice(new Refused(tag, Refusal.NOT_DURABLE));
    } else if (admitsAList(tag)) {
      Map<String, Stay> stays = session.copy().open();
      answer(
          tag,
          chat.conversations().page(client.user(), stays, request.after(), request.limit()),
          page ->
              isStillOwed(page, stays)
                  ? new Notice.Conversations(tag, page.conversations(), page.next())
                  : new Refused(tag, Refusal.UNAVAILABLE));
    }
  }

  /** A page must show no post that was made after a removal was answered. */
  private boolean isStillOwed(Conversations.Page<Post> page, Map<String, Stay> stays) {
    Map<String, Stay> now = session.copy().open();
    return page.conversations().stream()
        .allMatch(
            it ->
                session.trusts(it.room())
                    && Objects.equals(now.get(it.room()), stays.get(it.room())));
  }

  private boolean admitsAList(long tag) throws Exception {
    boolean admits = openLists < MOST_OPEN_LISTS && !chat.isOverloaded();
    if (!admits) {
      client.onNotice(tooManyLists(tag));
    }
    return admits;
  }

  private <T> void answer(long tag, CompletableFuture<T> read, Function<T, Answer> toAnswer) {
    openLists++;
    self.onComplete(
        read,
        found -> {
          openLists--;
          client.onNotice(toAnswer.apply(found));
        },
        failure -> {
          openLists--;
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          client.onNotice(
              cause instanceof RejectedExecutionException
                  ? tooManyLists(tag)
                  : new Refused(tag, Refusal.UNAVAILABLE));
        });
  }

  private static Refused tooManyLists(long tag) {
    return new Refused(tag, Refusal.OVERLOADED, AFTER_TOO_MANY_LISTS.toMillis());
  }
}
