package dev.troupe.tidewire.load;

import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.witness.Latencies.Series;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Makes requests, and enters each in the ledger with its answer, or with the lack of one. */
final class Requests {
  private static final int CHANGE_TIMEOUT_SECONDS = 10;

  private record OpenPost(Recorder poster, int room, long due) {}

  private final Stage stage;
  private final Map<Long, OpenPost> posts = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<Answer>> changes = new ConcurrentHashMap<>();
  private final AtomicLong changeTags = new AtomicLong();
  private final LongAdder failedPosts = new LongAdder();

  Requests(Stage stage) {
    this.stage = stage;
  }

  void post(Recorder poster, int room, long due, String text) {
    long tag = stage.witness().stamp(due, poster.isSlow(), room, poster.user(), text);
    if (posts.putIfAbsent(tag, new OpenPost(poster, room, due)) != null) {
      post(poster, room, due + 1, text);
      return;
    }
    var post = new Request.Post(tag, Ids.room(room), text, stage.clock().nanoTimeAt(due));
    if (!poster.session().offer(post)) {
      onAnswer(new Notice.Refused(tag, Notice.Refusal.OVERLOADED));
    }
  }

  /** Joins or leaves. The caller makes no other change to this membership until the answer. */
  CompletableFuture<Answer> change(Recorder member, int room, boolean join) {
    long asked = stage.clock().micros();
    int user = member.userNumber();
    // If this node is killed, the audit must know that it may have asked.
    stage.ledger().acceptNow(new Entry.Change(room, user, join, asked, asked, Answer.NONE));
    long tag = changeTags.incrementAndGet();
    CompletableFuture<Answer> answered = new CompletableFuture<>();
    changes.put(tag, answered);
    member.send(
        join ? new Request.Join(tag, Ids.room(room)) : new Request.Leave(tag, Ids.room(room)));
    return answered
        .completeOnTimeout(Answer.UNCONFIRMED, CHANGE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenComplete(
            (answer, _) -> {
              changes.remove(tag);
              long now = stage.clock().micros();
              stage.ledger().accept(new Entry.Change(room, user, join, asked, now, answer));
              if (answer == Answer.ACCEPTED && asked >= 0 && !member.isSlow()) {
                stage.witness().latencies().record(Series.WRITE, now - asked);
              }
            });
  }

  void onAnswer(Notice.Answer notice) {
    Answer answer = answer(notice);
    OpenPost post = posts.remove(notice.tag());
    if (post == null) {
      CompletableFuture<Answer> change = changes.get(notice.tag());
      if (change != null) {
        change.complete(answer);
      }
    } else if (notice instanceof Notice.Accepted(long tag, long number)) {
      stage.witness().countHop(post.room, tag);
      enter(post, answer, Cause.NONE, number);
    } else {
      failedPosts.increment();
      Cause cause =
          notice instanceof Notice.Unconfirmed lost ? Causes.of(lost.reason()) : Cause.NONE;
      enter(post, answer, cause, 0);
    }
  }

  boolean areAllAnswered() {
    return posts.isEmpty() && changes.isEmpty();
  }

  long drainFailedPosts() {
    return failedPosts.sumThenReset();
  }

  /** Enters the posts whose sessions ended before they could answer. */
  void giveUp() {
    posts.values().forEach(post -> enter(post, Answer.NONE, Cause.NONE, 0));
    posts.clear();
  }

  private void enter(OpenPost post, Answer answer, Cause cause, long number) {
    Recorder poster = post.poster;
    int session = System.identityHashCode(poster);
    stage
        .ledger()
        .accept(
            new Entry.Post(
                post.room,
                poster.userNumber(),
                poster.seat(),
                session,
                post.due,
                stage.clock().micros(),
                answer,
                cause,
                number));
  }

  private static Answer answer(Notice.Answer notice) {
    return switch (notice) {
      case Notice.Accepted _, Notice.Done _, Notice.Members _ -> Answer.ACCEPTED;
      case Notice.Unconfirmed _ -> Answer.UNCONFIRMED;
      case Notice.Refused refused ->
          switch (refused.why()) {
            case OVERLOADED -> Answer.OVERLOADED;
            case NOT_IN_ROOM -> Answer.NOT_IN_ROOM;
            case UNAVAILABLE, BAD_NAME, TOO_MANY_ROOMS -> Answer.UNAVAILABLE;
          };
    };
  }
}
