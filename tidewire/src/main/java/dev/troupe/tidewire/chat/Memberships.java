package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Subscription;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.Notebook.Note;
import dev.troupe.tidewire.chat.Notice.Answer;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.tidewire.chat.UserMessage.Save;
import dev.troupe.tidewire.lease.End;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a user's joins and leaves, and decides which rooms it believes to be in. It runs inside
 * the user.
 *
 * <p><b>Invariant: a change is in the user's {@linkplain Notebook notes} before it is written or
 * believed, and stays there until all three homes have it.</b> So a new run may believe any one
 * home, overruled by its notes, and it misses nothing that an earlier run has written or told.
 * Another writer's change is read from the homes first, and noted unless all three have it. Each
 * room is settled by itself, so nothing that clients do in other rooms can put that off.
 */
final class Memberships {
  /** Beyond so many notes, changes of further rooms are refused. */
  static final int MOST_NOTES = 2000;

  /** So clients cannot keep the end of a membership out. That many still fit into a save. */
  private static final int MOST_NOTES_WITH_OTHERS = MOST_NOTES + Chat.MAX_ROOMS_OF_USER;

  private static final Backoff REVIEWS =
      Backoff.between(Duration.ofMillis(100), Duration.ofSeconds(30));

  /** A node that is behind puts off tidying for about 20 s. */
  private static final int REVIEWS_THAT_GIVE_WAY = 8;

  private static final Duration FOR_THE_FIRST_WORD = Duration.ofSeconds(1);
  private static final Duration WHILE_IN_DOUBT = Duration.ofMillis(100);

  /** In this time a cut is noticed, and replicas agree after a heal. */
  static final long OUTLASTS_A_CUT = Duration.ofSeconds(5).toNanos();

  /** What the user does for its memberships. */
  interface Listener {
    /** Acts on what is believed now. */
    void follow(Context<UserMessage> self);
  }

  /** The user's timer for comparing a room with its homes. */
  record Review(String room) implements User.Local {}

  /** The user's timer for the replica's first word. */
  record NoWord() implements User.Local {}

  /** The user's timer for reading a home again. */
  record Load() implements User.Local {}

  private record Unheard(Subscription subscription, Timer timer) {}

  private record Waiting(Save save, long since, boolean hasSoughtEnd) {}

  /** A room that has a note, or of which the replica or a session says something else. */
  private static final class Unsettled {
    final Deque<Waiting> waiting = new ArrayDeque<>(0);

    /** Whether its note is being changed. One change at a time is made, and the others wait. */
    boolean isBusy;

    /** Counts those changes. A review counts only if there has been none since it began. */
    int changes;

    /** Whether a session reads it, although this run has never believed it. */
    boolean isMissed;

    /** Who waits for its homes to be read, and for its list of members to say the same. */
    @Nullable CompletableFuture<Boolean> relisted;

    @Nullable Timer nextReview;
    boolean isUnderReview;
    int reviews;
    @Nullable Long contradictedAt;
  }

  private final Chat chat;
  private final Notebook notes;
  private final Listing listing;
  private final ChangeWriter writer;
  private final Listener listener;
  private final SharedMap<String, SharedSet<Position>, Set<Position>> joins;

  /** The rooms as the replica has them. */
  private Map<String, Position> heard = Map.of();

  /** Null until a home has been read. */
  private @Nullable Map<String, Position> believed;

  /** Null from the replica's first word on. */
  private @Nullable Unheard unheard;

  /** It is nearly always empty, and then takes no memory. */
  private Map<String, Unsettled> unsettled = Map.of();

  Memberships(Chat chat, Notebook notes, Listing listing, Listener listener) {
    this.chat = chat;
    this.notes = notes;
    this.listener = listener;
    this.listing = listing;
    writer = new ChangeWriter(chat, notes.user(), listing);
    joins = chat.storedRoomsOf(notes.user());
  }

  void subscribe(Context<UserMessage> self) {
    Subscription subscription = joins.subscribe(self.pid(), Stored::of);
    unheard = new Unheard(subscription, self.sendAfter(FOR_THE_FIRST_WORD, new NoWord()));
  }

