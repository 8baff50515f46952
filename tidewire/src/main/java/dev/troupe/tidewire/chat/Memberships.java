package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.tidewire.chat.UserMessage.Stored;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a user's joins and leaves, and decides which rooms it believes to be in. It runs inside
 * the user.
 *
 * <p>Invariant: a session can act on every belief. The user hears from one replica, which may be
 * behind, or may show a write that is on no other disk. So it believes the replica at once only
 * about a join that it has written, or a leave of its own that {@linkplain Chat#outlastsACut
 * outlasts a cut}. Any other change of a room is <i>in doubt</i> until that room's homes agree with
 * it. Each room is settled by itself, so nothing that clients do in other rooms can put that off.
 */
final class Memberships {
  private static final Duration BEFORE_ASKING_AGAIN = Duration.ofMillis(100);

  /**
   * A leave that some home may lack is believed only after this time. By then a user that is cut
   * off has lost its name, so no successor will serve the room to clients that were told to forget
   * it.
   */
  private static final long OUTLASTS_A_LEASE = Duration.ofSeconds(5).toNanos();

  /** The user's timer for reading the homes: those of one room, or of all if that is null. */
  record Confirm(@Nullable String room) implements User.Local {}

  /** A room of which the replica says something else than the user believes. */
  private static final class Doubt {
    long since;

    /** A read may lack any join that had not ended when the read began. */
    boolean mayLackAJoin;
  }

  /**
   * A member's repeated join, which will prune the room's stored joins. It spares what it and later
   * ones have stored, since a leave that is in doubt may remove all the rest.
   */
  private record Pruning(Save join, Set<Position> spared) {}

  private final Chat chat;
  private final String user;
  private final SharedMap<String, SharedSet<Position>, Set<Position>> joins;

  /** The rooms as the replica has them. Null before its first word. */
  private @Nullable Map<String, Position> heard;

  /** Null until the replica's first word could be believed. */
  private @Nullable Map<String, Position> believed;

  /** For each room whose next change the replica may be believed about: whether that is a join. */
  private final Map<String, Boolean> expected = HashMap.newHashMap(0);

  /** The joins that have no outcome yet, and such leaves as no join has followed. */
  private final List<Save> open = new ArrayList<>();

  private final List<Pruning> prunings = new ArrayList<>();
  private final UnconfirmedJoins unconfirmed = new UnconfirmedJoins();

  /** Null unless the user has joined a room while it had many. */
  private @Nullable Reservations reservations;

  /** Each has one {@link Confirm} or read under way, which alone removes it. */
  private final Map<String, Doubt> doubts = HashMap.newHashMap(0);

  /** While the whole list is in doubt: the rooms whose joins the present read may lack. */
  private @Nullable Set<String> joinedDuringRead;

  Memberships(Chat chat, String user) {
    this.chat = chat;
    this.user = user;
    joins = chat.roomsOf(user);
  }

  void subscribe(Context<UserMessage> self) {
    joins.subscribe(
        self.pid(), news -> new Stored(Joins.firstByRoom(news.updated()), news.removed()));
  }

  boolean hasHeard() {
    return heard != null;
  }

  boolean hasBeliefs() {
    return believed != null;
  }

  /** Each room with its position at the join. It is the same object for as long as it holds. */
  Map<String, Position> believed() {
    return Objects.requireNonNullElse(believed, Map.of());
  }

  boolean isInDoubt() {
    return joinedDuringRead != null || doubts.keySet().stream().anyMatch(this::differs);
  }

  /** The replica may lack changes, so it is compared with the homes. */
  void doubtAll(Context<UserMessage> self) {
    if (joinedDuringRead == null) {
      joinedDuringRead = new HashSet<>();
      self.pid().send(new Confirm(null));
    }
  }

  /** {@code then} runs only if a read that lacks no acknowledged leave shows what is believed. */
  void ifAllHomesAgree(Context<UserMessage> self, Runnable then) {
    self.onComplete(
        joins.readAgreed(),
        agreed -> {
          if (agreed.byAllHomes() && Joins.firstByRoom(agreed.value()).equals(believed)) {
            then.run();
          }
        },
        _ -> {});
  }

  void onStored(Context<UserMessage> self, Stored news) {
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
    if (believed == null && joinedDuringRead == null) {
      believed = heard;
    }
    for (String room : changed) {
      if (Objects.equals(expected.remove(room), rooms.containsKey(room))) {
        believe(room);
      } else if (differs(room)) {
        doubt(self, room);
      }
    }
  }

