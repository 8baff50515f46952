package dev.troupe.tidewire.chat;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toUnmodifiableList;

import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Monitor;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.state.SharedSet;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.Notice.Done;
import dev.troupe.tidewire.chat.Notice.Gap;
import dev.troupe.tidewire.chat.Notice.Left;
import dev.troupe.tidewire.chat.Notice.Live;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Notice.Said;
import dev.troupe.tidewire.chat.Notice.Unconfirmed;
import dev.troupe.tidewire.chat.RoomMessage.Attach;
import dev.troupe.tidewire.chat.RoomMessage.Attached;
import dev.troupe.tidewire.chat.RoomMessage.Detach;
import dev.troupe.tidewire.chat.UserMessage.Change;
import dev.troupe.tidewire.chat.UserMessage.Invite;
import dev.troupe.tidewire.chat.UserMessage.Open;
import dev.troupe.tidewire.chat.UserMessage.Reattach;
import dev.troupe.tidewire.chat.UserMessage.RoomsChanged;
import dev.troupe.tidewire.chat.UserMessage.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a user attached to its rooms, and passes their posts to its sessions.
 *
 * <p>Shared state alone says which rooms those are. The user subscribes instead of reading once,
 * since a join may have been saved on the other side of a partition.
 */
final class User implements Behavior<UserMessage> {
  private static final int MAX_UNANSWERED = 1000;

  private static final class Membership {
    final Kept<RoomMessage> room;

    /** The room's process that was last asked to attach. */
    @Nullable Pid<RoomMessage> asked;

    /** Null once it has fired. */
    @Nullable Monitor monitor;

    boolean asking;
    boolean live;

    Membership(Kept<RoomMessage> room) {
      this.room = room;
    }

    boolean isIdle() {
      return !asking && !live;
    }

    void unwatch() {
      if (monitor != null) {
        monitor.cancel();
        monitor = null;
      }
    }
  }

  private final Chat chat;
  private final String name;
  private List<Pid<SessionMessage>> sessions = List.of();
  private final List<Membership> memberships = new ArrayList<>(2);

  /** Joins and leaves that are on disk, and are answered once they have taken effect here. */
  private final List<Change> unanswered = new ArrayList<>(0);

  private boolean knowsRooms;

  /** How many joins and leaves are being written. */
  private short saving;

  User(Chat chat, String name) {
    this.chat = chat;
    this.name = name;
  }

  @Override
  public void onStart(Context<UserMessage> self) {
    chat.roomsOf(name)
        .subscribe(self.pid(), change -> new RoomsChanged(change.added(), change.removed()));
  }

  @Override
  public void onMessage(Context<UserMessage> self, UserMessage message) {
    switch (message) {
      case Said said -> self.sendAll(sessions, said);
      case Open _ when !knowsRooms -> self.postpone();
      case Open open -> open(self, open);
      case Change change -> save(self, change);
      case RoomsChanged changed -> follow(self, changed);
      case Invite invite -> Parting.consider(self, this, chat.user(name), invite);
      case Reattach(var room) ->
          find(room).filter(Membership::isIdle).ifPresent(found -> attach(self, found));
    }
  }

  @Override
  public void onDown(Context<UserMessage> self, Down down) {
    sessions = sessions.stream().filter(not(down.pid()::equals)).collect(toUnmodifiableList());
    for (Membership membership : memberships) {
      if (down.monitor().equals(membership.monitor)) {
        lose(self, membership, down.reason());
      }
    }
  }

  List<Pid<SessionMessage>> sessions() {
    return sessions;
  }

  /** Whether every room is live, and no join or leave is under way. */
  boolean isSettled() {
    return knowsRooms
        && saving == 0
        && unanswered.isEmpty()
        && memberships.stream().allMatch(each -> each.live);
  }

  /** The rooms of a settled user, by name. */
  Map<String, Pid<RoomMessage>> rooms() {
    return memberships.stream()
        .collect(toMap(each -> each.room.id(), each -> Objects.requireNonNull(each.asked)));
  }

  private void admit(Context<UserMessage> self, Pid<SessionMessage> session) {
    if (!sessions.contains(session)) {
      sessions = Stream.concat(sessions.stream(), Stream.of(session)).collect(toUnmodifiableList());
      self.monitor(session);
    }
  }

  private void open(Context<UserMessage> self, Open open) {
    boolean known = sessions.contains(open.session());
    admit(self, open.session());
    var rooms = memberships.stream().map(each -> each.room.id()).toList();
    var live = memberships.stream().filter(each -> each.live).map(each -> each.room.id()).toList();
    open.reply().send(new Welcome(self.pid(), rooms, live, known));
  }

