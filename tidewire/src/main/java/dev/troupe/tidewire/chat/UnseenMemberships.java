package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.state.Agreed;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * Finds the memberships that began and ended while a client was away or its session got no lists,
 * in rooms for which it therefore has no position. It runs inside that session.
 *
 * <p>Invariant: such a room begins only after the search, or after a gap. Whatever ends while it
 * waits is owed like what the search finds. The search goes on until all homes agree, or a read
 * {@linkplain PastMemberships#areAllIn lacks nothing} or has met all {@link WritesInReach}. A room
 * waits for the {@link Absences}, but not for the horizon, which any restart holds up.
 */
final class UnseenMemberships {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** A room waits for so many. In that time a cut is noticed, and a second search ends. */
  private static final int MOST_LOOKS = 10;

  /** If reads are answered and only in doubt, as throughout a rolling restart. */
  private static final int MOST_LOOKS_IN_DOUBT = 20;

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(500), Duration.ofSeconds(10));

  /**
   * A search reads three homes, and a crowd's would slow the recovery in which it signs in. So
   * while the node is behind, one for which no room waits is put off.
   */
  private static final Backoff PUT_OFF =
      Backoff.between(Duration.ofSeconds(3), Duration.ofSeconds(6));

  private static final int MOST_TIMES_PUT_OFF = 4;

  /** The session's timer. It may outlast its search, and is then nothing to a later one. */
  record Due(int search, Step step) implements SessionMessage {}

  enum Step {
    /** The first search, unless it can wait, or a further one for a room that has come. */
    BEGIN,
    SEARCH,
    /** After a read that may have missed a write. */
    REPEAT,
    LOOK
  }

  /**
   * A room that waits for the search.
   *
   * @param start where it begins, unless there was an earlier stay
   * @param ended the starts of the memberships that the session has seen end meanwhile
   */
  record Waiting(Position start, Set<Position> ended) {}

  /**
   * What the session is to do.
   *
   * @param owed rooms with a {@link Remainder}, each with where that begins
   * @param released rooms that have waited
   * @param isLast whether the search is over
   */
  record Findings(Map<String, Position> owed, Map<String, Waiting> released, boolean isLast) {}

  private final Context<SessionMessage> self;
  private final Chat chat;
  private final Client client;
  private final LeftRooms left;
  private final long since;
  private final int number;
  private final Context.Callback<Findings> listener;

  /** The rooms for which the session answers itself. */
  private final Set<String> seen = new HashSet<>();

  private final Map<String, Waiting> waiting = new HashMap<>();

  private final WritesInReach writes = new WritesInReach();
  private final WritesInReach writesOnMembers = new WritesInReach();

  /** A read counts only if there has been no further beginning since it was asked for. */
  private int beginnings;

  private int looks;
  private int failures;
  private int timesPutOff;
  private boolean hasBegun;
  private boolean isHurrying;
  private boolean isLookDue;
  private boolean isRepeatDue;
  private boolean isInDoubt;
  private boolean hasMetMembers;
  private boolean isOver;

  UnseenMemberships(
      Context<SessionMessage> self,
      Chat chat,
      Client client,
      LeftRooms left,
      long since,
      int number,
      Context.Callback<Findings> listener) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.left = left;
    this.since = since;
    this.number = number;
    this.listener = listener;
  }

  /** Begins, or begins anew. The session answers for these rooms, unless they are waiting. */
  void begin(Set<String> known) {
    seen.clear();
    seen.addAll(known);
    seen.removeAll(waiting.keySet());
    writes.beginAnew();
    writesOnMembers.beginAnew();
    hasMetMembers = false;
    if (beginnings++ == 0) {
      self.pid().send(new Due(number, Step.BEGIN));
    }
  }

  /** Those of these rooms that are new to the client wait for the search, until that has told. */
  void onListed(Map<String, Position> joinedAt) {
    boolean wasEmpty = waiting.isEmpty();
    joinedAt.forEach(
        (room, join) -> {
          if (hasMetMembers) {
            seen.add(room);
          } else if (!seen.contains(room)) {
            waiting.computeIfAbsent(
                room, _ -> new Waiting(left.laterOf(room, join), new HashSet<>()));
          }
        });
    if (wasEmpty && !waiting.isEmpty()) {
      looks = 0;
      self.pid().send(new Due(number, Step.BEGIN));
      lookLater();
    }
  }

  /** The session has seen the membership end that began at {@code from}. */
  void onEnded(String room, Position from) {
    if (waiting.get(room) instanceof Waiting it) {
      it.ended().add(from);
    }
  }

  boolean withholds(String room) {
    return waiting.containsKey(room);
  }

  /** No older post of the room may come any more. */
  void onSeen(String room) {
    if (!withholds(room)) {
      seen.add(room);
    }
  }

  void onDue(Due due) throws Exception {
    if (due.search() != number) {
      return;
    }
    if (due.step() == Step.BEGIN) {
      beginUnlessPutOff();
    } else if (due.step() == Step.SEARCH) {
      search(
          WorkClass.RECOVERY,
          _ ->
              self.sendAfter(
                  RETRIES.delay(++failures, ThreadLocalRandom.current()),
                  new Due(number, Step.SEARCH)));
    } else if (due.step() == Step.REPEAT) {
      isRepeatDue = false;
      repeatUnlessInVain();
    } else {
      isLookDue = false;
      if (!waiting.isEmpty()) {
        look();
      }
    }
  }

  private void look() throws Exception {
    if (++looks >= (isInDoubt ? MOST_LOOKS_IN_DOUBT : MOST_LOOKS)
        || ((failures > 0 || isInDoubt) && chat.absences().mayHideAWrite())) {
      giveUp();
      return;
    }
    lookLater();
    hurry();
  }

  private void hurry() {
    if (!isHurrying) {
      isHurrying = true; // The other search may stand in line behind a crowd's.
      search(WorkClass.LIVE, _ -> isHurrying = false);
    }
  }

  private void lookLater() {
    if (!isLookDue) {
      isLookDue = true;
      self.sendAfter(BETWEEN_LOOKS, new Due(number, Step.LOOK));
    }
  }

  private void repeatUnlessInVain() throws Exception {
    if (hasMetMembers ? chat.mayMissWritesSince(0) : chat.absences().mayHideAWrite()) {
      writes.beginAnew();
      repeatLater();
    } else if (putsOff()) {
      repeatLater();
    } else {
      onDue(new Due(number, Step.SEARCH));
    }
  }

  private void repeatLater() {
    if (!isRepeatDue) {
      isRepeatDue = true;
      long least = Memberships.OUTLASTS_A_CUT;
      self.sendAfter(
          Duration.ofNanos(ThreadLocalRandom.current().nextLong(least, least * 3 / 2)),
          new Due(number, Step.REPEAT));
    }
  }

  private boolean putsOff() {
    return waiting.isEmpty() && timesPutOff++ < MOST_TIMES_PUT_OFF && chat.isBehind();
  }

  private void beginUnlessPutOff() throws Exception {
    if (hasBegun) {
      if ((isInDoubt || failures > 0) && !waiting.isEmpty()) {
        hurry();
      }
    } else if (putsOff()) {
      self.sendAfter(
          PUT_OFF.delay(timesPutOff, ThreadLocalRandom.current()), new Due(number, Step.BEGIN));
    } else {
      hasBegun = true;
      onDue(new Due(number, Step.SEARCH));
    }
  }

  private void search(WorkClass urgency, Context.Callback<Throwable> onFailure) {
    int asked = beginnings;
    long began = chat.nanoTime();
    self.onComplete(
        urgency.call(() -> chat.pastMemberships().of(client.user())),
        spans -> {
          if (!isOver && asked != beginnings) {
            search(urgency, onFailure);
          } else if (!isOver) {
            onRead(spans, began);
          }
        },
        onFailure);
  }

  private void onRead(Agreed<Set<Span>> spans, long began) throws Exception {
    isOver = writes.areMetBy(chat, began) || spans.byAllHomes();
    if (!isOver) {
      boolean isWhole = chat.pastMemberships().areAllIn(spans.value(), client.user(), began);
      hasMetMembers |= isWhole || writesOnMembers.areMetBy(began, chat.absences().mayHideAWrite());
      isOver = isWhole && !chat.mayMissWritesSince(0);
    }
    if (!isOver) {
      isInDoubt = true;
      isHurrying = false;
      repeatLater();
    }
    if (isOver || hasMetMembers) {
      report(spans.value());
    }
  }

  private void giveUp() throws Exception {
    for (var room : waiting.entrySet()) {
      tellGap(room.getKey(), room.getValue().start());
    }
    report(Set.of());
  }

  private void tellGap(String room, Position start) throws Exception {
    client.onEvent(new Event.Gap<>(room, start, Event.Cause.EVICTED));
  }

  private void report(Set<Span> spans) throws Exception {
    var owed = new HashMap<String, Position>();
    BiConsumer<String, Position> owe =
        (room, from) ->
            owed.merge(
                room,
                left.laterOf(room, from),
                (one, other) -> one.offset() < other.offset() ? one : other);
    spans.stream()
        .filter(span -> isUnseen(span, spans))
        .forEach(span -> owe.accept(span.room(), span.from()));
    Map<String, Waiting> released = Map.copyOf(waiting);
    released.forEach((room, it) -> it.ended().forEach(from -> owe.accept(room, from)));
    if (mayLackAnUnseenStay(spans)) {
      for (var room : released.entrySet()) {
        tellGap(room.getKey(), owed.getOrDefault(room.getKey(), room.getValue().start()));
      }
    }
    waiting.clear();
    seen.addAll(released.keySet());
    seen.addAll(owed.keySet());
    listener.accept(new Findings(owed, released, isOver));
  }

  /** Marks go oldest first, so a client that has missed the oldest may have missed some more. */
  private boolean mayLackAnUnseenStay(Set<Span> all) {
    List<Span> marks = all.stream().filter(it -> it.isRemoval() && it.mayHavePosts()).toList();
    return Pruning.fillAllPlaces(marks)
        && marks.stream()
            .filter(it -> !it.mayBeLonger() && !seen.contains(it.room()))
            .min(Comparator.comparingLong(Span::leftAtMillis))
            .filter(oldest -> isUnseen(oldest, all))
            .isPresent();
  }

  /** Whether it may have posts of which the client has not been told. */
  private boolean isUnseen(Span span, Set<Span> all) {
    return !seen.contains(span.room())
        && span.leftAtMillis() >= since
        && span.mayHavePosts()
        && !isTold(span, all);
  }

  /**
   * The gap for a span without an end leaves the client at its start. But so may an earlier stay,
   * stored or forgotten, and then only a later position shows that the client has been told.
   */
  private boolean isTold(Span span, Set<Span> all) {
    boolean isInDoubt =
        span.mayBeLonger()
            && (all.stream().anyMatch(span::mayFollow) || Pruning.fillAllPlaces(all));
    return left.hasReached(span.room(), span.until().offset() + (isInDoubt ? 1 : 0));
  }
}