  /** {@code then} runs whenever the read has ended a doubt. */
  void confirm(Context<UserMessage> self, Confirm confirm, Runnable then) {
    if (confirm.room() instanceof String room) {
      confirmRoom(self, room, then);
    } else {
      confirmAll(self, then);
    }
  }

  /**
   * Writes even what seems to hold already, since that cancels earlier writes that are in doubt.
   * {@code then} is given the answer to send when the write has ended.
   */
  void save(Context<UserMessage> self, Save save, Consumer<Answer> then) {
    String room = save.room();
    Position head = save.head();
    boolean isMember = heard().containsKey(room);
    if (head != null && !isMember && unconfirmed.awaitsFirstJoin(room)) {
      // Where this join begins depends on that one's outcome.
      self.sendAfter(BEFORE_ASKING_AGAIN, new UserMessage.Propose(save));
      return;
    }
    if (head != null && !isMember && !findsAPlace(self, save)) {
      return;
    }
    expected.remove(room); // What the replica shows next may be a write that this cancels.
    Write write = head == null ? beginLeave(save) : beginJoin(save, head, isMember);
    open.add(save);
    self.onComplete(
        write.outcome(),
        outcome -> {
          unconfirmed.onEnded(save, outcome);
          if (!(outcome instanceof WriteOutcome.Acknowledged)) {
            expected.remove(room);
            endPruning(save);
          } else if (head == null) {
            awaitHomes(self, save, then);
            return;
          } else if (isMember) {
            self.onComplete(
                joins.at(room).read(), all -> prune(save, all, head), _ -> endPruning(save));
          }
          end(save, answer(save.tag(), outcome), then);
        });
  }

  /** An acknowledged leave that may not outlast a cut is doubted like somebody else's. */
  private void awaitHomes(Context<UserMessage> self, Save leave, Consumer<Answer> then) {
    var done = new Notice.Done(leave.tag());
    self.onComplete(
        chat.outlastsACut(user, leave.room()),
        outlasts -> {
          if (outlasts && open.contains(leave)) {
            onLeaveAcknowledged(leave.room());
          }
          end(leave, done, then);
        },
        _ -> end(leave, done, then));
  }

  private void end(Save save, Answer answer, Consumer<Answer> then) {
    open.remove(save);
    then.accept(answer);
  }

  /** The replica that was read may still have a join that the user knows to be gone. */
  private void prune(Save repeated, Set<Position> all, Position latest) {
    String room = repeated.room();
    Set<Position> spared = endPruning(repeated);
    Joins.superfluous(all, latest)
        .filter(join -> !spared.contains(join))
        .filter(join -> !join.equals(heard().get(room)) && !join.equals(believed().get(room)))
        .forEach(joins.at(room)::remove);
  }

  /** Returns what is to be spared. */
  private Set<Position> endPruning(Save join) {
    for (int i = 0; i < prunings.size(); i++) {
      if (prunings.get(i).join().equals(join)) {
        return prunings.remove(i).spared();
      }
    }
    return Set.of();
  }

  private Write beginLeave(Save leave) {
    unconfirmed.onLeave(leave);
    return joins.remove(leave.room());
  }

  private Write beginJoin(Save join, Position head, boolean isMember) {
    open.removeIf(join::undoes);
    if (!isMember) {
      expected.put(join.room(), true);
    }
    if (doubts.get(join.room()) instanceof Doubt doubt) {
      doubt.mayLackAJoin = true;
    }
    if (joinedDuringRead != null) {
      joinedDuringRead.add(join.room());
    }
    Position start = isMember ? Joins.repeating(heard().get(join.room()), head) : head;
    Position stored = unconfirmed.onJoin(join, start);
    if (isMember) {
      prunings.add(new Pruning(join, new HashSet<>()));
    }
    prunings.stream()
        .filter(pruning -> pruning.join().room().equals(join.room()))
        .forEach(pruning -> pruning.spared().add(stored));
    return joins.at(join.room()).add(stored);
  }

  /** The replica may yet show a join that came just before, and then the leave. */
  private void onLeaveAcknowledged(String room) {
    if (heard().containsKey(room)) {
      expected.put(room, false);
    } else {
      believe(room);
    }
  }

