package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a client the posts that it still lacked when its user left a room, from the room's history
 * and one page at a time. It runs inside its session.
 *
 * <p>Invariant: while a room is here, the session's reader does not have it, and the client is told
 * neither of the leave nor of a later join. By then it has had every post of the membership, or a
 * gap.
 */
final class Remainders {
  static final int POSTS_A_PAGE = 128;

  /** A client that waits is then told of a gap, if the room may be out of reach. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A restart of one node, which loses nothing, may hold a remainder up for so long. */
  private static final long OUTLASTS_A_RESTART = Duration.ofSeconds(20).toNanos();

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(50), Duration.ofSeconds(2));

  /** Has the session take the rooms that are finished, and read on. */
  record Next(boolean isAlarm) implements SessionMessage {}

  private final Context<SessionMessage> self;
  private final Chat chat;
  private final Client client;
  private final LateRooms late;
  private final SequencedMap<String, Remainder> open = new LinkedHashMap<>();

  /** Rooms that the user may have left, each with the client's position; see {@link Trust}. */
  private final Map<String, Position> doubted = new HashMap<>();

  private boolean isReadingSpans;
  private boolean isReadingAPage;
  private boolean isAlarmSet;
  private int failures;

  Remainders(Context<SessionMessage> self, Chat chat, Client client, LateRooms late) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.late = late;
  }

  boolean has(String room) {
    return open.containsKey(room) || doubted.containsKey(room);
  }

  void doubt(String room, Position reached) {
    doubted.put(room, reached);
  }

  boolean hasDoubts() {
    return !doubted.isEmpty();
  }

  @Nullable Position doubtedAt(String room) {
    return doubted.get(room);
  }

  /** Takes away the rooms that are in doubt no longer, each with the client's position. */
  Map<String, Position> takeTrusted(Predicate<String> isTrusted) {
    var trusted = new HashMap<>(doubted);
    trusted.keySet().removeIf(isTrusted.negate());
    doubted.keySet().removeAll(trusted.keySet());
    return trusted;
  }

  /** The membership in which the client had come so far has ended while it was away. */
  void add(String room, Position reached, boolean wasUnlisted) {
    if (open.values().stream().noneMatch(Remainder::needsSpans)) {
      self.pid().send(new Next(false));
    }
    open.computeIfAbsent(room, _ -> new Remainder(room, reached)).wasUnlisted |= wasUnlisted;
  }

  /**
   * The session has seen the membership end that began at {@code from}. Call {@link #readOn} next.
   *
   * @param reached null if the room is here already, or the client is owed nothing
   * @param recalled if it has that membership, it has all later ones that have ended
   */
  void onEnded(
      String room,
      Position from,
      @Nullable Position reached,
      List<Span> recalled,
      boolean isListed) {
    if (reached != null) {
      doubted.remove(room);
      open.putIfAbsent(room, new Remainder(room, reached));
    }
    if (open.get(room) instanceof Remainder rest) {
      rest.ended.add(from);
      rest.outdate();
      rest.wasUnlisted |= !isListed && reached != null;
      List<Span> spans = recalled.stream().filter(it -> it.room().equals(room)).toList();
      rest.hasAllSpans = reached != null && spans.stream().anyMatch(it -> it.from().equals(from));
      rest.spans = rest.hasAllSpans ? spans : null;
    }
  }

  /** Further memberships may have ended in the rooms that are here, which it returns. */
  Set<String> readSpansAgain() {
    open.values().forEach(Remainder::outdate);
    self.pid().send(new Next(false));
    return open.keySet();
  }

  /** The client waits for this room; see {@link #PATIENCE}. */
  void hurry(String room) {
    if (open.get(room) instanceof Remainder rest && rest.dueAt == null) {
      rest.dueAt = chat.nanoTime() + PATIENCE.toNanos();
      setAlarm();
    }
  }

  void onAlarm() {
    isAlarmSet = false;
    open.values().forEach(it -> it.isResting = false);
  }

  /** Takes away the rooms that have nothing left to read, each with the client's position. */
  Map<String, Position> takeFinished(Map<String, Position> joinedAt) throws Exception {
    var finished = new HashMap<String, Position>();
    long now = chat.nanoTime();
    for (Remainder rest : open.values()) {
      if (rest.isInDoubt(joinedAt.get(rest.room)) && mayBecomeSure(rest, now)) {
        rest.spans = null;
        rest.isResting = true;
      } else if (rest.isRead() || isOutOfReach(rest, now)) {
        finish(rest, joinedAt.get(rest.room));
        finished.put(rest.room, rest.reached);
      }
    }
    open.keySet().removeAll(finished.keySet());
    return finished;
  }

  private boolean mayBecomeSure(Remainder rest, long now) {
    rest.doubtedSince = Objects.requireNonNullElse(rest.doubtedSince, now);
    return now - rest.doubtedSince < OUTLASTS_A_RESTART && !chat.absences().mayHideAWrite();
  }

  private boolean isOutOfReach(Remainder rest, long now) {
    return failures > 0
        && !chat.reachesAllNodes()
        && rest.isLateAt(chat.mayBeInARestart() ? now - OUTLASTS_A_RESTART : now);
  }

  /** Rooms take turns, so that one which is out of reach holds up no other for good. */
  void readOn() {
    setAlarm();
    if (!isReadingSpans && open.values().stream().anyMatch(Remainder::needsSpans)) {
      urgency().run(this::readSpans);
    }
    for (Remainder next : isReadingAPage ? List.<Remainder>of() : open.values()) {
      if (next.nextSpan() instanceof Span span) {
        open.putLast(next.room, next);
        urgency().run(() -> readPage(next, span));
        return;
      }
    }
  }

  private WorkClass urgency() {
    return open.values().stream().anyMatch(it -> it.dueAt != null)
        ? WorkClass.LIVE
        : WorkClass.RECOVERY;
  }

  private void setAlarm() {
    if (!isAlarmSet && open.values().stream().anyMatch(it -> it.dueAt != null || it.isResting)) {
      isAlarmSet = true;
      self.sendAfter(PATIENCE.dividedBy(8), new Next(true));
    }
  }

  private void readSpans() {
    isReadingSpans = true;
    long began = chat.nanoTime();
    var asked = new HashMap<Remainder, Integer>();
    open.values().stream()
        .filter(Remainder::needsSpans)
        .forEach(it -> asked.put(it, it.outdatings));
    self.onComplete(
        chat.pastMemberships().of(client.user()),
        all -> {
          boolean isWhole =
              all.byAllHomes()
                  || chat.pastMemberships().areAllIn(all.value(), client.user(), began);
          boolean mayMissOne = chat.absences().mayHideAWrite();
          asked.forEach(
              (each, outdatings) -> {
                if (each.outdatings == outdatings) {
                  each.spans =
                      all.value().stream().filter(it -> it.room().equals(each.room)).toList();
                  each.hasAllSpans = each.writes.areMetBy(began, mayMissOne) || isWhole;
                }
              });
          isReadingSpans = false;
          goOn();
        },
        _ -> {
          isReadingSpans = false;
          goOnLater();
        });
  }

  private void readPage(Remainder rest, Span span) {
    isReadingAPage = true;
    Position start = span.from().offset() > rest.reached.offset() ? span.from() : rest.reached;
    // History reaches back from the last epoch into all earlier ones.
    var after = new Position(span.until().epoch(), Math.max(start.offset(), rest.emptyThrough));
    long through = Math.min(span.until().offset(), after.offset() + rest.reach);
    self.onComplete(
        chat.history(rest.room, new Position(after.epoch(), through + 1), POSTS_A_PAGE, after),
        page -> {
          isReadingAPage = false;
          if (open.get(rest.room) != rest || rest.spans == null) {
            goOn(); // It has been given up, or its spans are being read again.
            return;
          }
          if (page.more()) {
            rest.reach = Math.max(1, (through - after.offset()) / 2);
          } else if (page.messages().isEmpty() && through < span.until().offset()) {
            // An epoch begins with a leap, and all that follows may well fit into one page.
            long unread = span.until().offset() - through;
            rest.reach = rest.emptyThrough == 0 ? unread : Math.max(1, unread / 2);
            rest.emptyThrough = through;
          } else {
            rejoinAt(rest, span.from());
            skipTo(rest, start, Event.Cause.INVALID_POSITION);
            deliver(rest, page.messages());
            rest.emptyThrough = through;
            if (through == span.until().offset()) {
              skipTo(rest, span.until(), Event.Cause.EVICTED);
            }
          }
          if (rest.dueAt != null) {
            rest.dueAt = chat.nanoTime() + PATIENCE.toNanos();
          }
          goOn();
        },
        _ -> {
          isReadingAPage = false;
          goOnLater();
        });
  }

  private void deliver(Remainder rest, List<Event.Published<Post>> posts) throws Exception {
    rest.reach = POSTS_A_PAGE;
    for (Event.Published<Post> post : posts) {
      client.awaitCapacity();
      if (!rest.reached.equals(Joins.LONG_AGO)) { // An import begins with what is retained.
        Position at = post.position();
        skipTo(rest, new Position(at.epoch(), at.offset() - 1), Event.Cause.EVICTED);
      }
      rest.reached = post.position();
      client.onEvent(post);
    }
  }

  /** Where it is not sure that the client is owed nothing before the join, a gap must say so. */
  private void rejoinAt(Remainder rest, Position join) throws Exception {
    if (join.epoch() == rest.reached.epoch()
        && join.offset() > rest.reached.offset()
        && rest.lacksNothingBefore(join.offset())) {
      rest.reached = join;
      client.onNotice(new Notice.Rejoined(rest.room, join));
    }
  }

  private void finish(Remainder rest, @Nullable Position join) throws Exception {
    if (join != null && !rest.wasUnlisted) {
      rejoinAt(rest, join);
      return;
    }
    if (!rest.lacksNothingBefore(Long.MAX_VALUE)) {
      tellGap(rest, rest.end(), Event.Cause.EVICTED);
    }
    if (join != null) {
      late.forget(rest.room);
      client.onNotice(new Notice.Left(rest.room));
      rest.reached = join.offset() > rest.reached.offset() ? join : rest.reached;
    }
  }

  private void skipTo(Remainder rest, Position next, Event.Cause cause) throws Exception {
    if (!next.equals(rest.reached)) {
      tellGap(rest, next, cause);
    }
  }

  private void tellGap(Remainder rest, Position next, Event.Cause cause) throws Exception {
    var told = next.epoch() == rest.reached.epoch() ? cause : Event.Cause.NEW_EPOCH;
    rest.reached = next;
    client.onEvent(new Event.Gap<>(rest.room, next, told));
  }

  private void goOn() {
    failures = 0;
    self.pid().send(new Next(false));
  }

  private void goOnLater() {
    self.sendAfter(RETRIES.delay(++failures, ThreadLocalRandom.current()), new Next(false));
  }
}
