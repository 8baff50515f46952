package dev.troupe.tidewire.chat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.FromUser.Forwarded;
import dev.troupe.tidewire.chat.FromUser.Rooms;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.BelongsHere;
import dev.troupe.tidewire.chat.UserMessage.Open;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.tidewire.chat.UserMessage.Stored;
import dev.troupe.topics.Feeds;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has a feed of each of a user's rooms, and passes their updates to its sessions. It holds no
 * position, so it may crash or move at any time. Shared state alone says which rooms those are.
 *
 * <p>Invariant: a session can believe every list of rooms that it gets. The user hears from one
 * replica, which may be behind. So it <i>doubts</i> a change that it has not written itself, a list
 * that a session does not expect, and one that it loads just after a heal. While in doubt it tells
 * and admits nobody, until the replicas agree with what it has heard.
 */
final class User implements Behavior<UserMessage> {
  /** One object, so that all of a room's users on a node share each message. */
  static final Function<Update<Post>, Forwarded> FORWARD = Forwarded::new;

  private static final Duration BEFORE_ASKING_AGAIN = Duration.ofMillis(100);

  /** Messages that never leave the node. */
  sealed interface Local extends UserMessage {
    record Admit(Pid<SessionMessage> session) implements Local {}

    record Confirm() implements Local {}
  }

  private final Chat chat;
  private final SharedMap<String, SharedSet<Position>, Set<Position>> joins;
  private final Feeds<Post, UserMessage> feeds;
  private List<Pid<SessionMessage>> sessions = List.of();

  /** The rooms as the replica has them. Null before its first word. */
  private @Nullable Map<String, Position> heard;

  /** The rooms that it has joined or left, where the replica has yet to show that. */
  private Set<String> written = Set.of();

  /**
   * Counts the joins of rooms that its sessions may be reading. A leave in doubt may show before
   * such a join, and is not passed on by itself: the clients would forget how far they have read.
   */
  private int repeatedJoinsBegun;

  private int repeatedJoinsEnded;

  private boolean inDoubt;

  User(Chat chat, String name) {
    this.chat = chat;
    joins = chat.roomsOf(name);
    feeds = new Feeds<>(chat.rooms(), FORWARD);
  }

  @Override
  public void onStart(Context<UserMessage> self) {
    if (chat.state().isConverging()) {
      doubt(self);
    }
    joins.subscribe(
        self.pid(), news -> new Stored(Joins.firstByRoom(news.updated()), news.removed()));
  }

  @Override
  public void onMessage(Context<UserMessage> self, UserMessage message) {
    switch (message) {
      case Forwarded update -> self.sendAll(sessions, update);
      case Open _, Save _, Local.Confirm _ when heard == null -> self.postpone();
      case Open(var session, var expected) -> open(self, session, expected);
      case Local.Admit _ when inDoubt -> self.postpone();
      case Local.Admit(var session) -> admit(self, session);
      case Save save -> save(self, save);
      case Stored news -> onStored(self, news);
      case Local.Confirm _ -> confirm(self);
      case BelongsHere(var reply) ->
          reply.send(
              !sessions.isEmpty()
                  && sessions.stream().allMatch(each -> each.node().equals(reply.node())));
    }
  }

  @Override
  public void onDown(Context<UserMessage> self, Down down) {
    var rest = new ArrayList<>(sessions);
    rest.remove(down.pid());
    sessions = List.copyOf(rest);
  }

  private void open(
      Context<UserMessage> self, Pid<SessionMessage> session, @Nullable Set<String> expected) {
    if (expected == null
        ? chat.state().isConverging()
        : !expected.equals(feeds.limits().keySet())) {
      doubt(self);
    }
    self.continueWith(new Local.Admit(session));
  }

  private void admit(Context<UserMessage> self, Pid<SessionMessage> session) {
    if (!sessions.contains(session)) {
      var all = new ArrayList<>(sessions);
      all.add(session);
      sessions = List.copyOf(all);
      self.monitor(session);
    }
    session.send(new Rooms(feeds.limits()));
    feeds.repeatHeads();
  }

