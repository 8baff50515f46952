package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.Follows;
import dev.troupe.tidewire.chat.UserMessage.Propose;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Changes one membership for the deployment, in the role of a session. The user is started first,
 * since a room's members are listed by their feeds, and a user that has been started is kept
 * running.
 */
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

  private boolean isSaved;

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
    self.pid().send(new Session.Local.FindUser());
  }

  @Override
  public void onMessage(Context<SessionMessage> self, SessionMessage message) {
    if (message instanceof FromUser.IsOpen question) {
      question.reply().send(!isSaved && !done.isDone());
    } else {
      self.onComplete(
          chat.keepUser(user),
          found -> {
            if (isSaved) {
              awaitFeed(self, found);
            } else if (kind == Kind.JOIN) {
              self.onComplete(
                  chat.rooms().get(room).head(),
                  head -> save(self, found, head),
                  _ -> tryAgain(self));
            } else {
              save(self, found, kind == Kind.IMPORT ? Joins.LONG_AGO : null);
            }
          },
          _ -> tryAgain(self));
    }
  }

  @Override
  public void onStop(Context<SessionMessage> self, Reason reason) {
    done.completeExceptionally(new IllegalStateException("The change was cut short: " + reason));
  }

  private void save(Context<SessionMessage> self, Pid<UserMessage> found, @Nullable Position head) {
    self.<UserMessage, Answer>ask(
        found,
        reply -> new Propose(new Save(self.pid(), 0, room, head, reply)),
        Change.ANSWER_WITHIN,
        outcome -> {
          switch (outcome) {
            case Outcome.Replied<Answer>(Notice.Done _) when kind == Kind.LEAVE ->
                done.complete(null);
            case Outcome.Replied<Answer>(Notice.Done _) -> {
              isSaved = true;
              awaitFeed(self, found);
            }
            case Outcome.Replied<Answer>(Refused(var _, var why, var _))
                when why == Refusal.TOO_MANY_ROOMS ->
                done.completeExceptionally(new TooManyRoomsException(user));
            default -> tryAgain(self);
          }
        });
  }

  private void awaitFeed(Context<SessionMessage> self, Pid<UserMessage> found) {
    self.<UserMessage, Boolean>ask(
        found,
        reply -> new Follows(room, reply),
        Change.ANSWER_WITHIN,
        outcome -> {
          if (outcome instanceof Outcome.Replied<Boolean>(Boolean follows) && follows) {
            done.complete(null);
          } else {
            tryAgain(self);
          }
        });
  }

  private static void tryAgain(Context<SessionMessage> self) {
    self.sendAfter(BETWEEN_TRIES, new Session.Local.FindUser());
  }
}
