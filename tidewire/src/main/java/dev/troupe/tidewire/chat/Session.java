package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.FromUser.Memberships;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.topics.Key;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One connection of one user: reads its rooms, and carries out its client's requests. */
@SuppressWarnings("NullAway.Init") // The reader needs the pid, which comes with onStart.
final class Session implements Behavior<SessionMessage> {
  private static final Duration PRESENCE_PATIENCE = Duration.ofMinutes(5);

  /** Messages that never leave the node. */
  sealed interface Local extends SessionMessage {
    record FindUser() implements Local {}

    record Reopen() implements Local {}

    record GraceOver(Reason reason) implements Local {}

    /** The user's successor may be there, and yet have no word of some room. */
    record RoomsDue(Reason reason) implements Local {}

    record Receipted(long tag, Receipt receipt) implements Local {}

    record Dismiss() implements Local {}

    /** See {@link PeerCheck}. */
    record Silent(NodeId node) implements Local {}
  }

  private final Chat chat;
  private final Client client;
  private Reading reading;
  private @Nullable Pid<UserMessage> user;
  private @Nullable Recovery recovery;
  private @Nullable Watches watches;

  /** By room. It is nearly always empty, and then takes no memory. */
  private Map<String, Change> changes = Map.of();

  private boolean signedIn;

  Session(Chat chat, Client client) {
    this.chat = chat;
    this.client = client;
  }

  @Override
  public void onStart(Context<SessionMessage> self) {
    reading = new Reading(client, chat.reader(self.pid()));
    client.onStart(self.pid());
    // A new session has nothing to compare its first list of rooms with, so that must be current.
    Duration wait = chat.stored().untilSettled();
    if (wait.isPositive()) {
      self.sendAfter(wait, new Local.FindUser());
    } else {
      findUser(self);
    }
  }

  @Override
  public void onMessage(Context<SessionMessage> self, SessionMessage message) throws Exception {
    switch (message) {
      // The user may have left that room meanwhile.
      case FromUser.Forwarded(Update.Page<Post> _) when !signedIn -> self.postpone();
      case FromUser.Forwarded(var update) -> {
        if (signedIn) { // No room may turn live before that.
          reading.onUpdate(update);
        }
        if (!changes.isEmpty() && changes.get(update.topic()) instanceof Change change) {
          change.review();
        }
      }
      case Request.Say say -> say(self, say);
      case Local.Receipted(long tag, var receipt) -> client.onNotice(answer(tag, receipt));
      case Memberships news -> onMemberships(self, news);
      case Request.Join(long tag, var room) -> change(self, tag, room, true);
      case Request.Leave(long tag, var room) -> change(self, tag, room, false);
      case Change.Expired(var room) -> Objects.requireNonNull(changes.get(room)).expire();
      case Request.ListMembers(long tag, var room) -> listMembers(self, tag, room);
      case Request.Watch(var other) -> watches().add(self.pid(), other);
      case Request.Unwatch(var other) -> watches().remove(other);
      case Watches.Changed changed -> watches().report(changed, client);
      case Local.FindUser _ -> findUser(self);
      case Local.Reopen _ -> open(self);
      case Local.GraceOver(var reason) -> interrupt(reason);
      case Local.RoomsDue(var reason) -> reading.suspendBehind(reason);
      case Local.Silent(var node) -> {
        if (user != null && user.node().equals(node)) {
          interrupt(Reason.TIMEOUT);
          open(self); // If that node is only slow, its answer signs the session in again.
        }
      }
      case Local.Dismiss _ -> client.onDismissed();
      case Request.Close _ -> {
        client.onClose();
        self.stop();
      }
    }
  }

  @Override
  public void onDown(Context<SessionMessage> self, Down down) throws Exception {
    setUser(null);
    if (down.reason() == Reason.NO_CONNECTION || down.reason() == Reason.NAME_LOST) {
      interrupt(down.reason()); // Noticing a cut has taken 3 of the promised 5 s.
    } else {
      recovery(self).beginGrace(down.reason());
      reading.awaitUser(self, down.reason());
    }
    recovery(self).retry(new Local.FindUser());
  }

  /** The monitor comes first, so the session learns of it if the user stops sending. */
  private void findUser(Context<SessionMessage> self) {
    self.onComplete(
        chat.users().get(client.user()).reach(),
        found -> {
          self.monitor(found);
          setUser(found);
          open(self);
          if (!found.node().equals(self.pid().node())) {
            chat.strays().add(client.user(), self.processes().nanoTime());
          }
        },
        _ -> recovery(self).retry(new Local.FindUser()));
  }

  private void open(Context<SessionMessage> self) {
    if (user != null) {
      user.send(new UserMessage.Open(self.pid()));
    }
  }

