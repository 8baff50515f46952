package dev.troupe.tidewire.chat;

import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.tidewire.chat.UserMessage.Open;
import dev.troupe.tidewire.chat.UserMessage.Welcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session while its user {@linkplain Parting moves}. Posts go on in both directions, and joins
 * and leaves wait.
 *
 * <p>Invariant: the client is spared an interruption only if the old user has passed on its last
 * post, every room has resumed from there, and one successor has known this session ever since.
 * Anything else, or too long a wait, is an interruption like any other.
 */
final class Interlude implements Behavior<SessionMessage> {
  /** No post is held before this begins, so a loss is signalled within the promised 5 s. */
  static final Duration LONGEST = Duration.ofSeconds(3);

  private final Session session;
  private final Pid<UserMessage> user;
  private final Runnable onTrouble;
  private final Timer deadline;

  /** The rooms that are holding posts, and those that are live at the successor. */
  private final Set<String> awaited = new HashSet<>();

  private final Set<String> live = new HashSet<>();

  private @Nullable Pid<UserMessage> successor;
  private @Nullable Monitor monitor;
  private boolean flushed;
  private boolean welcomed;
  private boolean over;

  Interlude(
      Context<SessionMessage> self, Session session, Pid<UserMessage> user, Runnable onTrouble) {
    this.session = session;
    this.user = user;
    this.onTrouble = onTrouble;
    deadline = self.sendAfter(LONGEST, Cue.Due.DEADLINE);
  }

  @Override
  public void onMessage(Context<SessionMessage> self, SessionMessage message) throws Exception {
    switch (message) {
      case Cue cue -> onCue(self, cue);
      case Request.Join _, Request.Leave _ -> self.postpone();
      case Notice notice when flushed -> onNotice(self, notice);
      default -> session.onMessage(self, message);
    }
  }

  @Override
  public void onDown(Context<SessionMessage> self, Down down) throws Exception {
    if (flushed && down.pid().equals(user)) {
      // Not at once: a name that is asked for between two nodes may end up on a third.
      self.sendAfter(Chat.retryDelay(), Cue.Due.SIGN_IN);
    } else {
      giveUp(self, down.reason());
    }
  }

  /** A session that is through sooner may join and leave rooms meanwhile. */
  private void onNotice(Context<SessionMessage> self, Notice notice) throws Exception {
    switch (notice) {
      case Notice.Live(var room) -> live.add(room);
      case Notice.Gap gap -> live.remove(gap.room());
      case Notice.Left(var room) -> {
        live.remove(room);
        awaited.remove(room);
      }
      default -> {}
    }
    // A room that goes on without having resumed has not kept the posts.
    boolean skipped =
        (notice instanceof Notice.Live(var room) && awaited.contains(room))
            || (notice instanceof Notice.Said said && awaited.contains(said.room()));
    if (!skipped) {
      session.onMessage(self, notice);
    }
    proceedIf(self, !skipped);
  }

  private void onCue(Context<SessionMessage> self, Cue cue) throws Exception {
    switch (cue) {
      case Cue.Pause pause -> pause.reply().send(false);
      case Cue.Stay _ -> end(self);
      case Cue.Flushed(var rooms) -> {
        flushed = true;
        awaited.addAll(rooms);
      }
      case Cue.Resumed resumed -> resume(self, resumed);
      case Cue.Due.SIGN_IN ->
          self.onComplete(session.reachUser(), found -> signIn(self, found), _ -> giveUp(self));
      case Cue.Due.DEADLINE -> giveUp(self, Reason.TIMEOUT);
    }
  }

  private void resume(Context<SessionMessage> self, Cue.Resumed resumed) throws Exception {
    boolean expected =
        resumed.absence().estate().user().equals(user)
            && isSuccessor(resumed.successor())
            && awaited.remove(resumed.room());
    if (expected) {
      live.add(resumed.room());
      for (Notice.Said post : resumed.absence().posts()) {
        session.onMessage(self, post);
      }
    }
    proceedIf(self, expected);
  }

  private void signIn(Context<SessionMessage> self, Pid<UserMessage> found) {
    if (over || monitor != null) {
      return;
    }
    monitor = self.monitor(found);
    self.<UserMessage, Welcome>ask(
        found,
        reply -> new Open(self.pid(), reply),
        LONGEST,
        outcome -> {
          if (outcome instanceof Outcome.Replied<Welcome>(var welcome) && isSeamless(welcome)) {
            onWelcome(self, welcome);
          } else {
            giveUp(self);
          }
        });
  }

  private void onWelcome(Context<SessionMessage> self, Welcome welcome) throws Exception {
    for (String room : welcome.live()) {
      if (!over && !live.contains(room)) {
        onNotice(self, new Notice.Live(room));
      }
    }
    welcomed = true;
    proceedIf(self, true);
  }

  private boolean isSeamless(Welcome welcome) {
    return isSuccessor(welcome.user())
        && Set.copyOf(welcome.rooms()).containsAll(awaited)
        && Set.copyOf(welcome.live()).containsAll(live)
        && (welcome.known() || live.isEmpty());
  }

  private boolean isSuccessor(Pid<UserMessage> candidate) {
    if (successor == null) {
      successor = candidate;
    }
    return successor.equals(candidate);
  }

  private void proceedIf(Context<SessionMessage> self, boolean allIsWell) throws Exception {
    if (!allIsWell) {
      giveUp(self);
    } else if (!over && welcomed && successor != null && awaited.isEmpty()) {
      end(self);
      session.belongTo(self, successor);
    }
  }

  private void giveUp(Context<SessionMessage> self) throws Exception {
    giveUp(self, Kept.MOVED);
  }

  private void giveUp(Context<SessionMessage> self, Reason reason) throws Exception {
    if (!over) {
      end(self);
      if (monitor != null) {
        monitor.cancel();
      }
      onTrouble.run();
      session.interrupt(self, reason);
    }
  }

  private void end(Context<SessionMessage> self) {
    over = true;
    deadline.cancel();
    self.become(session);
  }
}
