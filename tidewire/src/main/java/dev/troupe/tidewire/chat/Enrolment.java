package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.Propose;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Changes one membership for the deployment, in the role of a session.
 *
 * <p>A proxy may hide that the sender of an HTTP request has given it up. So one that has waited is
 * carried out only if the user has taken up no opposite change since it arrived.
 */
final class Enrolment implements Behavior<SessionMessage> {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  /** Until then a request wins, so that a user who keeps joining cannot fend off its removal. */
  private static final long PROMPT = Duration.ofMillis(500).toNanos();

  enum Kind {
    /** A join from which all that the room retains may be read. */
    IMPORT,
    JOIN,
    LEAVE
  }

  private final Chat chat;
  private final String user;
  private final String room;
  private final Kind kind;

  /** It ends as soon as this has, also by a timeout. */
  private final CompletableFuture<Void> done;

  /** Null if the caller shows by {@link #done} whether it still waits. */
  private final @Nullable Long arrivedAt;

  private boolean mayHaveEffect;
  private long proposedAt;

  Enrolment(
      Chat chat,
      String user,
      String room,
      Kind kind,
      CompletableFuture<Void> done,
      @Nullable Long arrivedAt) {
    this.arrivedAt = arrivedAt;
    this.chat = chat;
    this.user = user;
    this.room = room;
    this.kind = kind;
    this.done = done;
  }

  @Override
  public void onStart(Context<SessionMessage> self) {
    self.onComplete(done, _ -> self.stop(), _ -> self.stop());
    self.pid().send(new Change.Retry(room));
  }

  @Override
  public void onMessage(Context<SessionMessage> self, SessionMessage message) {
    if (message instanceof FromUser.IsOpen question) {
      tell(question);
    } else if (kind == Kind.JOIN) {
      self.onComplete(
          chat.rooms().get(room).head(), head -> save(self, head, null), _ -> tryAgain(self));
    } else if (kind == Kind.IMPORT) {
      save(self, Joins.LONG_AGO, null);
    } else {
      self.onComplete(
          chat.pastMemberships().findEnd(room),
          end -> save(self, null, end),
          _ -> save(self, null, null));
    }
  }

  @Override
  public void onStop(Context<SessionMessage> self, Reason reason) {
    done.completeExceptionally(new IllegalStateException("The change was cut short: " + reason));
  }

  private void tell(FromUser.IsOpen question) {
    if (arrivedAt != null
        && chat.nanoTime() - arrivedAt > Math.max(PROMPT, question.unopposedFor())) {
      // The question's own way may account for that. Unless it cannot, the next try decides.
      if (proposedAt - arrivedAt > question.unopposedFor()) {
        done.completeExceptionally(
            mayHaveEffect ? new TimeoutException() : new OvertakenException());
      }
      question.reply().send(false);
      return;
    }
    mayHaveEffect = true;
    question.reply().send(!done.isDone());
  }

  private void save(Context<SessionMessage> self, @Nullable Position head, @Nullable Position end) {
    var over = new CompletableFuture<Boolean>();
    self.onComplete(
        chat.changes().enter(over),
        hasTurn -> {
          if (hasTurn) {
            propose(self, head, end, over);
          } else {
            tryAgain(self);
          }
        });
  }

  private void propose(
      Context<SessionMessage> self,
      @Nullable Position head,
      @Nullable Position end,
      CompletableFuture<Boolean> over) {
    proposedAt = chat.nanoTime();
    self.<UserMessage, Answer>ask(
        chat.users().get(user),
        reply -> new Propose(new Save(self.pid(), 0, room, head, end, true, reply)),
        Change.ANSWER_WITHIN,
        outcome -> {
          over.complete(true);
          switch (outcome) {
            case Outcome.Replied<Answer>(Notice.Done _) -> done.complete(null);
            case Outcome.Replied<Answer>(Refused(var _, var why, var _))
                when why == Refusal.TOO_MANY_ROOMS ->
                done.completeExceptionally(new TooManyRoomsException(user));
            default -> tryAgain(self);
          }
        });
  }

  private void tryAgain(Context<SessionMessage> self) {
    self.sendAfter(BETWEEN_TRIES, new Change.Retry(room));
  }
}
