package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.ForwarderMessage.Open;
import dev.troupe.tidewire.chat.FromUser.Forwarded;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Event;
import dev.troupe.topics.Feeds;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Has a feed of each of a user's rooms, and passes their updates to that user's sessions on this
 * node. It holds no name and no position, so it costs little to start and may crash at any time.
 *
 * <p>Invariant: every list of rooms that a session gets was right at its check; see {@link
 * KnownRooms}.
 */
@SuppressWarnings("NullAway.Init") // The context comes with onStart.
final class Forwarder implements Behavior<ForwarderMessage>, KnownRooms.Listener {
  /** One object, so that all of a room's forwarders on a node share each message. */
  static final Function<Update<Post>, Forwarded> FORWARD = Forwarded::new;

  /** A client that connects again at once finds the feeds in place. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  /** No session is sent a list with it. */
  private static final Position NO_LIMIT = new Position(0, 0);

  private final Chat chat;
  private final String user;
  private final Feeds<Post, ForwarderMessage> feeds;
  private final Audience sessions;
  private final ListedEnds ends;
  private KnownRooms rooms;

  /** The sessions that it monitors, with those that wait for their first list. */
  private int opened;

  private boolean isInterrupted;

  /** Those that read rooms from its predecessor, and wait for their first list. */
  private List<Pid<SessionMessage>> orphans = List.of();

  Forwarder(Chat chat, String user) {
    this.chat = chat;
    this.user = user;
    sessions = new Audience(chat.blockages());
    ends = new ListedEnds(chat.nanoTime());
    feeds = new Feeds<>(chat.rooms(), FORWARD);
  }

  @Override
  public void onStart(Context<ForwarderMessage> self) {
    rooms = new KnownRooms(self, chat, user, this);
  }

  @Override
  public void onMessage(Context<ForwarderMessage> self, ForwarderMessage message) {
    switch (message) {
      case Forwarded update -> {
        if (!isInterrupted) {
          sessions.sendAll(self, update);
        }
        if (update.update() instanceof Event.Suspended) {
          orphans.forEach(session -> session.send(update));
        }
      }
      case Open open -> {
        opened++;
        self.monitor(open.session());
        if (!open.reading().isEmpty()) {
          adopt(self, open);
        }
        rooms.check(open.since(), open.reading(), () -> admit(self, open.session()));
      }
      case ForwarderMessage.Confirm change -> rooms.askUser(() -> sessions.answer(self, change));
      case KnownRooms.Prompt prompt -> rooms.onPrompt(prompt);
      case ForwarderMessage.Blocked(var session) -> sessions.stopPacing(session);
      case ForwarderMessage.RepeatHeads _ -> feeds.repeatHeads();
      case ForwarderMessage.LeaseBegun _ -> tellOfMissedEnds(self);
      case ForwarderMessage.Retire _ -> {
        if (opened == 0) {
          chat.forwarders().forget(user);
          self.stop();
        }
      }
    }
    lendSessions();
  }

  @Override
  public void onDown(Context<ForwarderMessage> self, Down down) {
    sessions.remove(down.pid());
    forgetOrphan(down.pid());
    lendSessions();
    if (--opened == 0) {
      self.sendAfter(LINGER, new ForwarderMessage.Retire());
    }
  }

  @Override
  public void onKnown(
      Context<ForwarderMessage> self, Map<String, Position> latest, List<Span> ended) {
    tellOfMissedEnds(self);
    Map<String, Position> before = feeds.limits();
    List<Span> news =
        ended.stream()
            .filter(it -> !Objects.equals(before.get(it.room()), latest.get(it.room())))
            .toList();
    ends.onList(rooms.checkedAt(), news);
    boolean hasChanged = !latest.equals(before);
    if (hasChanged) {
      feeds.follow(self.pid(), latest);
    }
    if (isInterrupted) {
      isInterrupted = false;
      chat.signIns().onSignedIn();
      sessions.sendAll(self, new FromUser.Rooms(latest, ended));
      feeds.repeatHeads();
    } else if (hasChanged && !sessions.all().isEmpty()) {
      sessions.sendAll(self, RoomList.difference(before, latest, news));
    }
    sessions.sendAll(self, new FromUser.Checked(rooms.checkedAt()));
    lendSessions();
  }

  @Override
  public void onUnknown(Context<ForwarderMessage> self, Reason reason) {
    if (!isInterrupted) {
      isInterrupted = true;
      sessions.sendAll(self, new FromUser.Interrupted(reason));
      lendSessions();
    }
  }

  /** After an interruption the sessions search unasked. */
  private void tellOfMissedEnds(Context<ForwarderMessage> self) {
    if (ends.takeDoubt(chat, user, feeds.limits().keySet()) && !isInterrupted) {
      sessions.sendAll(self, new FromUser.Missed());
    }
  }

  /** A check may need the very node whose loss the session must hear of, so that comes first. */
  private void adopt(Context<ForwarderMessage> self, Open open) {
    orphans = Stream.concat(orphans.stream(), Stream.of(open.session())).toList();
    feeds.repeatHeads();
    if (!rooms.wereEverKnown()) {
      var read = new HashMap<>(feeds.limits());
      open.reading().forEach(room -> read.put(room, NO_LIMIT));
      feeds.follow(self.pid(), read);
    }
  }

  private void forgetOrphan(Pid<?> session) {
    if (orphans.contains(session)) {
      orphans = List.copyOf(orphans.stream().filter(it -> !it.equals(session)).toList());
    }
  }

  private void admit(Context<ForwarderMessage> self, Pid<SessionMessage> session) {
    forgetOrphan(session);
    if (self.processes().isAlive(session)) { // Otherwise its monitor may have fired already.
      sessions.add(session);
      sessions.send(self, session, new FromUser.Rooms(feeds.limits()));
      sessions.send(self, session, new FromUser.Checked(rooms.checkedAt()));
      lendSessions();
      feeds.repeatHeads();
    }
  }

  /** Posts pass it by while it would only send them on. Call this after whatever may end that. */
  private void lendSessions() {
    feeds.lend(isInterrupted || sessions.holdsBack() ? List.of() : sessions.all(), FORWARD);
  }
}