  /**
   * Only now does it listen for a failure, since that takes memory for as long as the user runs.
   */
  void onNoWord(Context<UserMessage> self) {
    if (unheard != null) {
      self.onComplete(
          unheard.subscription().ended(),
          _ -> {},
          _ ->
              EarlyMemberships.convert(
                  self,
                  chat.earlyRoomsOf(notes.user()),
                  notes,
                  chat.viewNumber(),
                  () -> subscribe(self)));
    }
  }

  boolean hasBeliefs() {
    return believed != null;
  }

  boolean isSettled() {
    return believed != null && unsettled.isEmpty();
  }

  /** Each room with its position at the join. It is the same object for as long as it holds. */
  Map<String, Position> believed() {
    return Objects.requireNonNull(believed);
  }

  /** The memberships of these rooms that this run has just ended. */
  List<Span> endedAmong(Set<String> rooms) {
    return writer.endedAmong(rooms);
  }

  /**
   * A session reads these rooms. If another writer has ended one while no user ran, that leave must
   * be noted like any other before the session is told.
   */
  void expect(Context<UserMessage> self, Set<String> rooms) {
    for (String room : rooms) {
      if (!believed().containsKey(room) && !notes.all().containsKey(room)) {
        unsettled(room).isMissed = true;
        reviewIn(self, room, Duration.ZERO);
      }
    }
  }

  /** Whether a session may be given the list, after {@link #expect} with the same rooms. */
  boolean accountsFor(Set<String> rooms) {
    return rooms.stream()
        .noneMatch(room -> unsettled.get(room) instanceof Unsettled it && it.isMissed);
  }

