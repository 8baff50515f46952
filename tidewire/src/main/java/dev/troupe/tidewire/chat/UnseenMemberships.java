package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * Finds the memberships that began and ended while a client was away, in rooms for which it
 * therefore brings no position. It runs inside its session, once.
 *
 * <p>Invariant: such a room begins only after the search, or after a gap. Whatever ends while it
 * waits is owed like what the search finds.
 */
final class UnseenMemberships {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  /** A room waits for so many. In that time a cut is noticed, and a second search ends. */
  private static final int MOST_LOOKS = 10;

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(500), Duration.ofSeconds(10));

  /**
   * A search reads three homes, and a crowd's would slow the recovery in which it signs in. So
   * while the node is behind, one for which no room waits is put off.
   */
  private static final Backoff PUT_OFF =
      Backoff.between(Duration.ofSeconds(3), Duration.ofSeconds(6));

  private static final int MOST_TIMES_PUT_OFF = 4;

  /** The session's timers. */
  enum Due implements SessionMessage {
    /** The first search, unless it has begun or can wait. */
    BEGIN,
    SEARCH,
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
  private final Context.Callback<Findings> listener;

  /** The rooms for which the session answers itself. */
  private final Set<String> seen;

  private final Map<String, Waiting> waiting = new HashMap<>();
  private int looks;
  private int failures;
  private int timesPutOff;
  private boolean hasBegun;
  private boolean isHurrying;
  private boolean isOver;

  UnseenMemberships(
      Context<SessionMessage> self,
      Chat chat,
      Client client,
      LeftRooms left,
      Set<String> brought,
      Map<String, Position> listed,
      Context.Callback<Findings> listener) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.left = left;
    this.listener = listener;
    seen = new HashSet<>(brought);
    self.pid().send(Due.BEGIN);
    onListed(listed);
  }

  /** Those of these rooms that are new to the client wait for the search. */
  void onListed(Map<String, Position> joinedAt) {
    boolean isLookDue = !waiting.isEmpty();
    joinedAt.forEach(
        (room, join) -> {
          if (!seen.contains(room)) {
            waiting.computeIfAbsent(
                room, _ -> new Waiting(left.laterOf(room, join), new HashSet<>()));
          }
        });
    if (!isLookDue && !waiting.isEmpty()) {
      looks = 0;
      self.pid().send(Due.BEGIN);
      self.sendAfter(BETWEEN_LOOKS, Due.LOOK);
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
    if (due == Due.BEGIN) {
      beginUnlessPutOff();
    } else if (due == Due.SEARCH) {
      search(
          WorkClass.RECOVERY,
          _ -> self.sendAfter(RETRIES.delay(++failures, ThreadLocalRandom.current()), Due.SEARCH));
    } else if (++looks == MOST_LOOKS
        || (failures > 0 && chat.mayMissWritesSince(chat.viewNumber()))) {
      giveUp();
    } else {
      self.sendAfter(BETWEEN_LOOKS, Due.LOOK);
      if (!isHurrying) { // The other search may stand in line behind a crowd's.
        isHurrying = true;
        search(WorkClass.LIVE, _ -> isHurrying = false);
      }
    }
  }

  private void beginUnlessPutOff() throws Exception {
    if (hasBegun) {
      return;
    }
    if (waiting.isEmpty() && timesPutOff++ < MOST_TIMES_PUT_OFF && chat.isBehind()) {
      self.sendAfter(PUT_OFF.delay(timesPutOff, ThreadLocalRandom.current()), Due.BEGIN);
    } else {
      hasBegun = true;
      onDue(Due.SEARCH);
    }
  }

  private void search(WorkClass urgency, Context.Callback<Throwable> onFailure) {
    self.onComplete(
        urgency.call(() -> chat.pastMemberships().of(client.user())),
        spans -> {
          if (!isOver) {
            isOver = true;
            report(spans.value());
          }
        },
        onFailure);
  }

  private void giveUp() throws Exception {
    for (var room : waiting.entrySet()) {
      client.onEvent(new Event.Gap<>(room.getKey(), room.getValue().start(), Event.Cause.EVICTED));
    }
    report(Set.of());
  }

  private void report(Set<Span> spans) throws Exception {
    var owed = new HashMap<String, Position>();
    BiConsumer<String, Position> owe =
        (room, from) ->
            owed.merge(
                room,
                left.laterOf(room, from),
                (one, other) -> one.offset() < other.offset() ? one : other);
    spans.stream().filter(this::isUnseen).forEach(span -> owe.accept(span.room(), span.from()));
    Map<String, Waiting> released = Map.copyOf(waiting);
    released.forEach((room, it) -> it.ended().forEach(from -> owe.accept(room, from)));
    waiting.clear();
    seen.addAll(released.keySet());
    listener.accept(new Findings(owed, released, isOver));
  }

  /** Whether it may have posts of which the client has not been told. */
  private boolean isUnseen(Span span) {
    return !seen.contains(span.room())
        && span.leftAtMillis() >= client.since()
        && (span.mayBeLonger() || !span.until().equals(span.from()))
        && !left.hasReached(span.room(), span.until());
  }
}
