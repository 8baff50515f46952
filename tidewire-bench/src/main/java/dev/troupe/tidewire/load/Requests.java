package dev.troupe.tidewire.load;

import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.witness.Latencies.Series;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins, leaves and asks for members, and enters each in the ledger with its answer. */
final class Requests {
  private static final int TIMEOUT_SECONDS = 10;

  /** A request that waits for its answer, which is empty if the session ends first. */
  private record Open(Link link, CompletableFuture<Optional<Notice.Answer>> answer) {}

  private final Stage stage;
  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private final Map<Recorder, List<Long>> tagsByClient = new ConcurrentHashMap<>();
  private final AtomicLong tags = new AtomicLong();
  private final AtomicLong listingsAsked = new AtomicLong();
  private volatile boolean hasHadAListing;

  Requests(Stage stage) {
    this.stage = stage;
  }

  /**
   * Joins or leaves. The caller makes no other change to this membership until the answer. If that
   * takes too long the caller gets {@link Answer#NONE}, and the ledger only what comes in the end.
   */
  CompletableFuture<Answer> change(Recorder member, int room, boolean join) {
    long asked = stage.clock().micros();
    int user = member.userNumber();
    // If this node is killed, the audit must know that it may have asked.
    stage.ledger().accept(new Entry.Change(room, user, join, asked, asked, Answer.NONE));
    String name = Ids.room(room);
    var result = new CompletableFuture<Answer>();
    Link link = member.link();
    // The end of a session excuses no answer that was overdue by then.
    CompletableFuture<Boolean> wasOverdue =
        result.thenApply(it -> it == Answer.NONE && link.isOpen());
    ask(member, tag -> join ? new Request.Join(tag, name) : new Request.Leave(tag, name))
        .thenAccept(
            notice -> {
              Answer given = notice.map(Causes::answer).orElse(Answer.CLOSED);
              // The caller has gone on meanwhile, so a late answer says nothing of the order.
              boolean isLate = notice.isPresent() ? result.isDone() : wasOverdue.getNow(false);
              Answer answer = isLate ? Answer.UNCONFIRMED : given;
              long now = stage.clock().micros();
              stage.ledger().accept(new Entry.Change(room, user, join, asked, now, answer));
              if (answer == Answer.ACCEPTED && asked >= 0 && !member.isSlow()) {
                stage.witness().latencies().record(Series.WRITE, now - asked);
              }
              result.complete(answer);
            });
    return result.completeOnTimeout(Answer.NONE, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  CompletableFuture<Answer> joinUnlessIn(@Nullable Recorder client, int room) {
    if (client == null || !client.hasSignedIn()) {
      return CompletableFuture.completedFuture(Answer.UNAVAILABLE);
    }
    return client.knows(room)
        ? CompletableFuture.completedFuture(Answer.ACCEPTED)
        : change(client, room, true);
  }

  void listMembers(Recorder member, int room) {
    long asked = stage.clock().micros();
    listingsAsked.incrementAndGet();
    ask(member, tag -> new Request.ListMembers(tag, Ids.room(room)))
        .thenAccept(
            notice -> {
              if (notice.orElse(null)
                  instanceof Notice.Members(long _, var names, int total, boolean complete, _)) {
                hasHadAListing = true;
                List<Integer> users = names.stream().map(Ids::number).toList();
                long now = stage.clock().micros();
                stage
                    .ledger()
                    .accept(
                        new Entry.Listing(
                            room, member.userNumber(), asked, now, total, complete, users));
              }
            });
  }

  /** How often members were asked for, if they were never listed. */
  long listingsInVain() {
    return hasHadAListing ? 0 : listingsAsked.get();
  }

  void onAnswer(Notice.Answer notice) {
    end(notice.tag(), Optional.of(notice));
  }

  /** A real client sees its connection close, and then waits for no more answers on it. */
  void onSessionEnded(Recorder member) {
    for (long tag : tagsByClient.getOrDefault(member, List.of())) {
      end(tag, Optional.empty());
    }
  }

  boolean areAllAnswered() {
    return open.isEmpty();
  }

  /** The run is over. A request may have been sent just after its session had ended. */
  void finish() {
    open.forEach(
        (tag, request) -> {
          if (!request.link().isOpen()) {
            end(tag, Optional.empty());
          }
        });
  }

  private void end(long tag, Optional<Notice.Answer> answer) {
    if (open.get(tag) instanceof Open request) {
      request.answer().complete(answer);
    }
  }

  private CompletableFuture<Optional<Notice.Answer>> ask(
      Recorder member, LongFunction<Request> request) {
    long tag = tags.incrementAndGet();
    var asked = new Open(member.link(), new CompletableFuture<>());
    open.put(tag, asked);
    tagsByClient.merge(
        member, List.of(tag), (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
    var answered = asked.answer().whenComplete((_, _) -> forget(member, tag));
    asked.link().send(request.apply(tag));
    if (!asked.link().isOpen()) { // The news of its end may have come before this request.
      end(tag, Optional.empty());
    }
    return answered;
  }

  private void forget(Recorder member, long tag) {
    open.remove(tag);
    tagsByClient.computeIfPresent(
        member,
        (_, all) -> all.size() == 1 ? null : all.stream().filter(other -> other != tag).toList());
  }
}
