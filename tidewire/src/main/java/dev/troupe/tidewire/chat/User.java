package dev.troupe.tidewire.chat;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toUnmodifiableList;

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
import dev.troupe.tidewire.chat.FromUser.Memberships;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.BelongsHere;
import dev.troupe.tidewire.chat.UserMessage.Open;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.tidewire.chat.UserMessage.Stored;
import dev.troupe.topics.Feed;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Has a feed of each of a user's rooms, and passes their updates to its sessions. It holds no
 * position, so it may crash or move at any time.
 *
 * <p>Shared state alone says which rooms those are. The user subscribes instead of reading once,
 * since a join may have been saved on the other side of a partition.
 */
final class User implements Behavior<UserMessage> {
  /** One object, so that all of a room's users on a node share each message. */
  static final Function<Update<Post>, Forwarded> FORWARD = Forwarded::new;

  private final Chat chat;
  private final SharedMap<String, SharedSet<Position>, Set<Position>> joins;
  private List<Pid<SessionMessage>> sessions = List.of();
  private List<Membership> memberships = List.of();

  /** In the order of the memberships. */
  private List<Feed> feeds = List.of();

  /** The rooms that it has joined or left, where shared state has yet to show that. */
  private Set<String> written = Set.of();

  private boolean knowsRooms;

  User(Chat chat, String name) {
    this.chat = chat;
    joins = chat.roomsOf(name);
  }

  @Override
  public void onStart(Context<UserMessage> self) {
    joins.subscribe(
        self.pid(), change -> new Stored(Membership.listOf(change.updated()), change.removed()));
  }

  @Override
  public void onMessage(Context<UserMessage> self, UserMessage message) {
    switch (message) {
      case Forwarded update -> self.sendAll(sessions, update);
      case Open _, Save _ when !knowsRooms -> self.postpone();
      case Open(var session) -> open(self, session);
      case Save save -> save(self, save);
      case Stored stored -> follow(self, stored);
      case BelongsHere(var reply) ->
          reply.send(
              !sessions.isEmpty()
                  && sessions.stream().allMatch(each -> each.node().equals(reply.node())));
    }
  }

  @Override
  public void onDown(Context<UserMessage> self, Down down) {
    sessions = sessions.stream().filter(not(down.pid()::equals)).collect(toUnmodifiableList());
  }

  private void open(Context<UserMessage> self, Pid<SessionMessage> session) {
    if (!sessions.contains(session)) {
      sessions = Stream.concat(sessions.stream(), Stream.of(session)).collect(toUnmodifiableList());
      self.monitor(session);
    }
    session.send(new Memberships(memberships, false));
    feeds.forEach(Feed::repeatHead);
  }

  private void follow(Context<UserMessage> self, Stored stored) {
    var updated = new LinkedHashMap<String, Membership>();
    stored.updated().forEach(each -> updated.put(each.room(), each));
    var changed = new HashSet<>(stored.left());
    changed.addAll(updated.keySet());
    var rooms = new LinkedHashMap<Membership, Feed>();
    for (int i = 0; i < memberships.size(); i++) {
      Membership known = memberships.get(i);
      if (!changed.contains(known.room())) {
        rooms.put(known, feeds.get(i));
      } else if (updated.remove(known.room()) instanceof Membership again) {
        rooms.put(again, feeds.get(i));
        feeds.get(i).repeatHead(); // If it has left and joined again, the sessions begin afresh.
      } else {
        feeds.get(i).cancel();
      }
    }
    updated.forEach(
        (room, joined) -> rooms.put(joined, chat.topicOf(room).feed(self.pid(), FORWARD)));
    memberships = List.copyOf(rooms.keySet());
    feeds = List.copyOf(rooms.values());
    self.sendAll(sessions, new Memberships(memberships, written.containsAll(changed)));
    forgetWrites(changed);
    if (!knowsRooms) {
      knowsRooms = true;
      self.become(this); // Takes up what was postponed.
    }
  }

  /**
   * Writes even what seems to hold already, since that cancels earlier writes that are in doubt.
   */
  private void save(Context<UserMessage> self, Save save) {
    String room = save.room();
    Position head = save.head();
    boolean isMember = memberships.stream().anyMatch(each -> each.room().equals(room));
    if (head != null && !isMember && memberships.size() >= Chat.MAX_ROOMS_OF_USER) {
      save.reply().send(new Refused(save.tag(), Refusal.TOO_MANY_ROOMS));
      return;
    }
    if (isMember == (head == null)) {
      written = written.isEmpty() ? new HashSet<>() : written;
      written.add(room);
    } else {
      forgetWrites(Set.of(room)); // What shared state shows next may be a write that this cancels.
    }
    Write write = head == null ? joins.remove(room) : joins.at(room).add(head);
    self.onComplete(
        write.outcome(),
        outcome -> {
          if (!(outcome instanceof WriteOutcome.Acknowledged)) {
            forgetWrites(Set.of(room));
          } else if (isMember && head != null) {
            self.onComplete(joins.at(room).read(), all -> prune(room, all, head), _ -> {});
          }
          save.reply().send(answer(save.tag(), outcome));
        });
  }

  /**
   * A repeated join has stored its own position, since a leave that is in doubt may yet remove the
   * first. Those in between are of no more use.
   */
  private void prune(String room, Set<Position> all, Position latest) {
    all.stream()
        .filter(join -> join.offset() < latest.offset())
        .sorted(Membership.IN_TIME)
        .skip(1)
        .forEach(joins.at(room)::remove);
  }

  private void forgetWrites(Set<String> rooms) {
    if (!written.isEmpty() && written.removeAll(rooms) && written.isEmpty()) {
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
