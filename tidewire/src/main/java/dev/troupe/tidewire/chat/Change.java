package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Done;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.Propose;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A join or a leave, from its request until its answer. It runs inside its session.
 *
 * <p>Invariant: it never undoes a later change that was answered as done. The user saves it only if
 * it is still unanswered (see {@link Proposals}), and the user's writes keep their order.
 */
final class Change {
  static final Duration ANSWER_WITHIN = Duration.ofSeconds(3);

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(20);

  /** The session's timer for its change of this room. */
  record Expired(String room) implements SessionMessage {}

  /** The session's timer for asking the user again. */
  record Retry(String room) implements SessionMessage {}

  private enum Stage {
    /**
     * A join waits for permission, and then for the room's head and its user. A leave waits for the
     * head.
     */
    PREPARING,
    SAVING,
    /** It is on disk, and the forwarder may not know. */
    WRITTEN,
    /** The session has been sent it, and has yet to see its effect. */
    SAVED,
    ANSWERED
  }

  private final Context<SessionMessage> self;
  private final Chat chat;
  private final String user;
  private final long tag;
  private final String room;
  private final Reader<Post> reader;
  private final BooleanSupplier hasRemainder;
  private final Context.Callback<Answer> onAnswer;
  private final long began;
  private final Timer deadline;
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();
  private @Nullable Timer retry;
  private Stage stage = Stage.PREPARING;

  /** Whether a user has ended with it. A successor's refusal then does not mean "no effect". */
  private boolean inDoubt;

  /** Null for a leave. */
  private @Nullable Position head;

  /** The room's head at a leave, if that is known. */
  private @Nullable Position end;

  /** Null while the session is looking for it. */
  private @Nullable Pid<ForwarderMessage> forwarder;

  Change(
      Context<SessionMessage> self,
      Chat chat,
      String user,
      long tag,
      String room,
      Reader<Post> reader,
      BooleanSupplier hasRemainder,
      Context.Callback<Answer> onAnswer) {
    this.self = self;
    this.chat = chat;
    this.user = user;
    this.tag = tag;
    this.room = room;
    this.reader = reader;
    this.hasRemainder = hasRemainder;
    this.onAnswer = onAnswer;
    began = chat.nanoTime();
    deadline = self.sendAfter(ANSWER_WITHIN, new Expired(room));
  }

  void join() {
    Context.Callback<Throwable> unavailable = _ -> answer(new Refused(tag, Refusal.UNAVAILABLE));
    self.onComplete(
        Verdicts.of(() -> chat.hooks().mayJoin(user, room)),
        allowed -> {
          if (allowed) {
            self.onComplete(chat.rooms().get(room).head(), this::save, unavailable);
          } else {
            answer(new Refused(tag, Refusal.FORBIDDEN));
          }
        },
        unavailable);
  }

  void leave(boolean isListed) {
    if (!isListed) {
      save(null);
      return;
    }
    boolean needsEnd = chat.pastMemberships().areKept() || reader.isLive(room);
    self.onComplete(
        needsEnd ? chat.rooms().get(room).head() : chat.pastMemberships().findEnd(room),
        found -> {
          end = found;
          save(null);
        },
        _ -> {
          if (needsEnd) {
            answer(new Refused(tag, Refusal.UNAVAILABLE));
          } else {
            save(null);
          }
        });
  }

  /** The answer must not overtake what the forwarder has yet to tell, so it goes by way of that. */
  void onForwarder(@Nullable Pid<ForwarderMessage> present) {
    forwarder = present;
    if (present != null && stage == Stage.WRITTEN) {
      self.<ForwarderMessage, Answer>ask(
          present,
          reply -> new ForwarderMessage.Confirm(self.pid(), new Done(tag), reply),
          ANSWER_WITHIN,
          outcome -> {
            if (stage == Stage.WRITTEN && outcome instanceof Outcome.Replied) {
              stage = Stage.SAVED;
              review();
            }
          });
    }
  }

  /** Answers the user's question about a room whose open change, if any, is {@code change}. */
  static void tell(FromUser.IsOpen question, @Nullable Change change, Client client) {
    if (question.hasRival()) {
      client.challenge();
    }
    if (change != null && change.awaitsSave(question.head())) {
      var _ =
          client
              .isConnected()
              .thenCombine(change.isStillAllowed(question), Boolean::logicalAnd)
              .thenAccept(question.reply()::send);
    } else {
      question.reply().send(false);
    }
  }

  /** A permission from before a leave does not count, since that may have been a ban. */
  private CompletableFuture<Boolean> isStillAllowed(FromUser.IsOpen question) {
    return head == null || chat.nanoTime() - began < question.unopposedFor()
        ? CompletableFuture.completedFuture(true)
        : Verdicts.of(() -> chat.hooks().mayJoin(user, room)).exceptionally(_ -> false);
  }

  /** Whether it waits for the user to save a join at that position, or a leave if that is null. */
  private boolean awaitsSave(@Nullable Position joinAt) {
    return stage == Stage.SAVING && Objects.equals(head, joinAt);
  }

  /** Answers, if it is on disk and has taken effect in this session. */
  void review() throws Exception {
    if (stage == Stage.SAVED
        && !hasRemainder.getAsBoolean()
        && (head != null ? reader.isLive(room) : !reader.contains(room))) {
      answer(new Done(tag));
    }
  }

  void expire() throws Exception {
    answer(
        stage == Stage.PREPARING
            ? new Refused(tag, Refusal.UNAVAILABLE)
            : new Notice.Unconfirmed(tag, Reason.TIMEOUT));
  }

  private void save(@Nullable Position joinAt) {
    self.onComplete(
        chat.changes().enter(over),
        hasTurn -> {
          if (!hasTurn) {
            answer(new Refused(tag, Refusal.OVERLOADED));
          } else if (joinAt == null) {
            begin(null);
          } else {
            self.onComplete(
                chat.users().get(user).reach(),
                _ -> begin(joinAt),
                _ -> answer(new Refused(tag, Refusal.UNAVAILABLE)));
          }
        });
  }

  private void begin(@Nullable Position joinAt) {
    if (stage == Stage.PREPARING) {
      stage = Stage.SAVING;
      head = joinAt;
      propose();
    }
  }

  void propose() {
    if (stage == Stage.SAVING) {
      self.<UserMessage, Answer>ask(
          chat.users().get(user),
          reply -> new Propose(new Save(self.pid(), tag, room, head, end, false, reply)),
          ANSWER_WITHIN,
          this::onSaved);
    }
  }

  private void onSaved(Outcome<Answer> outcome) throws Exception {
    if (stage != Stage.SAVING) {
      return;
    }
    switch (outcome) {
      case Outcome.Replied<Answer>(Done _) -> {
        stage = Stage.WRITTEN;
        onForwarder(forwarder);
      }
      case Outcome.Replied<Answer>(Refused _) when inDoubt -> expire();
      case Outcome.Replied<Answer>(var other) -> answer(other);
      case Outcome.Failed<Answer> _ -> { // Its successor is asked.
        inDoubt = true;
        retry = self.sendAfter(BETWEEN_TRIES, new Retry(room));
      }
    }
  }

  private void answer(Answer answer) throws Exception {
    if (stage != Stage.ANSWERED) {
      stage = Stage.ANSWERED;
      deadline.cancel();
      over.complete(true);
      if (retry != null) {
        retry.cancel();
      }
      onAnswer.accept(answer);
    }
  }
}
