package dev.troupe.tidewire.chat.session;

import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.stays.EndedStay;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a client is owed by its user's record, and so its {@link Cursor}. It holds each room that
 * the session's reader does not: until the room's ended stays have been told, in their order, and
 * its open one is {@linkplain #release released}. It has no clock and reads nothing.
 *
 * <p><b>Invariant: before a stay's {@code left} the client has had each of its posts or a gap, and
 * no cursor passes an end that is still owed.</b> Offsets rise from one epoch to the next unless a
 * clock was set back, so those of two epochs never prove that a client lacks nothing.
 *
 * <p>A dead node's clients all come through here, before the compiler has seen one return. So the
 * path of a client that is owed no end makes no stream and no lambda.
 */
final class Arrears {
  /**
   * What must be read before a stay's end can be told.
   *
   * @param after the client's position, or the stay's start
   * @param until null if nothing is to be read but the room's epoch, for {@link #onEpoch}
   */
  record Need(String room, long ended, Position after, @Nullable Position until) {}

  /** Where it tells what it finds. */
  interface Recipient {
    void onEvent(Event<Post> event) throws Exception;

    void onNotice(Notice notice) throws Exception;
  }

  private final Recipient client;

  /** The version at the sign-in. A client that comes back after a removal gets no more posts. */
  private final long signedInAt;

  /** By the version that ended each, oldest first. */
  private final SequencedMap<Long, EndedStay> owed = new LinkedHashMap<>();

  /** The rooms that it holds. One in which the client has no position has {@link Stay#LONG_AGO}. */
  private final Map<String, Position> places;

  /** Rooms of a new client's sign-in that have not been live. No post of that stay is owed. */
  private final Set<String> beginNow = new HashSet<>();

  /** The owed ends after which the user had joined again by the last {@code signed_in}. */
  private Set<Long> rejoined = Set.of();

  private Stays record;

  /** Whether the client may have missed stays that the record lacks, and has yet to be told. */
  private boolean hasForgotten;

  /** Whether the client has come back without a cursor. */
  private boolean goesByMaps;

  /** For a client that has been told all of this record, and whose reader has the open rooms. */
  Arrears(Recipient client, Stays record, long signedInAt) {
    this(client, record, signedInAt, new HashMap<>());
  }

  private Arrears(Recipient client, Stays record, long signedInAt, Map<String, Position> places) {
    this.places = places;
    this.client = client;
    this.record = record;
    this.signedInAt = signedInAt;
  }

  static Arrears atSignIn(Recipient client, Optional<Bookmark> brought, Stays record) {
    Arrears arrears;
    if (brought.orElse(null) instanceof Bookmark bookmark) {
      Bookmark.Debt debt = bookmark.against(record);
      arrears = new Arrears(client, record, record.version(), debt.positions());
      for (EndedStay stay : debt.stays()) {
        arrears.owe(stay);
      }
      arrears.hasForgotten = debt.hasForgotten();
      arrears.goesByMaps = bookmark.cursor() == null;
    } else {
      arrears = new Arrears(client, record, record.version());
      arrears.beginNow.addAll(record.open().keySet());
    }
    for (String room : record.open().keySet()) {
      arrears.hold(room);
    }
    return arrears;
  }

  /**
   * Goes on to a later record.
   *
   * @param takeFromReader removes a room from the reader, and gives the position that it had
   *     reached
   */
  void adopt(Stays latest, Function<String, Optional<Position>> takeFromReader) {
    boolean isSequel = latest.era() == record.era() && latest.version() >= record.version();
    hasForgotten |= !isSequel || through() < latest.forgotten();
    var before = new LinkedHashMap<>(owed);
    owed.clear();
    var changed = new HashSet<String>();
    for (EndedStay stay : isSequel ? latest.ended() : List.<EndedStay>of()) {
      if (stay.ended() > record.version() || before.remove(stay.ended()) != null) {
        owed.put(stay.ended(), stay);
        changed.add(stay.room());
      }
    }
    // Each stay that is forgotten while it is owed gets a gap, for which its room needs a position.
    before.values().stream()
        .filter(lost -> !beginNow.contains(lost.room()))
        .forEach(
            lost -> places.merge(lost.room(), lost.from(), (at, from) -> hasEpoch(at) ? at : from));
    record
        .open()
        .forEach(
            (room, stay) -> {
              boolean goesOn =
                  latest.open().get(room) instanceof Stay next && next.from().equals(stay.from());
              if (!places.containsKey(room) && (!goesOn || changed.contains(room))) {
                takeFromReader
                    .apply(room)
                    .ifPresentOrElse(at -> park(room, at), () -> beginNow.add(room));
                hold(room);
              }
            });
    changed.forEach(this::hold);
    latest.open().keySet().stream()
        .filter(it -> !record.open().containsKey(it))
        .forEach(this::hold);
    record = latest;
  }

  /** Holds an open room that the reader has had to give up. */
  void park(String room, Position reached) {
    places.put(room, reached);
  }

  boolean holds(String room) {
    return places.containsKey(room);
  }

  boolean isSettled() {
    return places.isEmpty() && !hasForgotten;
  }

  /** Makes the notice of a sign-in, which may be one after an interruption. */
  Notice.SignedIn signIn() {
    rejoined = owed.isEmpty() ? Set.of() : nextStarts(new HashMap<>()).keySet();
    return new Notice.SignedIn(List.copyOf(record.open().keySet()), cursor());
  }

  /** Null if none can say what is owed. The client then still has what it came with. */
  private @Nullable Cursor cursor() {
    long through = through();
    List<Long> later =
        owed.isEmpty()
            ? List.of()
            : record.ended().stream()
                .map(EndedStay::ended)
                .filter(end -> end > through && !owed.containsKey(end))
                .toList();
    return hasForgotten || later.size() > Cursor.MOST_LATER
        ? null
        : new Cursor(record.era(), through, later);
  }

  /** Tells the client all that needs no read, and returns what the rest waits for, oldest first. */
  List<Need> settle() throws Exception {
    if (owed.isEmpty()) {
      tellWhatIsForgotten(Map.of());
      return List.of();
    }
    var starts = new HashMap<String, Position>();
    Map<Long, Position> nextStarts = nextStarts(starts);
    tellWhatIsForgotten(starts);
    var needs = new ArrayList<Need>();
    var waiting = new HashSet<String>();
    for (EndedStay stay : List.copyOf(owed.values())) {
      if (!waiting.contains(stay.room()) && !finish(stay, nextStarts.get(stay.ended()), needs)) {
        waiting.add(stay.room());
      }
    }
    return needs;
  }

  /**
   * Gives up those of the rooms with nothing owed that may go, each with where it is to be read.
   */
  Map<String, From> release(Predicate<String> mayGo) {
    Set<String> endedRooms = roomsOwed();
    var released = new HashMap<String, From>();
    for (var held = places.entrySet().iterator(); held.hasNext(); ) {
      var next = held.next();
      String room = next.getKey();
      if (record.open().get(room) instanceof Stay stay
          && !endedRooms.contains(room)
          && mayGo.test(room)) {
        Position place = hasEpoch(next.getValue()) ? next.getValue() : stay.from();
        From from = beginNow.remove(room) ? From.now() : From.after(place);
        released.put(room, from.notBefore(stay.from()));
        held.remove();
      }
    }
    return released;
  }

  /** Whether a read that was begun for it may still be used. */
  boolean stillHas(Need need) {
    return owed.get(need.ended()) instanceof EndedStay stay
        && stay.room().equals(need.room())
        && after(stay.room(), stay.from()).equals(need.after());
  }

  /** The next post that the room has kept of a stay. An import begins with what is retained. */
  void deliver(Need need, Event.Published<Post> post) throws Exception {
    Position reached = after(need.room(), need.after());
    var before = new Position(post.position().epoch(), post.position().offset() - 1);
    if (hasEpoch(reached) && !reached.equals(before)) {
      tellGap(need.room(), reached, before, Event.Cause.EVICTED);
    }
    places.put(need.room(), post.position());
    client.onEvent(post);
  }

  /** The start of an import does not show whether it has had any post, so its room must say. */
  void onLastPage(Need need, boolean mayHaveLostAny) throws Exception {
    if (mayHaveLostAny || hasEpoch(after(need.room(), need.after()))) {
      skipRest(need);
    } else if (goesByMaps && need.ended() <= signedInAt && !isFollowed(need)) {
      owed.remove(need.ended()); // It would have no position to show that it has been told.
      places.remove(need.room());
    } else {
      places.put(need.room(), Objects.requireNonNull(need.until()));
    }
  }

  private boolean isFollowed(Need need) {
    return record.open().containsKey(need.room())
        || owed.values().stream().filter(it -> it.room().equals(need.room())).count() > 1;
  }

  /** No further post of that stay can be had. */
  void skipRest(Need need) throws Exception {
    Position reached = after(need.room(), need.after());
    if (need.until() instanceof Position until && !reached.equals(until)) {
      tellGap(need.room(), reached, until, Event.Cause.EVICTED);
    }
  }

  /**
   * A gap must have a position in some epoch, or the first post would seem to change that. This one
   * is before all posts, and beyond the start of an import, so it shows that the gap was told.
   */
  void onEpoch(Need need, long epoch) {
    places.put(need.room(), new Position(epoch, 1));
  }

  /**
   * By each owed end, where its room's next stay begins, if there is one.
   *
   * @param starts is given the start of each room's first stay that is owed
   */
  private Map<Long, Position> nextStarts(Map<String, Position> starts) {
    var nextStarts = new HashMap<Long, Position>();
    for (EndedStay stay : owed.reversed().values()) {
      if (firstStart(stay.room(), starts) instanceof Position next) {
        nextStarts.put(stay.ended(), next);
      }
      starts.put(stay.room(), stay.from());
    }
    return nextStarts;
  }

  /** That of the room's first stay that is owed, or else of its open one. */
  private @Nullable Position firstStart(String room, Map<String, Position> owedStarts) {
    return owedStarts.get(room) instanceof Position start
        ? start
        : record.open().get(room) instanceof Stay stay ? stay.from() : null;
  }

  /** Returns whether the stay's end has been told. */
  private boolean finish(EndedStay stay, @Nullable Position nextStart, List<Need> needs)
      throws Exception {
    String room = stay.room();
    Position after = after(room, stay.from());
    var need = new Need(room, stay.ended(), after, stay.until());
    Position last = stay.until() != null ? stay.until() : nextStart;
    boolean mayLackPosts =
        !beginNow.contains(room) && (last == null || !hasEpoch(last) || !isReached(last, after));
    Position end =
        stay.until() instanceof Position until && until.offset() > after.offset() ? until : after;
    boolean isGivenUp =
        end.equals(after) ? hasEpoch(after) : stay.isRemoval() && stay.ended() <= signedInAt;
    if (mayLackPosts && !isGivenUp) {
      needs.add(need);
      return false;
    }
    if (stay.ended() != owed.firstEntry().getKey()
        && cursor() instanceof Cursor cursor
        && cursor.later().size() == Cursor.MOST_LATER) {
      return false;
    }
    if (mayLackPosts) {
      // Where the stay's end is not known, only the next one's start is surely beyond the hole.
      boolean goesOnAtOnce = stay.until() == null && rejoined.contains(stay.ended());
      Position to =
          goesOnAtOnce && nextStart != null && nextStart.offset() > end.offset() ? nextStart : end;
      tellGap(room, after, to, Event.Cause.EVICTED);
    }
    owed.remove(stay.ended());
    beginNow.remove(room);
    if (nextStart != null && hasEpoch(nextStart) && rejoined.contains(stay.ended())) {
      // An old leave is news only to a client that has a position before the next join.
      if (hasEpoch(placeOf(room)) && !nextStart.equals(placeOf(room))) {
        places.put(room, nextStart);
        client.onNotice(new Notice.Rejoined(room, nextStart, cursor()));
      }
    } else {
      if (nextStart == null) {
        places.remove(room);
      } else if (hasEpoch(nextStart)) {
        places.put(room, nextStart);
      }
      client.onNotice(new Notice.Left(room, cursor()));
    }
    return true;
  }

  /** {@code starts} has the first stay of each room that has one owed. */
  private void tellWhatIsForgotten(Map<String, Position> starts) throws Exception {
    var unplaced = new ArrayList<String>();
    for (String room : places.keySet().toArray(new String[0])) {
      Position place = placeOf(room);
      if (firstStart(room, starts) instanceof Position start) {
        // The reader asks the room which of two epochs is the later.
        if (!hasEpoch(place) || place.epoch() == start.epoch() || starts.containsKey(room)) {
          moveUpTo(room, start);
        }
      } else if (hasEpoch(place)) {
        tellGap(room, place, place, Event.Cause.EVICTED);
        drop(room);
      } else {
        unplaced.add(room);
      }
    }
    if (hasForgotten) {
      hasForgotten = false;
      client.onNotice(new Notice.StaysForgotten(cursor()));
    }
    for (String room : unplaced) {
      drop(room);
    }
  }

  /** What lies before the first stay that is owed or open belongs to none that the record has. */
  private void moveUpTo(String room, Position start) throws Exception {
    Position place = placeOf(room);
    if (place.offset() < start.offset() && (hasForgotten || hasEpoch(place))) {
      beginNow.remove(room);
      tellGap(
          room, place, start, hasForgotten ? Event.Cause.EVICTED : Event.Cause.INVALID_POSITION);
    }
  }

  /** The client takes the user to be in a room of which the record has no stay for it. */
  private void drop(String room) throws Exception {
    places.remove(room);
    beginNow.remove(room);
    client.onNotice(new Notice.Left(room, cursor()));
  }

  private void tellGap(String room, Position from, Position to, Event.Cause cause)
      throws Exception {
    boolean isNewEpoch = hasEpoch(from) && from.epoch() != to.epoch();
    places.put(room, to);
    client.onEvent(new Event.Gap<>(room, to, isNewEpoch ? Event.Cause.NEW_EPOCH : cause));
  }

  private void owe(EndedStay stay) {
    owed.put(stay.ended(), stay);
    hold(stay.room());
  }

  private void hold(String room) {
    places.putIfAbsent(room, Stay.LONG_AGO);
  }

  /** Every end up to this version has been told. */
  private long through() {
    return owed.isEmpty() ? record.version() : owed.firstEntry().getKey() - 1;
  }

  private Position after(String room, Position start) {
    Position place = placeOf(room);
    return hasEpoch(place) && place.offset() >= start.offset() ? place : start;
  }

  private Set<String> roomsOwed() {
    return owed.isEmpty()
        ? Set.of()
        : owed.values().stream().map(EndedStay::room).collect(Collectors.toSet());
  }

  private static boolean isReached(Position goal, Position place) {
    return goal.epoch() == place.epoch() && goal.offset() <= place.offset();
  }

  private Position placeOf(String room) {
    return Objects.requireNonNull(places.get(room));
  }

  static boolean hasEpoch(Position position) {
    return position.epoch() != Stay.LONG_AGO.epoch();
  }
}
