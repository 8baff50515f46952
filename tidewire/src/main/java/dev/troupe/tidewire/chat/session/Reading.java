package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.state.Agreed;
import dev.troupe.state.Presence;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Done;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.room.Verdicts;
import dev.troupe.tidewire.conversation.Conversations;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One session's read marks and lists of conversations. It runs inside the session, which makes one
 * only for a client that asks for these.
 *
 * <p>Invariant: a client that watches marks is told of each that is done from then on, or of a
 * later one. Whatever drops a notice, or may have, leads to a {@linkplain MarkReviews review}.
 */
final class Reading {
  private static final int MOST_OPEN_MARKS = 512;

  /** Each may read a hundred records, or thousands of heads. */
  private static final int MOST_OPEN_LISTS = 2;

  private static final Duration AFTER_TOO_MANY_LISTS = Duration.ofMillis(200);

  /** For so long the backend's word that the user may list a room, or may not, stands. */
  private static final long A_RIGHT_LASTS = Duration.ofSeconds(2).toNanos();

  private static final Duration TO_BE_PRESENT = Duration.ofSeconds(3);

  private static final Duration TO_AGREE = Duration.ofMillis(500);

  private record Right(CompletableFuture<Boolean> isAllowed, long askedAt) {}

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final WatchedClient client;
  private final Reader<Post> reader;
  private final Predicate<String> trusts;
  private final BooleanSupplier isSignedIn;

  /** Marks name members, so they are for those who may list the room. */
  private final Map<String, Right> mayList = HashMap.newHashMap(1);

  /** By room, the offset of the furthest mark that the client has made itself, and so knows. */
  private final Map<String, Long> made = HashMap.newHashMap(1);

  /** A client that has not asked for {@link Notice.Read} may not know it. */
  private boolean isWatching;

  private boolean awaitsReview;

  /** Says whether every home of its presence has the entry. */
  private @Nullable CompletableFuture<Boolean> presence;

  private int openMarks;
  private int openLists;