  private void setUser(@Nullable Pid<UserMessage> present) {
    user = present;
    changes.values().forEach(change -> change.onUser(present));
  }

  /**
   * A replica that is behind could take back a join or a leave. So a difference that the user has
   * not made itself is believed only once the replicas agree with it.
   */
  private void onMemberships(Context<SessionMessage> self, Memberships news) throws Exception {
    List<Membership> all = news.all();
    boolean vouchedFor = recovery == null ? news.byOwnWrites() : recovery.hasConfirmed(all);
    if (!vouchedFor && !reading.expects(all)) {
      recovery(self).beginGrace(Reason.TIMEOUT);
      recovery(self).check(chat.stored(), client.user(), all);
      return;
    }
    if (recovery != null) {
      recovery.end();
      recovery = null;
    }
    if (!reading.hasBegun()) { // The entry goes by itself when this process does.
      var _ = chat.presenceOf(client.user()).track(self.pid(), true).retrying(PRESENCE_PATIENCE);
    }
    reading.follow(all);
    if (!signedIn) {
      signedIn = true;
      client.onNotice(new Notice.SignedIn(all.stream().map(Membership::room).toList()));
      self.become(this); // Takes up the pages that have come meanwhile.
    }
    for (Change change : List.copyOf(changes.values())) {
      change.review();
    }
  }

  private void interrupt(Reason reason) throws Exception {
    if (signedIn) {
      signedIn = false;
      reading.suspendAll(reason);
      client.onNotice(new Notice.Interrupted(reason));
    }
  }

  private Recovery recovery(Context<SessionMessage> self) {
    if (recovery == null) {
      recovery = new Recovery(self);
    }
    return recovery;
  }

  private void say(Context<SessionMessage> self, Request.Say say) throws Exception {
    long tag = say.tag();
    if (!admits(tag, say.room())) {
      return;
    }
    if (!reading.isMember(say.room())) {
      self.onComplete(
          chat.stored().isSurelyOutside(client.user(), say.room()),
          outside -> refuse(tag, outside ? Refusal.NOT_IN_ROOM : Refusal.UNAVAILABLE));
    } else if (!reading.isLive(say.room())) {
      refuse(tag, Refusal.UNAVAILABLE);
    } else if (chat.admission().isTooLate(say.madeAt(), self.processes().nanoTime())) {
      refuse(tag, Refusal.OVERLOADED);
    } else {
      var post = new Post(client.user(), say.text(), tag);
      chat.topicOf(say.room())
          .submit(
              say.key() == null ? null : new Key(client.user(), say.key()),
              ticket -> new Room.Publish(post, ticket),
              self.pid(),
              receipt -> new Local.Receipted(tag, receipt));
    }
  }

  private static Answer answer(long tag, Receipt receipt) {
    return switch (receipt) {
      case Receipt.Accepted(var position, boolean repeat) ->
          new Notice.Accepted(tag, position, repeat);
      case Receipt.Overloaded _ -> new Refused(tag, Refusal.OVERLOADED);
      case Receipt.Rejected _ -> new Refused(tag, Refusal.FORBIDDEN);
      case Receipt.Unconfirmed _ -> new Notice.Unconfirmed(tag, Reason.TIMEOUT);
    };
  }

  private void change(Context<SessionMessage> self, long tag, String room, boolean join)
      throws Exception {
    if (changes.containsKey(room)) {
      self.postpone();
    } else if (admits(tag, room)) {
      var change = new Change(self, tag, room, reading, answer -> onChanged(self, room, answer));
      changes = changes.isEmpty() ? new HashMap<>() : changes;
      changes.put(room, change);
      change.onUser(user);
      if (join) {
        change.join(chat, client.user());
      } else {
        change.leave();
      }
    }
  }

  private void onChanged(Context<SessionMessage> self, String room, Answer answer)
      throws Exception {
    changes.remove(room);
    changes = changes.isEmpty() ? Map.of() : changes;
    client.onNotice(answer);
    self.become(this); // Takes up the next change of that room.
  }

  private void listMembers(Context<SessionMessage> self, long tag, String room) throws Exception {
    if (admits(tag, room)) {
      self.onComplete(
          chat.members(tag, room), client::onNotice, _ -> refuse(tag, Refusal.UNAVAILABLE));
    }
  }

  /** Whether a request may go ahead. If not, it has been refused. */
  private boolean admits(long tag, String room) throws Exception {
    if (signedIn && Chat.isName(room)) {
      return true;
    }
    refuse(tag, signedIn ? Refusal.BAD_NAME : Refusal.UNAVAILABLE);
    return false;
  }

  private void refuse(long tag, Refusal why) throws Exception {
    client.onNotice(new Refused(tag, why));
  }

  private Watches watches() {
    if (watches == null) {
      watches = new Watches(chat);
    }
    return watches;
  }
}
