package dev.troupe.tidewire.chat;

import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.RoomMessage.Hold;
import dev.troupe.tidewire.chat.UserMessage.Excuse;
import dev.troupe.tidewire.chat.UserMessage.Invite;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A user on its way to the node of its sessions, which miss no post on that account.
 *
 * <ol>
 *   <li>The sessions begin an {@link Interlude}. Until all have, the user may still stay.
 *   <li>Each room holds the user's posts from now on, and keeps a list of its sessions.
 *   <li>The user tells the sessions that it has passed on all earlier posts, and moves.
 *   <li>Its successor starts like any user. Each room that it attaches to gives it both.
 * </ol>
 *
 * <p>If it cannot go on after the first step, it fails, and is restarted in place.
 */
final class Parting implements Behavior<UserMessage> {
  /** One slow session must not hold up the joins of the others for longer. */
  private static final Duration TO_PAUSE = Duration.ofSeconds(1);

  private final User user;
  private final Kept<?> name;
  private final Invite invite;
  private final List<Pid<SessionMessage>> sessions;
  private boolean committed;

  private Parting(User user, Kept<?> name, Invite invite) {
    this.user = user;
    this.name = name;
    this.invite = invite;
    sessions = user.sessions();
  }

  /** Unless there is an excuse, the inviter hears nothing but the user's end. */
  static void consider(Context<UserMessage> self, User user, Kept<?> name, Invite invite) {
    List<Pid<SessionMessage>> sessions = user.sessions();
    if (sessions.isEmpty()
        || !sessions.stream().allMatch(session -> session.node().equals(invite.reply().node()))) {
      invite.reply().send(Excuse.NEEDED_ELSEWHERE);
    } else if (!user.isSettled()) {
      invite.reply().send(Excuse.BUSY);
    } else {
      var parting = new Parting(user, name, invite);
      self.become(parting);
      askAll(
          self,
          sessions,
          reply -> new Cue.Pause(self.pid(), reply),
          TO_PAUSE,
          paused -> parting.onPaused(self, paused));
    }
  }

  /** Once it is committed, a session that wants to open asks again, and finds the successor. */
  @Override
  public void onMessage(Context<UserMessage> self, UserMessage message) {
    if (message instanceof Invite another) {
      another.reply().send(Excuse.BUSY);
    } else if (!committed || message instanceof Notice.Said) {
      user.onMessage(self, message);
    }
  }

  @Override
  public void onDown(Context<UserMessage> self, Down down) {
    if (!committed || sessions.contains(down.pid())) {
      user.onDown(self, down);
    } else {
      // The sessions are told this reason. An orderly one would not restart the user.
      self.stop(down.reason().isOrderly() ? Reason.TIMEOUT : down.reason());
    }
  }

  private void onPaused(Context<UserMessage> self, boolean paused) {
    if (!paused || !user.isSettled() || !user.sessions().equals(sessions)) {
      self.sendAll(sessions, new Cue.Stay());
      self.become(user);
      invite.reply().send(Excuse.BUSY);
      return;
    }
    committed = true;
    Map<String, Pid<RoomMessage>> rooms = user.rooms();
    var estate = new Estate(self.pid(), sessions);
    askAll(
        self,
        rooms.values(),
        reply -> new Hold(estate, reply),
        Interlude.LONGEST,
        held -> onHeld(self, held, Set.copyOf(rooms.keySet())));
  }

  private void onHeld(Context<UserMessage> self, boolean held, Set<String> rooms) {
    if (!held) {
      self.stop(Reason.TIMEOUT);
      return;
    }
    // Not to one that was out of reach meanwhile, and has missed posts.
    self.sendAll(user.sessions(), new Cue.Flushed(rooms));
    self.onComplete(
        name.moveTo(invite.reply().node().name()),
        _ -> self.stop(Reason.TIMEOUT),
        _ -> self.stop(Reason.TIMEOUT));
  }

  /** Tells {@code then} whether all said yes. */
  private static <M> void askAll(
      Context<?> self,
      Collection<Pid<M>> whom,
      Function<Pid<Boolean>, M> question,
      Duration timeout,
      Consumer<Boolean> then) {
    var poll =
        new Object() {
          int open = whom.size();
          boolean unanimous = true;
        };
    for (Pid<M> each : whom) {
      self.ask(
          each,
          question,
          timeout,
          outcome -> {
            poll.unanimous &= outcome instanceof Outcome.Replied<Boolean>(var yes) && yes;
            if (--poll.open == 0) {
              then.accept(poll.unanimous);
            }
          });
    }
    if (whom.isEmpty()) {
      then.accept(true);
    }
  }
}
