package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Interrupted;
import dev.troupe.tidewire.chat.Notice.Live;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Notice.SignedIn;
import dev.troupe.tidewire.chat.Notice.Unconfirmed;
import dev.troupe.tidewire.chat.RoomMessage.Say;
import dev.troupe.tidewire.chat.RoomMessage.Who;
import dev.troupe.tidewire.chat.UserMessage.Change;
import dev.troupe.tidewire.chat.UserMessage.Open;
import dev.troupe.tidewire.chat.UserMessage.Welcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One connection of one user: carries out its client's requests, and passes on its notices. */
final class Session implements Behavior<SessionMessage> {
  private static final Duration ANSWER_WITHIN = Duration.ofSeconds(3);
  private static final Duration PRESENCE_PATIENCE = Duration.ofMinutes(5);

  record SignIn() implements SessionMessage {}

  private final Chat chat;
  private final Client client;
  private boolean watching;
  private boolean present;
  private @Nullable Pid<UserMessage> user;
  private @Nullable Watches watches;

  Session(Chat chat, Client client) {
    this.chat = chat;
    this.client = client;
  }

  @Override
  public void onStart(Context<SessionMessage> self) {
    client.onStart(self.pid());

    signIn(self);
  }

  @Override
  public void onMessage(Context<SessionMessage> self, SessionMessage message) throws Exception {
    switch (message) {
      case Notice notice -> {
        if (user != null) {
          client.onNotice(notice);
        }
      }
      case Request.Post post -> post(self, post);
      case Request.Join(long tag, var room) -> change(self, tag, room, true);
      case Request.Leave(long tag, var room) -> change(self, tag, room, false);
      case Request.ListMembers(long tag, var room) -> {
        if (admit(tag, room) != null) {
          ask(self, tag, chat.rooms().get(room), reply -> new Who(tag, reply));
        }
      }
      case Request.Watch(var other) -> watches().add(self.pid(), other);
      case Request.Unwatch(var other) -> watches().remove(other);
      case Watches.Changed changed -> watches().report(changed, client);
      case Request.Close _ -> {
        client.onClose();
        self.stop();
      }
      case SignIn _ -> signIn(self);
      case Cue cue -> onCue(self, cue);
    }
  }

  @Override
  public void onDown(Context<SessionMessage> self, Down down) throws Exception {
    if (user == null || user.equals(down.pid())) { // Not if that one has a successor by now.
      interrupt(self, down.reason());
    }
  }

  void interrupt(Context<SessionMessage> self, Reason reason) throws Exception {
    watching = false;
    if (user != null) {
      user = null;
      client.onNotice(new Interrupted(reason));
      signIn(self);
    }
  }

  CompletableFuture<Pid<UserMessage>> reachUser() {
    return chat.users().get(client.user()).reach();
  }

  /** The session is monitoring {@code found}, and gets its notices. */
  void belongTo(Context<SessionMessage> self, Pid<UserMessage> found) {
    user = found;
    if (!found.node().equals(self.pid().node())) {
      chat.strays().add(found, self.processes().nanoTime());
    }
  }

  private void onCue(Context<SessionMessage> self, Cue cue) throws Exception {
    if (cue instanceof Cue.Pause(var moving, var reply)) {
      reply.send(moving.equals(user));
      if (moving.equals(user)) {
        Runnable onTrouble = () -> chat.strays().onTrouble(self.processes().nanoTime());
        self.become(new Interlude(self, this, moving, onTrouble));
      }
    } else if (cue instanceof Cue.Resumed resumed && resumed.successor().equals(user)) {
      client.onNotice(new Live(resumed.room()));
    }
  }

  private void signIn(Context<SessionMessage> self) {
    self.onComplete(
        reachUser(),
        found -> signIn(self, found),
        _ -> self.sendAfter(Chat.retryDelay(), new SignIn()));
  }

  /** The monitor comes first, so nothing that the user sends afterwards is lost unnoticed. */
  private void signIn(Context<SessionMessage> self, Pid<UserMessage> found) {
    Monitor monitor = self.monitor(found);
    watching = true;
    self.<UserMessage, Welcome>ask(
        found,
        reply -> new Open(self.pid(), reply),
        Chat.PATIENCE,
        outcome -> {
          if (outcome instanceof Outcome.Replied<Welcome>(var welcome) && watching) {
            enter(self, welcome);
          } else {
            monitor.cancel();
            self.sendAfter(Chat.retryDelay(), new SignIn());
          }
        });
  }

  private void enter(Context<SessionMessage> self, Welcome welcome) throws Exception {
    if (!present) {
      present = true; // The entry goes by itself when this process does.
      var _ = chat.presenceOf(client.user()).track(self.pid(), true).retrying(PRESENCE_PATIENCE);
    }
    belongTo(self, welcome.user());
    client.onNotice(new SignedIn(welcome.rooms()));
    for (String room : welcome.live()) {
      client.onNotice(new Live(room));
    }
  }

  private void post(Context<SessionMessage> self, Request.Post post) throws Exception {
    long tag = post.tag();
    Pid<UserMessage> author = admit(tag, post.room());
    if (author == null) {
      return;
    }
    Runnable answered = chat.admission().admit(post, self.processes().nanoTime());
    if (answered == null) {
      client.onNotice(new Refused(tag, Refusal.OVERLOADED));
      return;
    }
    self.<RoomMessage, Answer>ask(
        chat.rooms().get(post.room()),
        reply -> new Say(author, post.text(), tag, reply),
        ANSWER_WITHIN,
        outcome -> {
          answered.run();
          if (outcome instanceof Outcome.Replied<Answer>(Refused refused)
              && refused.why() == Refusal.UNAVAILABLE) {
            explainRefusal(self, refused, post.room());
          } else {
            report(tag, outcome);
          }
        });
  }

  /** A room knows only who has attached so far. Who is a member, only shared state can say. */
  private void explainRefusal(Context<SessionMessage> self, Refused refused, String room) {
    self.onComplete(
        chat.isSurelyOutside(client.user(), room),
        outside ->
            client.onNotice(outside ? new Refused(refused.tag(), Refusal.NOT_IN_ROOM) : refused));
  }

  private void change(Context<SessionMessage> self, long tag, String room, boolean join)
      throws Exception {
    Pid<UserMessage> member = admit(tag, room);
    if (member != null) {
      ask(self, tag, member, reply -> new Change(room, join, tag, reply));
    }
  }

  /** The user on whose behalf a request may go ahead, or null once it has been refused. */
  private @Nullable Pid<UserMessage> admit(long tag, String room) throws Exception {
    if (user != null && Chat.isName(room)) {
      return user;
    }
    client.onNotice(new Refused(tag, user == null ? Refusal.UNAVAILABLE : Refusal.BAD_NAME));
    return null;
  }

  private <M> void ask(
      Context<SessionMessage> self, long tag, Recipient<M> whom, Function<Pid<Answer>, M> request) {
    self.ask(whom, request, ANSWER_WITHIN, outcome -> report(tag, outcome));
  }

  private void report(long tag, Outcome<Answer> outcome) throws Exception {
    client.onNotice(
        switch (outcome) {
          case Outcome.Replied<Answer>(var answer) -> answer;
          case Outcome.Failed<Answer>(var reason) -> new Unconfirmed(tag, reason);
        });
  }

  private Watches watches() {
    if (watches == null) {
      watches = new Watches(chat);
    }
    return watches;
  }
}