  private void onStored(Context<UserMessage> self, Stored news) {
    boolean isFirst = heard == null;
    var rooms = new HashMap<>(Objects.requireNonNullElse(heard, Map.of()));
    var changed = new HashSet<>(news.left());
    rooms.keySet().removeAll(news.left());
    news.joinedAt()
        .forEach(
            (room, position) -> {
              if (!position.equals(rooms.put(room, position))) {
                changed.add(room);
              }
            });
    heard = Map.copyOf(rooms);
    if (isFirst ? chat.state().isConverging() : !written.containsAll(changed)) {
      doubt(self);
    }
    changed.forEach(this::forgetWrite);
    if (!inDoubt) {
      believe(self, heard);
    }
    self.become(this); // Takes up what has waited for the first word.
  }

  private void doubt(Context<UserMessage> self) {
    if (!inDoubt) {
      inDoubt = true;
      self.pid().send(new Local.Confirm());
    }
  }

  /** A read may lack any join that had not ended when the read began. */
  private void confirm(Context<UserMessage> self) {
    int endedBefore = repeatedJoinsEnded;
    self.onComplete(
        joins.readAgreed().thenApply(agreed -> Joins.firstByRoom(agreed.value())),
        agreed -> {
          if (agreed.equals(heard) && repeatedJoinsBegun == endedBefore) {
            inDoubt = false;
            believe(self, agreed);
            self.become(this); // Admits the sessions that have waited.
          } else {
            self.sendAfter(BEFORE_ASKING_AGAIN, new Local.Confirm());
          }
        },
        _ -> self.sendAfter(BEFORE_ASKING_AGAIN, new Local.Confirm()));
  }

  private void believe(Context<UserMessage> self, Map<String, Position> rooms) {
    if (!rooms.equals(feeds.limits())) {
      feeds.follow(self.pid(), rooms);
      self.sendAll(sessions, new Rooms(rooms));
    }
    heard = feeds.limits(); // The same again, which saves a copy.
  }

  /**
   * Writes even what seems to hold already, since that cancels earlier writes that are in doubt.
   */
  private void save(Context<UserMessage> self, Save save) {
    String room = save.room();
    Position head = save.head();
    boolean isMember = Objects.requireNonNull(heard).containsKey(room);
    if (head != null && !isMember && heard.size() >= Chat.MAX_ROOMS_OF_USER) {
      save.reply().send(new Refused(save.tag(), Refusal.TOO_MANY_ROOMS));
      return;
    }
    if (isMember == (head == null)) {
      written = written.isEmpty() ? new HashSet<>() : written;
      written.add(room);
    } else {
      forgetWrite(room); // What the replica shows next may be a write that this cancels.
    }
    boolean isRepeatedJoin = head != null && (isMember || feeds.limits().containsKey(room));
    repeatedJoinsBegun += isRepeatedJoin ? 1 : 0;
    Write write = head == null ? joins.remove(room) : joins.at(room).add(head);
    self.onComplete(
        write.outcome(),
        outcome -> {
          repeatedJoinsEnded += isRepeatedJoin ? 1 : 0;
          if (!(outcome instanceof WriteOutcome.Acknowledged)) {
            forgetWrite(room);
          } else if (isMember && head != null) {
            self.onComplete(
                joins.at(room).read(), all -> Joins.prune(joins.at(room), all, head), _ -> {});
          }
          save.reply().send(answer(save.tag(), outcome));
        });
  }

  private void forgetWrite(String room) {
    if (written.contains(room) && written.remove(room) && written.isEmpty()) {
      written = Set.of();
    }
  }

  private static Answer answer(long tag, WriteOutcome outcome) {
    return switch (outcome) {
      case WriteOutcome.Acknowledged _ -> new Notice.Done(tag);
      case WriteOutcome.Refused(var why, var _) ->
          new Refused(
              tag, why == WriteOutcome.Why.OVERLOADED ? Refusal.OVERLOADED : Refusal.UNAVAILABLE);
      case WriteOutcome.Unknown _ -> new Notice.Unconfirmed(tag, Reason.TIMEOUT);
    };
  }
}
