package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Done;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.member.ChangeQueue;
import dev.troupe.tidewire.chat.room.Verdicts;
import dev.troupe.tidewire.membership.Seldom;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A join or a leave, from its request until its answer. It runs inside its session.
 *
 * <p>Invariant: it never undoes a later change. Each try has a {@linkplain Intent#base base} that
 * was committed before the client last showed that it is there, or is its own last leave, and
 * before the try's permission and head were asked for.
 */
public final class Change {
  private static final Logger LOG = LoggerFactory.getLogger(Change.class);
  private static final Seldom WARNINGS = new Seldom();

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(20), Duration.ofMillis(500));

  /** The session's timer for its change of this room. */
  public record Expired(String room) implements SessionMessage.Internal {}

  /** The session's timer for asking the clerk again. */
  public record Retry(String room) implements SessionMessage.Internal {}

  private final Context<SessionMessage> self;
  private final ChatParts chat;
  private final Changes session;
  private final long tag;
  private final String room;
  private final boolean isJoin;
  private final Timer deadline;
  private final long endsAt;
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();
  private @Nullable CompletableFuture<Boolean> turn;
  private @Nullable Timer retry;

  /** The try that is with the clerk. */
  private @Nullable Intent sent;

  private long sentAt;

  /** Tries whose outcome is unknown. After one, a refusal no longer means "no effect". */
  private int unknowns;

  /** Once it is done, the session has yet to see its effect. */
  private @Nullable Revision done;

  Change(Changes session, long tag, String room, boolean isJoin) {
    this.session = session;
    self = session.self;
    chat = session.chat;
    this.tag = tag;
    this.room = room;
    this.isJoin = isJoin;
    endsAt = chat.nanoTime() + ChangeQueue.ANSWER_WITHIN.toNanos();
    deadline = self.sendAfter(ChangeQueue.ANSWER_WITHIN, new Expired(room));
  }

  void begin() {
    if (isJoin) {
      prepareJoin(session.baseOfAJoin(room), CompletableFuture.completedFuture(true));
    } else {
      prepareLeave(session.baseOfALeave(room), session.following.copy().open().containsKey(room));
    }
  }

  /** Answers, if it is done and has taken effect in this session. */
  void review() throws Exception {
    Stays copy = session.following.copy();
    if (done != null
        && copy.era() == done.era()
        && copy.version() >= done.version()
        && !session.following.owes(room)
        && (isJoin ? isLive() : !session.reader.contains(room))) {
      answer(new Done(tag));
    }
  }

  private boolean isLive() {
    return session.reader.isLive(room) && session.client.mayBeLive();
  }

  void expire() throws Exception {
    if (sent == null && done == null) {
      refuse(Refusal.UNAVAILABLE);
    } else {
      if (WARNINGS.admits(chat.nanoTime())) {
        LOG.warn("A {} is unconfirmed, since {}", isJoin ? "join" : "leave", obstacle());
      }
      answer(new Notice.Unconfirmed(tag, Reason.TIMEOUT));
    }
  }

  void sendAgain() {
    send(Objects.requireNonNull(sent));
  }

  private String obstacle() {
    if (done == null) {
      return "clerk %s has not answered for %d ms, after %d failed tries"
          .formatted(
              chat.memberships().clerkOf(session.client.user()).id(),
              Duration.ofNanos(chat.nanoTime() - sentAt).toMillis(),
              unknowns);
    }
    if (session.following.copy().version() < done.version()) {
      return "its session has yet to get the changed record";
    }
    return session.following.owes(room)
        ? "its client is still owed posts of the room"
        : "the room's feed has not answered";
  }

  /** A permission from before the base does not count, since that change may have been a ban. */
  private void prepareJoin(Version base, CompletableFuture<Boolean> isThere) {
    then(
        Verdicts.of(() -> chat.hooks().mayJoin(session.client.user(), room)),
        isAllowed -> {
          if (isAllowed) {
            chat.enrolments().announce(session.client.user());
            then(
                chat.rooms().get(room).head(),
                head -> submit(new Effect.In(room, head), base, isThere));
          } else {
            refuse(Refusal.FORBIDDEN);
          }
        });
  }

  /** No head is read of a room that the user is not in, since that would let anyone open any. */
  private void prepareLeave(Version base, boolean isMember) {
    chat.enrolments().announce(session.client.user());
    CompletableFuture<Boolean> isThere = session.isThereAfter(base);
    var blind = new Effect.Out(room, null, false);
    Function<Position, Effect> at = until -> new Effect.Out(room, until, false);
    CompletableFuture<Effect> effect;
    if (!isMember) {
      effect = CompletableFuture.completedFuture(blind);
    } else if (chat.keepsPosts() || session.reader.isLive(room)) {
      effect = chat.rooms().get(room).head().thenApply(at);
    } else {
      effect = chat.enrolments().findEnd(room).thenApply(at).exceptionally(_ -> blind);
    }
    then(effect, out -> submit(out, base, isThere));
  }

  private void submit(Effect effect, Version base, CompletableFuture<Boolean> isThere) {
    then(
        isThere,
        isConnected -> {
          if (!isConnected) {
            refuse(Refusal.UNAVAILABLE);
            return;
          }
          turn = turn != null ? turn : chat.enrolments().queue().enter(over);
          then(
              turn,
              hasTurn -> {
                if (hasTurn) {
                  send(new Intent(effect, base, true));
                } else {
                  refuse(Refusal.OVERLOADED);
                }
              });
        });
  }

  private void send(Intent intent) {
    sent = intent;
    sentAt = chat.nanoTime();
    if (endsAt - sentAt <= 0) {
      return; // Its timer is due. The node may have been paused while its user was erased.
    }
    Duration left = Duration.ofNanos(endsAt - sentAt);
    self.onComplete(
        session.client.write(() -> chat.memberships().change(session.client.user(), intent, left)),
        verdict -> onVerdict(intent, verdict),
        _ -> {
          if (!over.isDone()) {
            Duration pause = RETRIES.delay(++unknowns, ThreadLocalRandom.current());
            retry = self.sendAfter(pause, new Retry(room));
          }
        });
  }

  private void onVerdict(Intent intent, Verdict verdict) throws Exception {
    if (over.isDone()) {
      return;
    }
    sent = null;
    switch (verdict) {
      case Verdict.Done(var revision) -> {
        done = revision;
        session.onDone(intent, revision);
        var _ = chat.forwarders().onChange(revision);
        review();
      }
      case Verdict.Stale stale when isJoin ->
          prepareJoin(stale.touched(), session.isThereAfter(stale.touched()));
      case Verdict.Stale stale -> prepareLeave(stale.touched(), true);
      case Verdict.Denied.TOO_MANY_ROOMS -> refuse(Refusal.TOO_MANY_ROOMS);
      case Verdict.Denied.OVERLOADED -> refuse(Refusal.OVERLOADED);
      case Verdict.Denied.UNAVAILABLE -> refuse(Refusal.UNAVAILABLE);
    }
  }

  /** Goes on unless it has been answered meanwhile. */
  private <T> void then(CompletableFuture<T> step, Context.Callback<T> next) {
    self.onComplete(
        step,
        value -> {
          if (!over.isDone()) {
            next.accept(value);
          }
        },
        _ -> refuse(Refusal.UNAVAILABLE));
  }

  private void refuse(Refusal why) throws Exception {
    answer(unknowns > 0 ? new Notice.Unconfirmed(tag, Reason.TIMEOUT) : new Refused(tag, why));
  }

  private void answer(Answer answer) throws Exception {
    if (over.complete(true)) {
      deadline.cancel();
      if (retry != null) {
        retry.cancel();
      }
      session.end(room, answer);
    }
  }
}