  /** See {@link UserMessage.Relist}. {@code then} runs only if all goes well, and on any thread. */
  void relist(Context<UserMessage> self, Set<String> rooms, Runnable then) {
    var all = new ArrayList<CompletableFuture<Boolean>>();
    for (String name : rooms) {
      Unsettled room = unsettled(name);
      room.relisted = room.relisted == null ? new CompletableFuture<>() : room.relisted;
      room.changes++; // A read that is under way may be too old.
      all.add(room.relisted);
      reviewIn(self, name, Duration.ZERO);
    }
    var _ = CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new)).thenRun(then);
  }

  void onStored(Context<UserMessage> self, Stored news) {
    heard = news.applyTo(heard);
    if (unheard != null) {
      unheard.timer().cancel();
      unheard = null;
      load(self);
    } else if (believed != null) {
      news.left().forEach(room -> onHeard(self, room));
      news.joinedAt().keySet().forEach(room -> onHeard(self, room));
      listener.follow(self);
    }
  }

  /** The first word may be from this node's copy for a forwarder, and so older than this run. */
  void load(Context<UserMessage> self) {
    self.onComplete(
        joins.read(),
        stored -> {
          believed = Joins.firstByRoom(stored);
          notes.all().forEach(writer::recall);
          notes.all().forEach((room, note) -> believe(room, note.start()));
          notes.all().keySet().forEach(room -> reviewIn(self, room, Duration.ZERO));
          Stream.concat(believed().keySet().stream(), heard.keySet().stream())
              .filter(this::differs)
              .forEach(room -> reviewIn(self, room, Duration.ZERO));
          listener.follow(self);
        },
        _ -> self.sendAfter(WHILE_IN_DOUBT, new Load()));
  }

  private void onHeard(Context<UserMessage> self, String room) {
    if (notes.saved(room) instanceof Note note && note.says(heard.get(room))) {
      believe(room, note.start()); // Its write need not have ended.
    } else if (differs(room)) {
      reviewIn(self, room, Duration.ZERO);
    }
  }

  /** Notes, writes and answers a change, after the room's earlier ones. */
  void save(Context<UserMessage> self, Save save) {
    Unsettled room = unsettled(save.room());
    room.waiting.add(new Waiting(save, chat.nanoTime(), false));
    if (!room.isBusy) {
      takeNext(self, save.room());
    }
  }

  private void takeNext(Context<UserMessage> self, String name) {
    Unsettled room = unsettled(name);
    room.isBusy = false;
    while (room.waiting.poll() instanceof Waiting next) {
      if (refusalOf(next) instanceof Refusal why) {
        next.save().reply().send(new Refused(next.save().tag(), why));
      } else if (!next.hasSoughtEnd()
          && lacksEnd(next.save())
          && chat.pastMemberships().isEndWorthSeeking()) {
        seekEnd(self, room, next);
        return;
      } else {
        begin(self, next.save());
        return;
      }
    }
    reviewIn(self, name, WHILE_IN_DOUBT);
  }

  /** A removal does without one, so that no room's absence can put it off. */
  private boolean lacksEnd(Save save) {
    return save.head() == null
        && save.end() == null
        && !save.isByOthers()
        && believed().containsKey(save.room());
  }

  /**
   * The leave's session had not heard of the join. It reads no head of such a room, since that
   * would let anyone open any room.
   */
  private void seekEnd(Context<UserMessage> self, Unsettled room, Waiting leave) {
    room.isBusy = true;
    room.changes++;
    Context.Callback<Save> resume =
        save -> {
          room.waiting.addFirst(new Waiting(save, leave.since(), true));
          takeNext(self, save.room());
        };
    self.onComplete(
        chat.pastMemberships().findEnd(leave.save().room()),
        end -> resume.accept(leave.save().endingAt(end)),
        _ -> resume.accept(leave.save()));
  }

  private @Nullable Refusal refusalOf(Waiting change) {
    Save save = change.save();
    Note last = notes.all().get(save.room());
    boolean endsOne = save.head() == null && believed().containsKey(save.room());
    if (chat.nanoTime() - change.since() > Change.ANSWER_WITHIN.toNanos()) {
      return Refusal.UNAVAILABLE; // Its session has given it up.
    } else if (change.hasSoughtEnd() && lacksEnd(save) && chat.pastMemberships().areKept()) {
      return Refusal.UNAVAILABLE;
    } else if (last == null
        && notes.all().size() >= (endsOne ? MOST_NOTES_WITH_OTHERS : MOST_NOTES)) {
      return Refusal.OVERLOADED;
    } else if (save.head() == null || believed().containsKey(save.room())) {
      return null;
    } else if (last != null && last.isUnwritten()) {
      return Refusal.UNAVAILABLE; // The old join is still stored, and would pass for the first.
    }
    return placesBeside(save.room()) >= Chat.MAX_ROOMS_OF_USER ? Refusal.TOO_MANY_ROOMS : null;
  }

  private int placesBeside(String room) {
    var taken = new HashSet<>(heard.keySet());
    notes
        .all()
        .forEach(
            (other, note) -> {
              if (note.start() == null) {
                taken.remove(other);
              } else {
                taken.add(other);
              }
            });
    taken.addAll(believed().keySet()); // A leave may yet be refused.
    taken.remove(room);
    return taken.size();
  }

  /**
   * A member's join stores its start again, and so wins over a leave that the user has not seen.
   */
  private void begin(Context<UserMessage> self, Save save) {
    String room = save.room();
    Position before = believed().get(room);
    Note last = notes.all().get(room);
    Position start = save.head() == null || before == null ? save.head() : before;
    Span ended =
        start == null && before != null
            ? Span.endingNow("", before, save.end(), save.isByOthers())
            : start == null && last != null ? last.ended() : null;
    var note = new Note(start, true, chat.viewNumber(), ended);
    Context.Callback<WriteOutcome> onWritten =
        outcome -> {
          boolean isTold = !Objects.equals(before, believed().get(room));
          if (outcome instanceof WriteOutcome.Refused(var why, var _) && !isTold) {
            var refusal =
                why == WriteOutcome.Why.OVERLOADED ? Refusal.OVERLOADED : Refusal.UNAVAILABLE;
            if (before != null) {
              writer.forget(room, note);
            }
            edit(self, room, last, () -> end(self, save, new Refused(save.tag(), refusal)));
          } else if (outcome instanceof WriteOutcome.Acknowledged) {
            finish(self, save, note);
          } else {
            end(self, save, new Notice.Unconfirmed(save.tag(), Reason.TIMEOUT));
          }
        };
    edit(self, room, note, () -> self.onComplete(writer.write(self, room, note), onWritten));
  }

  /** A leave is done only when no session goes by the membership any more, on any node. */
  private void finish(Context<UserMessage> self, Save save, Note note) {
    String room = save.room();
    believe(room, note.start());
    listener.follow(self);
    CompletableFuture<Boolean> holds = revokeIfLeft(room, note);
    Context.Callback<Boolean> answer =
        isDone ->
            end(
                self,
                save,
                isDone
                    ? new Notice.Done(save.tag())
                    : new Notice.Unconfirmed(save.tag(), Reason.TIMEOUT));
    // No successor may write it again once it is done, over another writer's later change.
    edit(self, room, note.written(), () -> self.onComplete(holds, answer));
  }

  private CompletableFuture<Boolean> revokeIfLeft(String room, Note note) {
    long leftAt = note.ended() instanceof Span span ? span.leftAtMillis() : End.OF_NO_MEMBERSHIP;
    return note.start() == null
        ? chat.leases().revoke(notes.user(), room, leftAt)
        : CompletableFuture.completedFuture(true);
  }

  private void end(Context<UserMessage> self, Save save, Answer answer) {
    if (notes.saved(save.room()) instanceof Note note) {
      unsettled(save.room()).isMissed = false;
      believe(save.room(), note.start());
    }
    listener.follow(self);
    save.reply().send(answer);
    takeNext(self, save.room());
  }

  /** The room is busy until {@link #takeNext}. */
  private void edit(Context<UserMessage> self, String name, @Nullable Note note, Runnable then) {
    Unsettled room = unsettled(name);
    room.isBusy = true;
    room.changes++;
    room.reviews = 0;
    room.contradictedAt = null;
    notes.put(self, name, note, then);
  }

  /** Writes a note that is unwritten, or else reads the homes. */
  void review(Context<UserMessage> self, String name) {
    Unsettled room = unsettled(name);
    room.nextReview = null;
    if (room.isBusy) {
      return;
    }
    Note note = notes.saved(name);
    if (note == null
        && room.relisted == null
        && !differs(name)
        && (!room.isMissed || believed().containsKey(name))) {
      unsettled.remove(name);
      unsettled = unsettled.isEmpty() ? Map.of() : unsettled;
      listener.follow(self);
      return;
    }
    boolean givesWay = room.reviews < REVIEWS_THAT_GIVE_WAY && chat.isBehind();
    if (awaitsOnlyAllHomes(name) && (givesWay || !chat.mayAllHomesAgreeOn(notes.user()))) {
      reviewIn(self, name, REVIEWS.delay(++room.reviews, ThreadLocalRandom.current()));
      return;
    }
    room.isUnderReview = true;
    int changes = room.changes;
    CompletableFuture<Runnable> result =
        note != null && note.isUnwritten()
            ? writer
                .write(self, name, note)
                .thenApply(outcome -> () -> onWrittenAgain(self, name, note, outcome))
            : joins.at(name).readAgreed().thenApply(agreed -> () -> onRead(self, name, agreed));
    self.onComplete(
        result.exceptionally(_ -> () -> {}),
        step -> {
          room.isUnderReview = false;
          if (room.changes == changes) {
            step.run();
          }
          reviewIn(
              self,
              name,
              room.isMissed
                      || (differs(name) && notes.saved(name) == null)
                      || room.contradictedAt != null
                  ? WHILE_IN_DOUBT
                  : REVIEWS.delay(++room.reviews, ThreadLocalRandom.current()));
        });
  }

  /** Whether a read could change nothing, unless all three homes agree. */
  private boolean awaitsOnlyAllHomes(String name) {
    Unsettled room = unsettled(name);
    return notes.saved(name) instanceof Note note
        && !note.isUnwritten()
        && note.says(heard.get(name))
        && !room.isMissed
        && room.relisted == null
        && room.contradictedAt == null;
  }

  private void onWrittenAgain(
      Context<UserMessage> self, String room, Note note, WriteOutcome outcome) {
    if (outcome instanceof WriteOutcome.Acknowledged) {
      var _ = revokeIfLeft(room, note); // Nobody waits for it, but see ListedEnds.
      settle(self, room, note.written(), note.start());
    }
  }

  private void onRead(Context<UserMessage> self, String name, Agreed<Set<Position>> agreed) {
    Position stored = agreed.value().isEmpty() ? null : Joins.first(agreed.value());
    Note note = notes.saved(name);
    if (note != null && note.says(stored)) {
      unsettled(name).contradictedAt = null;
    }
    if (!Objects.equals(stored, heard.get(name))) {
      return;
    }
    if (agreed.byAllHomes()) {
      settle(self, name, null, stored);
    } else if (note == null
        ? notes.all().size() < MOST_NOTES_WITH_OTHERS
        : !note.says(stored) && isOverruled(unsettled(name), note)) {
      settle(self, name, new Note(stored, false, chat.viewNumber()), stored);
    } else if (note != null && note.says(stored) && unsettled(name).relisted != null) {
      list(self, name, stored != null);
    }
  }

  /**
   * Whether homes that contradict a note know of a later change, and do not just lack the noted
   * one. That is on three disks, so the read has met it unless those may all be away. To wait for
   * all homes would let a dead one keep a removed member in.
   */
  private boolean isOverruled(Unsettled room, Note note) {
    long now = chat.nanoTime();
    room.contradictedAt =
        chat.mayMissWritesSince(note.view())
            ? null
            : Objects.requireNonNullElse(room.contradictedAt, now);
    return room.contradictedAt != null && now - room.contradictedAt > OUTLASTS_A_CUT;
  }

  /** Believes {@code start}, once the room's note is that one. */
  private void settle(
      Context<UserMessage> self, String room, @Nullable Note note, @Nullable Position start) {
    Runnable then =
        () -> {
          Unsettled state = unsettled(room);
          if (state.isMissed
              || state.relisted != null
              || believed().containsKey(room) == (start == null)) {
            list(self, room, start != null);
          }
          state.isMissed = false;
          believe(room, start);
          listener.follow(self);
          takeNext(self, room);
        };
    Note onDisk = notes.onDisk(room);
    if (note == null && onDisk != null && !onDisk.isUnwritten() && onDisk.says(start)) {
      notes.drop(room);
      then.run();
    } else if (Objects.equals(note, onDisk) && Objects.equals(note, notes.saved(room))) {
      then.run();
    } else {
      edit(self, room, note, then);
    }
  }

  /** Brings the room's list of members into line with what another writer has stored. */
  private void list(Context<UserMessage> self, String name, boolean isMember) {
    CompletableFuture<Boolean> relisted = unsettled(name).relisted;
    unsettled(name).relisted = null;
    self.onComplete(
        listing.write(self, name, isMember),
        outcome -> {
          if (relisted != null && outcome instanceof WriteOutcome.Acknowledged) {
            relisted.complete(true);
          }
        });
  }

  /** A room has at most one review, due or under way. Whatever keeps it busy ends with this. */
  private void reviewIn(Context<UserMessage> self, String name, Duration delay) {
    Unsettled room = unsettled(name);
    if (!room.isBusy
        && !room.isUnderReview
        && (room.nextReview == null || room.nextReview.cancel())) {
      room.nextReview = self.sendAfter(delay, new Review(name));
    }
  }

  private Unsettled unsettled(String room) {
    unsettled = unsettled.isEmpty() ? new HashMap<>() : unsettled;
    return unsettled.computeIfAbsent(room, _ -> new Unsettled());
  }

  private boolean differs(String room) {
    return !Objects.equals(believed().get(room), heard.get(room));
  }

  private void believe(String room, @Nullable Position start) {
    if (!Objects.equals(believed().get(room), start)) {
      var rooms = new HashMap<>(believed());
      rooms.compute(room.intern(), (_, _) -> start);
      believed = rooms.equals(heard) ? heard : Map.copyOf(rooms); // One copy serves as both.
    }
  }
}