  /** {@code trusts} says whether the session's copy of the user's record holds for a room. */
  Reading(
      Context<SessionMessage> self,
      ChatParts chat,
      WatchedClient client,
      Reader<Post> reader,
      Predicate<String> trusts,
      BooleanSupplier isSignedIn) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.reader = reader;
    this.trusts = trusts;
    this.isSignedIn = isSignedIn;
  }

  /** A mark is told to the sessions that are present, which a new one is not at once. */
  void watch(long tag) {
    if (!isWatching) {
      isWatching = true;
      chat.markReviews().add(self.pid());
    }
    if (presence == null || presence.isCompletedExceptionally()) {
      presence = becomePresent(chat.witnesses().presenceOf(client.user()));
    }
    self.onComplete(
        presence,
        isOnAllHomes -> {
          if (!isOnAllHomes) {
            doubt();
          }
          client.onNotice(new Done(tag));
        },
        _ -> client.onNotice(new Refused(tag, Refusal.UNAVAILABLE)));
  }

  /** Another node may stand in for a slow home, which a mark's writer may still ask. */
  private CompletableFuture<Boolean> becomePresent(Presence<Boolean> ofTheUser) {
    return ofTheUser
        .track(self.pid(), true)
        .retrying(TO_BE_PRESENT)
        .thenCompose(
            _ ->
                ofTheUser
                    .readAgreed()
                    .thenApply(Agreed::byAllHomes)
                    .exceptionally(_ -> false)
                    .completeOnTimeout(false, TO_AGREE.toMillis(), TimeUnit.MILLISECONDS));
  }

  /** A notice may have been lost. */
  void doubt() {
    if (isWatching && !awaitsReview) {
      awaitsReview = true;
      chat.markReviews().askFor(self.pid());
    }
  }

  /** Tells the user's own marks again, and the others' in the rooms to which it listens. */
  void review(@Nullable Signals signals, Stays copy) {
    awaitsReview = false;
    self.onComplete(
        chat.readMarks().of(client.user()),
        found -> {
          for (var mark : found.entrySet()) {
            if (copy.open().containsKey(mark.getKey())
                && mark.getValue().offset() > made.getOrDefault(mark.getKey(), Long.MIN_VALUE)) {
              client.awaitCapacity();
              tellOwn(mark.getKey(), mark.getValue());
            }
          }
          reviewOthers((signals == null ? List.<String>of() : signals.rooms()).iterator());
        },
        _ -> doubt());
  }

  private void reviewOthers(Iterator<String> rooms) {
    if (!rooms.hasNext()) {
      return;
    }
    String room = rooms.next();
    self.onComplete(
        chat.receipts().of(room),
        found -> {
          client.awaitCapacity();
          found.orElse(Map.of()).forEach((user, at) -> onReceipt(new Notice.Read(room, user, at)));
          reviewOthers(rooms);
        },
        _ -> doubt());
  }

  /** Another member's mark, in a room to which the session listens. */
  void onReceipt(Notice.Read receipt) {
    if (!isWatching || receipt.user().equals(client.user())) {
      return;
    }
    if (mayList.size() > Chat.MAX_LISTENED) {
      mayList.clear();
    }
    String room = receipt.room();
    long now = chat.nanoTime();
    Right right =
        mayList.compute(
            room,
            (_, last) ->
                last != null && (!last.isAllowed().isDone() || now - last.askedAt() < A_RIGHT_LASTS)
                    ? last
                    : new Right(askWhetherItMayList(room), now));
    self.onComplete(
        right.isAllowed(),
        isAllowed -> {
          if (isAllowed && isSignedIn.getAsBoolean() && isMember(room)) {
            client.onNotice(receipt);
          } else if (isAllowed) {
            doubt();
          }
        },
        _ -> {
          mayList.remove(room);
          doubt();
        });
  }

  void onTold(Receipts.Told told) throws Exception {
    for (var mark : told.marks().entrySet()) {
      tellOwn(mark.getKey(), mark.getValue());
    }
  }

  /** The session may have yet to hear of the room's join. */
  private void tellOwn(String room, Position mark) throws Exception {
    if (isWatching && isSignedIn.getAsBoolean() && reader.contains(room)) {
      client.onNotice(new Notice.Read(room, client.user(), mark));
    } else {
      doubt();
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
    if (made.size() >= MOST_OPEN_MARKS) {
      made.clear();
    }
    made.merge(request.room(), request.position().offset(), Math::max);
    self.onComplete(
        client.write(
            () ->
                chat.readMarks()
                    .mark(client.user(), request.room(), request.position(), self.pid())),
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
          askWhetherItMayList(room)
              .thenCompose(
                  isAllowed ->
                      isAllowed
                          ? readsOf(tag, room)
                          : CompletableFuture.completedFuture(new Refused(tag, Refusal.FORBIDDEN))),
          found -> isMember(room) ? found : new Refused(tag, Refusal.UNAVAILABLE));
    }
  }

  private CompletableFuture<Answer> readsOf(long tag, String room) {
    return chat.receipts()
        .of(room)
        .thenApply(
            found ->
                found
                    .<Answer>map(marks -> new Notice.Reads(tag, room, marks))
                    .orElseGet(() -> new Refused(tag, Refusal.TOO_MANY_MEMBERS)));
  }

  private CompletableFuture<Boolean> askWhetherItMayList(String room) {
    return Verdicts.inTime(() -> chat.hooks().mayList(client.user(), room, true));
  }

  private boolean isMember(String room) {
    return reader.contains(room) && trusts.test(room);
  }

  void listConversations(Request.ListConversations request) throws Exception {
    long tag = request.tag();
    if (!chat.keepsPosts()) {
      client.onNotice(new Refused(tag, Refusal.NOT_DURABLE));
    } else if (admitsAList(tag)) {
      // The session's copy may lack a join that is done, since a lease covers only the ends of
      // stays.
      answer(tag, openStays().thenCompose(stays -> pageOf(request, stays)), it -> it);
    }
  }

  private CompletableFuture<Map<String, Stay>> openStays() {
    return chat.memberships().read(client.user()).thenApply(Stays::open);
  }

  private CompletableFuture<Answer> pageOf(
      Request.ListConversations request, Map<String, Stay> stays) {
    return chat.conversations()
        .page(client.user(), stays, request.after(), request.limit())
        .thenCompose(
            page ->
                openStays()
                    .thenApply(
                        now ->
                            isStillOwed(page, stays, now)
                                ? new Notice.Conversations(
                                    request.tag(), page.conversations(), page.next())
                                : new Refused(request.tag(), Refusal.UNAVAILABLE)));
  }

  /** A page must show no post that was made after a removal was answered. */
  private static boolean isStillOwed(
      Conversations.Page<Post> page, Map<String, Stay> before, Map<String, Stay> after) {
    return page.conversations().stream()
        .allMatch(it -> Objects.equals(after.get(it.room()), before.get(it.room())));
  }

  private boolean admitsAList(long tag) throws Exception {
    boolean admits = openLists < MOST_OPEN_LISTS && !chat.isOverloaded();
    if (!admits) {
      client.onNotice(tooManyLists(tag));
    }
    return admits;
  }

  private void answer(long tag, CompletableFuture<Answer> read, UnaryOperator<Answer> ifStillOwed) {
    openLists++;
    self.onComplete(
        read.thenApply(chat.waitingPages()::add),
        number -> {
          openLists--;
          client.onNotice(ifStillOwed.apply(chat.waitingPages().take(number, tag)));
        },
        failure -> {
          openLists--;
          client.onNotice(
              isOverload(failure) ? tooManyLists(tag) : new Refused(tag, Refusal.UNAVAILABLE));
        });
  }

  /** Whether a read has failed since the node makes too many. */
  static boolean isOverload(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RejectedExecutionException;
  }

  private static Refused tooManyLists(long tag) {
    return new Refused(tag, Refusal.OVERLOADED, AFTER_TOO_MANY_LISTS.toMillis());
  }
}