  private void save(Context<UserMessage> self, Change change) {
    boolean full = memberships.size() >= Chat.MAX_ROOMS_OF_USER;
    if (full && change.join() && find(change.room()).isEmpty()) {
      change.reply().send(new Refused(change.tag(), Refusal.TOO_MANY_ROOMS));
      return;
    }
    SharedSet<String> rooms = chat.roomsOf(name);
    var write = change.join() ? rooms.add(change.room()) : rooms.remove(change.room());
    saving++;
    self.onComplete(
        write.outcome(),
        outcome -> {
          saving--;
          switch (outcome) {
            case WriteOutcome.Acknowledged _ -> answerInTime(change);
            case WriteOutcome.Refused(var why, var _) -> {
              boolean busy = why == WriteOutcome.Why.OVERLOADED;
              var refusal = busy ? Refusal.OVERLOADED : Refusal.UNAVAILABLE;
              change.reply().send(new Refused(change.tag(), refusal));
            }
            case WriteOutcome.Unknown _ ->
                change.reply().send(new Unconfirmed(change.tag(), Reason.TIMEOUT));
          }
        });
  }

  private void follow(Context<UserMessage> self, RoomsChanged changed) {
    for (String room : changed.left()) {
      find(room).ifPresent(membership -> leave(self, membership));
    }
    for (String room : changed.joined()) {
      memberships.add(new Membership(chat.rooms().get(room)));
      attach(self, memberships.getLast());
    }
    if (!knowsRooms) {
      knowsRooms = true;
      self.become(this); // Takes up the sessions that were postponed.
    }
  }

  private void attach(Context<UserMessage> self, Membership membership) {
    membership.asking = true;
    self.onComplete(
        membership.room.reach(),
        room -> {
          if (memberships.contains(membership)) {
            attach(self, membership, room);
          }
        },
        _ -> attachLater(self, membership));
  }

  /** The monitor comes first, so nothing that the room sends afterwards is lost unnoticed. */
  private void attach(Context<UserMessage> self, Membership membership, Pid<RoomMessage> room) {
    membership.asked = room;
    membership.monitor = self.monitor(room);
    self.<RoomMessage, Attached>ask(
        room,
        reply -> new Attach(self.pid(), name, reply),
        Chat.PATIENCE,
        outcome -> {
          if (outcome instanceof Outcome.Replied<Attached>(var attached)
              && membership.monitor != null) {
            announce(self, membership.room.id(), attached);
            membership.asking = false;
            membership.live = true;
            answer();
          } else {
            attachLater(self, membership);
          }
        });
  }

  /** A predecessor's sessions are taken over with the first room only, or they could miss posts. */
  private void announce(Context<UserMessage> self, String room, Attached attached) {
    if (attached.absence().isEmpty()) {
      self.sendAll(sessions, new Live(room));
      return;
    }
    Absence absence = attached.absence().get();
    if (memberships.stream().noneMatch(each -> each.live)) {
      absence.estate().sessions().forEach(session -> admit(self, session));
    }
    self.sendAll(sessions, new Cue.Resumed(self.pid(), room, absence));
  }

  private void attachLater(Context<UserMessage> self, Membership membership) {
    membership.asking = false;
    membership.unwatch();
    self.sendAfter(Chat.retryDelay(), new Reattach(membership.room.id()));
  }

  private void lose(Context<UserMessage> self, Membership membership, Reason reason) {
    membership.monitor = null;
    if (membership.live) {
      membership.live = false;
      self.sendAll(sessions, new Gap(membership.room.id(), reason));
      attach(self, membership);
    }
  }

  private void leave(Context<UserMessage> self, Membership membership) {
    memberships.remove(membership);
    membership.unwatch();
    if (membership.asked != null) {
      membership.asked.send(new Detach(self.pid()));
    }
    self.sendAll(sessions, new Left(membership.room.id()));
    answer();
  }

  private void answerInTime(Change change) {
    if (unanswered.size() == MAX_UNANSWERED) {
      unanswered.removeFirst(); // Its session gives up waiting by itself.
    }
    unanswered.add(change);
    answer();
  }

  private void answer() {
    for (Change change : List.copyOf(unanswered)) {
      if (find(change.room()).map(found -> change.join() && found.live).orElse(!change.join())) {
        unanswered.remove(change);
        change.reply().send(new Done(change.tag()));
      }
    }
  }

  private Optional<Membership> find(String room) {
    return memberships.stream().filter(each -> each.room.id().equals(room)).findAny();
  }
}
