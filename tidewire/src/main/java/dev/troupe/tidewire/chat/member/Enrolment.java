package dev.troupe.tidewire.chat.member;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.ChangedException;
import dev.troupe.tidewire.chat.ChatTiming;
import dev.troupe.tidewire.chat.OvertakenException;
import dev.troupe.tidewire.chat.Signal;
import dev.troupe.tidewire.chat.TooManyRoomsException;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reviser;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Changes one membership for the deployment.
 *
 * <p>Invariant: it takes a new {@linkplain Intent#base base} only while its sender surely waits. A
 * proxy may hide that the sender of an HTTP request has given it up, and even when it was sent. So
 * such a request undoes no change unless it brings its own base. Only {@link Sender.Unseen} is
 * spared that, as far as a node can date it.
 */
public final class Enrolment implements Behavior<Enrolment.Try> {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  /** Until then a request wins, so that a user who keeps joining cannot fend off its removal. */
  private static final long PROMPT = Duration.ofMillis(500).toNanos();

  /** Its timer. */
  record Try() {}

  public enum Kind {
    /** A join from which all that the room retains may be read. */
    IMPORT,
    JOIN,
    /** A join whose member gets posts from now on, and may page back through all earlier ones. */
    JOIN_WITH_HISTORY,
    LEAVE
  }

  /** What shows that the request is still wanted. */
  public sealed interface Sender {
    /** It ends the result when it no longer waits. */
    record Waiting() implements Sender {}

    /** It may have gone unnoticed, and has seen no change. */
    record Untagged() implements Sender {}

    /**
     * The same, until the upgrade from 0.1.0 is finalized. Its request came no earlier than that,
     * and undoes neither a removal nor what was done since.
     */
    record Unseen(long arrivedAt) implements Sender {}

    /** It has seen that change, and wants to undo no later one. */
    record Conditional(Version base) implements Sender {}
  }

  private final Enrolments enrolments;
  private final String user;
  private final String room;
  private final Kind kind;
  private final Sender sender;

  /** It ends as soon as this has, also by a timeout. */
  private final CompletableFuture<Version> done;

  private Version base = Version.NONE;

  /** Whether the user may be in the room at the base. No other room is opened for its head. */
  private boolean needsEnd;

  /** Whether a try has had no answer. */
  private boolean mayHaveEffect;

  /** Whether the user is known to have had no stay in the room, so that no post is on its way. */
  private boolean wasNeverThere;

  /** Once the removal is made. */
  private @Nullable Version removed;

  /** From then on, it completes once no earlier signal of the user can be published. */
  private CompletableFuture<?> signalsEnded = CompletableFuture.completedFuture(true);

  private final long begunAt;
  private long sentAt;

  Enrolment(
      Enrolments enrolments,
      String user,
      String room,
      Kind kind,
      Sender sender,
      CompletableFuture<Version> done) {
    this.enrolments = enrolments;
    this.user = user;
    this.room = room;
    this.kind = kind;
    this.sender = sender;
    this.done = done;
    begunAt = enrolments.node().nanoTime();
    if (sender instanceof Sender.Conditional conditional) {
      base = conditional.base();
      needsEnd = true;
    }
  }

  @Override
  public void onStart(Context<Try> self) {
    self.onComplete(done, _ -> self.stop(), _ -> self.stop());
    if (kind == Kind.LEAVE && !(sender instanceof Sender.Conditional)) {
      CompletableFuture<Stays> read = enrolments.memberships().read(user);
      var _ = done.whenComplete((_, _) -> read.cancel(false));
      self.onComplete(read, stays -> beginAt(self, stays), _ -> prepare(self));
    } else {
      prepare(self);
    }
  }

  @Override
  public void onMessage(Context<Try> self, Try again) {
    if (removed == null) {
      prepare(self);
    } else {
      tellRoom(self, removed);
    }
  }

  @Override
  public void onStop(Context<Try> self, Reason reason) {
    done.completeExceptionally(new IllegalStateException("The change was cut short: " + reason));
  }

  /** That spares a removal the try that would only be stale. */
  private void beginAt(Context<Try> self, Stays stays) {
    if (sender instanceof Sender.Untagged && stays.open().get(room) instanceof Stay stay) {
      needsEnd = stay.touched() == 0; // Otherwise it only fetches the tag.
    } else if (!(sender instanceof Sender.Unseen(long arrivedAt))
        || enrolments.node().nanoTime() - arrivedAt <= PROMPT) {
      base = stays.asBase();
      needsEnd =
          stays.open().containsKey(room)
              || stays.forgotten() > 0
              || stays.ended().stream().anyMatch(it -> it.room().equals(room));
      wasNeverThere = !needsEnd;
    }
    prepare(self);
  }

  /** An import that follows an earlier stay gets posts from now on, or some would come twice. */
  private void prepare(Context<Try> self) {
    if (kind == Kind.LEAVE && needsEnd) {
      enrolments.announce(user);
      self.onComplete(enrolments.findEnd(room), end -> remove(self, end), _ -> remove(self, null));
    } else if (kind == Kind.LEAVE) {
      remove(self, null);
    } else if (kind == Kind.IMPORT && base.equals(Version.NONE)) {
      awaitTurn(self, new Effect.In(room, Stay.LONG_AGO));
    } else {
      enrolments.announce(user);
      self.onComplete(
          enrolments.rooms().get(room).head(),
          head ->
              awaitTurn(self, new Effect.In(room, head, kind == Kind.JOIN ? head : Stay.LONG_AGO)),
          _ -> tryAgain(self));
    }
  }

  private void remove(Context<Try> self, @Nullable Position end) {
    awaitTurn(self, new Effect.Out(room, end, true));
  }

  private void awaitTurn(Context<Try> self, Effect effect) {
    var over = new CompletableFuture<Boolean>();
    self.onComplete(
        enrolments.queue().enter(over),
        hasTurn -> {
          if (done.isDone()) {
            over.complete(true);
          } else if (kind != Kind.LEAVE && enrolments.closures().isClosedSince(user, begunAt)) {
            over.complete(true);
            refuse(new OvertakenException());
          } else if (hasTurn) {
            send(self, effect, over);
          } else {
            tryAgain(self);
          }
        });
  }

  private void send(Context<Try> self, Effect effect, CompletableFuture<Boolean> over) {
    sentAt = enrolments.node().nanoTime();
    Supplier<CompletableFuture<Verdict>> change =
        () ->
            enrolments
                .memberships()
                .change(user, new Intent(effect, base, false), ChangeQueue.ANSWER_WITHIN);
    self.onComplete(
        (kind == Kind.LEAVE ? change.get() : enrolments.closures().write(user, begunAt, change))
            .whenComplete((_, _) -> over.complete(true)),
        verdict -> onVerdict(self, verdict),
        _ -> {
          mayHaveEffect = true;
          tryAgain(self);
        });
  }

  private void onVerdict(Context<Try> self, Verdict verdict) {
    switch (verdict) {
      case Verdict.Done made when kind == Kind.LEAVE && mayHavePosts(made.touched()) ->
          awaitRoom(self, made.touched());
      case Verdict.Done made -> done.complete(made.touched());
      case Verdict.Stale stale -> onStale(self, stale);
      case Verdict.Denied.TOO_MANY_ROOMS -> refuse(new TooManyRoomsException(user));
      case Verdict.Denied _ -> tryAgain(self);
    }
  }

  /** Any change after the base may have been a stay. */
  private boolean mayHavePosts(Version made) {
    return !wasNeverThere || made.number() != base.number() + 1;
  }

  /**
   * No session sends another post of the user. Those on their way need the room's word, or else the
   * time after which it would read the user's record for them, and has written what it has let in.
   * A room that seems out of reach may be at work all the same.
   */
  private void awaitRoom(Context<Try> self, Version made) {
    removed = made;
    Duration wait = ChatTiming.STANDING_LASTS.plus(ChatTiming.TO_COMMIT);
    done.completeOnTimeout(made, wait.toMillis(), TimeUnit.MILLISECONDS);
    if (enrolments.isFinalized()) {
      signalsEnded = tellSignals();
    }
    tellRoom(self, made);
  }

  /** Signals are not written, so without their gate's word only the first of those times counts. */
  private CompletableFuture<?> tellSignals() {
    var ended = new CompletableFuture<Boolean>();
    var _ =
        enrolments
            .signals()
            .get(room)
            .publish(Signal.ofRemoval(user))
            .thenAccept(
                receipt -> {
                  if (receipt.equals(Reviser.GONE)) {
                    ended.complete(true);
                  }
                });
    return ended.completeOnTimeout(
        true, ChatTiming.STANDING_LASTS.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void tellRoom(Context<Try> self, Version made) {
    self.onComplete(
        enrolments.rooms().get(room).submit(null, ticket -> new Room.DropUnchecked(user, ticket)),
        receipt -> {
          if (receipt.equals(Reviser.GONE)) {
            self.onComplete(signalsEnded, _ -> done.complete(made));
          } else {
            tryAgain(self);
          }
        });
  }

  private void onStale(Context<Try> self, Verdict.Stale stale) {
    switch (sender) {
      case Sender.Conditional _, Sender.Untagged _ -> refuse(changed(stale));
      case Sender.Unseen _ when stale.isRemoved() && kind != Kind.LEAVE -> refuse(changed(stale));
      case Sender.Unseen(long arrivedAt)
          when enrolments.node().nanoTime() - arrivedAt
              > Math.max(PROMPT, stale.unopposedFor()) -> {
        // The answer's own way may account for that. Unless it cannot, the next try decides.
        if (sentAt - arrivedAt > stale.unopposedFor()) {
          refuse(new OvertakenException());
        } else {
          tryAgain(self);
        }
      }
      default -> {
        base = stale.touched();
        needsEnd = true;
        wasNeverThere = false;
        prepare(self);
      }
    }
  }

  private static ChangedException changed(Verdict.Stale stale) {
    return new ChangedException(stale.touched(), stale.isRemoved());
  }

  /** A refusal says that the request has had no effect. */
  private void refuse(RuntimeException why) {
    done.completeExceptionally(mayHaveEffect ? new TimeoutException() : why);
  }

  private static void tryAgain(Context<Try> self) {
    self.sendAfter(BETWEEN_TRIES, new Try());
  }
}