  /** If not, the join has been refused, or will be proposed again. */
  private boolean findsAPlace(Context<UserMessage> self, Save join) {
    int taken = placesBeside(join.room(), Set.of());
    if (taken >= Chat.MAX_ROOMS_OF_USER) {
      join.reply().send(new Refused(join.tag(), Refusal.TOO_MANY_ROOMS));
      return false;
    }
    if (taken < Reservations.FROM) {
      return true;
    }
    reservations = reservations == null ? new Reservations(chat, user) : reservations;
    if (placesBeside(join.room(), reservations.inherited()) >= Chat.MAX_ROOMS_OF_USER) {
      join.reply().send(new Refused(join.tag(), Refusal.UNAVAILABLE)); // Those end by themselves.
      return false;
    }
    return reservations.admits(self, join);
  }

  void reviewReservations(Context<UserMessage> self) {
    Objects.requireNonNull(reservations).review(self, unconfirmed.rooms(), () -> heard().keySet());
  }

  /** The joins that the replica has yet to show count too, also those that it may never show. */
  private int placesBeside(String room, Set<String> reserved) {
    var coming = new HashSet<>(unconfirmed.rooms());
    coming.addAll(reserved);
    expected.forEach(
        (other, isJoin) -> {
          if (isJoin) {
            coming.add(other);
          }
        });
    coming.removeIf(other -> other.equals(room) || heard().containsKey(other));
    return heard().size() + coming.size();
  }

  private Set<String> roomsBeingJoined() {
    var rooms = new HashSet<String>();
    open.stream().filter(save -> save.head() != null).forEach(join -> rooms.add(join.room()));
    return rooms;
  }

  /** The acknowledgement of a leave that is under way nearly always spares the read. */
  private void doubt(Context<UserMessage> self, String room) {
    Doubt doubt = doubts.get(room);
    if (doubt == null) {
      doubt = new Doubt();
      doubts.put(room, doubt);
      if (open.stream().anyMatch(save -> save.head() == null && save.room().equals(room))) {
        self.sendAfter(BEFORE_ASKING_AGAIN, new Confirm(room));
      } else {
        self.pid().send(new Confirm(room));
      }
    }
    doubt.since = self.processes().nanoTime();
  }

  private void confirmRoom(Context<UserMessage> self, String room, Runnable then) {
    if (!differs(room)) {
      doubts.remove(room);
      return;
    }
    Doubt doubt = Objects.requireNonNull(doubts.get(room));
    doubt.mayLackAJoin = roomsBeingJoined().contains(room);
    self.onComplete(
        joins.at(room).readAgreed(),
        agreed -> {
          if (settles(agreed, heard().get(room), doubt, self.processes().nanoTime())) {
            doubts.remove(room);
            believe(room);
            then.run();
          } else {
            self.sendAfter(BEFORE_ASKING_AGAIN, new Confirm(room));
          }
        },
        _ -> self.sendAfter(BEFORE_ASKING_AGAIN, new Confirm(room)));
  }

  /**
   * A leave makes clients forget how far they have read. So it is not believed if a join may follow
   * it unseen, nor while it may be known only on the smaller side of a cut.
   */
  private static boolean settles(
      Agreed<Set<Position>> agreed, @Nullable Position shown, Doubt doubt, long now) {
    if (!agreed.value().isEmpty()) {
      return Joins.first(agreed.value()).equals(shown);
    }
    return shown == null
        && !doubt.mayLackAJoin
        && (agreed.byAllHomes() || now - doubt.since > OUTLASTS_A_LEASE);
  }

  private void confirmAll(Context<UserMessage> self, Runnable then) {
    Set<String> joined = roomsBeingJoined();
    joinedDuringRead = joined;
    self.onComplete(
        joins.readAgreed().thenApply(agreed -> Joins.firstByRoom(agreed.value())),
        agreed -> {
          if (agreed.equals(heard) && agreed.keySet().containsAll(joined)) {
            joinedDuringRead = null;
            believed = Objects.requireNonNullElse(believed, heard());
            then.run();
          } else {
            self.sendAfter(BEFORE_ASKING_AGAIN, new Confirm(null));
          }
        },
        _ -> self.sendAfter(BEFORE_ASKING_AGAIN, new Confirm(null)));
  }

  private boolean differs(String room) {
    return believed != null && !Objects.equals(believed.get(room), heard().get(room));
  }

  /** Believes what the replica says of one room. */
  private void believe(String room) {
    if (differs(room)) {
      var rooms = new HashMap<>(believed());
      rooms.compute(room, (_, _) -> heard().get(room));
      believed = rooms.equals(heard) ? heard : Map.copyOf(rooms); // One copy serves as both.
      if (!rooms.containsKey(room)) {
        unconfirmed.onLeft(room);
      }
    }
  }

  private Map<String, Position> heard() {
    return Objects.requireNonNull(heard);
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
