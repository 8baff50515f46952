package dev.troupe.tidewire.load;

import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.witness.Latencies.Series;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Joins, leaves and asks for members, and enters each in the ledger with its answer. */
final class Requests {
  private static final int TIMEOUT_SECONDS = 10;

  private final Stage stage;
  private final Map<Long, CompletableFuture<Notice.Answer>> open = new ConcurrentHashMap<>();
  private final Map<Recorder, List<Long>> tagsByClient = new ConcurrentHashMap<>();
  private final AtomicLong tags = new AtomicLong();
  private final AtomicLong listingsAsked = new AtomicLong();
  private volatile boolean hasHadAListing;

  Requests(Stage stage) {
    this.stage = stage;
  }

  /** Joins or leaves. The caller makes no other change to this membership until the answer. */
  CompletableFuture<Answer> change(Recorder member, int room, boolean join) {
    long asked = stage.clock().micros();
    int user = member.userNumber();
    // If this node is killed, the audit must know that it may have asked.
    stage.ledger().accept(new Entry.Change(room, user, join, asked, asked, Answer.NONE));
    String name = Ids.room(room);
    return ask(member, tag -> join ? new Request.Join(tag, name) : new Request.Leave(tag, name))
        .thenApply(
            notice -> {
              Answer answer = Causes.answer(notice);
              long now = stage.clock().micros();
              stage.ledger().accept(new Entry.Change(room, user, join, asked, now, answer));
              if (answer == Answer.ACCEPTED && asked >= 0 && !member.isSlow()) {
                stage.witness().latencies().record(Series.WRITE, now - asked);
              }
              return answer;
            });
  }

  void listMembers(Recorder member, int room) {
    long asked = stage.clock().micros();
    listingsAsked.incrementAndGet();
    ask(member, tag -> new Request.ListMembers(tag, Ids.room(room)))
        .thenAccept(
            notice -> {
              if (notice instanceof Notice.Members(long _, var names, int total, _)) {
                hasHadAListing = true;
                List<Integer> users = names.stream().map(Ids::number).toList();
                long now = stage.clock().micros();
                stage
                    .ledger()
                    .accept(new Entry.Listing(room, member.userNumber(), asked, now, total, users));
              }
            });
  }

  /** How often members were asked for, if they were never listed. */
  long listingsInVain() {
    return hasHadAListing ? 0 : listingsAsked.get();
  }

  void onAnswer(Notice.Answer notice) {
    CompletableFuture<Notice.Answer> request = open.get(notice.tag());
    if (request != null) {
      request.complete(notice);
    }
  }

  /** A real client sees its connection close, and then waits for no more answers on it. */
  void onSessionEnded(Recorder member) {
    for (long tag : tagsByClient.getOrDefault(member, List.of())) {
      onAnswer(new Notice.Unconfirmed(tag, Reason.NO_PROCESS));
    }
  }

  boolean areAllAnswered() {
    return open.isEmpty();
  }

  private CompletableFuture<Notice.Answer> ask(Recorder member, LongFunction<Request> request) {
    long tag = tags.incrementAndGet();
    CompletableFuture<Notice.Answer> answered = new CompletableFuture<>();
    open.put(tag, answered);
    tagsByClient.merge(
        member, List.of(tag), (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
    member.link().send(request.apply(tag));
    return answered
        .completeOnTimeout(
            new Notice.Unconfirmed(tag, Reason.TIMEOUT), TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenComplete((_, _) -> forget(member, tag));
  }

  private void forget(Recorder member, long tag) {
    open.remove(tag);
    tagsByClient.computeIfPresent(
        member,
        (_, all) -> all.size() == 1 ? null : all.stream().filter(other -> other != tag).toList());
  }
}
