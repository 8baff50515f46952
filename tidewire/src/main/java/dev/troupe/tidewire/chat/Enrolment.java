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
import org.jspecify.annotations.Nullable;

/** Changes one membership for the deployment, in the role of a session. */
final class Enrolment implements Behavior<SessionMessage> {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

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

  Enrolment(Chat chat, String user, String room, Kind kind, CompletableFuture<Void> done) {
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
      question.reply().send(!done.isDone());
    } else if (kind == Kind.JOIN) {
      self.onComplete(chat.rooms().get(room).head(), head -> save(self, head), _ -> tryAgain(self));
    } else {
      save(self, kind == Kind.IMPORT ? Joins.LONG_AGO : null);
    }
  }

  @Override
  public void onStop(Context<SessionMessage> self, Reason reason) {
    done.completeExceptionally(new IllegalStateException("The change was cut short: " + reason));
  }

  private void save(Context<SessionMessage> self, @Nullable Position head) {
    var over = new CompletableFuture<Boolean>();
    self.onComplete(
        chat.changes().enter(over),
        hasTurn -> {
          if (hasTurn) {
            propose(self, head, over);
          } else {
            tryAgain(self);
          }
        });
  }

  private void propose(
      Context<SessionMessage> self, @Nullable Position head, CompletableFuture<Boolean> over) {
    self.<UserMessage, Answer>ask(
        chat.users().get(user),
        reply -> new Propose(new Save(self.pid(), 0, room, head, reply)),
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
