package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives a client the posts that it still lacked when its user left a room, from the room's history
 * and one page at a time. It runs inside its session.
 *
 * <p>Invariant: while a room is here, the session's reader does not have it, and the client is told
 * neither of the leave nor of a later join.
 */
final class Remainders {
  private static final int POSTS_A_PAGE = 128;
  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(50), Duration.ofSeconds(2));

  /** Has the session take the rooms that are finished, and read on. */
  record Next() implements SessionMessage {}

  private static final class Remainder {
    final String room;
    Position reached;

    /** Null until they have been read. */
    @Nullable List<Span> spans;

    boolean hasAllSpans;

    /** Nothing is kept between {@link #reached} and this offset. */
    long emptyThrough;

    /** How far the next page is to go. History has the newest first, so all of that must fit. */
    long reach = POSTS_A_PAGE;

    Remainder(String room, Position reached) {
      this.room = room;
      this.reached = reached;
    }

    @Nullable Span nextSpan() {
      return spans == null
          ? null
          : spans.stream()
              .filter(it -> it.hasPostsAfter(reached))
              .min(Comparator.comparingLong(it -> it.until().offset()))
              .orElse(null);
    }

    /** Whether the client is known to have read up to a leave. */
    boolean isAfterALeave() {
      return spans != null
          && spans.stream()
              .map(Span::until)
              .anyMatch(
                  until ->
                      hasAllSpans
                          ? until.epoch() == reached.epoch() && until.offset() <= reached.offset()
                          : until.equals(reached));
    }

    boolean isDone() {
      return spans != null && nextSpan() == null;
    }
  }

  private final Context<SessionMessage> self;
  private final Chat chat;
  private final Client client;
  private final SequencedMap<String, Remainder> open = new LinkedHashMap<>();
  private boolean isReading;
  private int failures;

  Remainders(Context<SessionMessage> self, Chat chat, Client client) {
    this.self = self;
    this.chat = chat;
    this.client = client;
  }

  boolean has(String room) {
    return open.containsKey(room);
  }

  /** The membership in which the client has come so far is over. */
  void add(String room, Position reached) {
    if (open.isEmpty()) {
      self.pid().send(new Next());
    }
    open.putIfAbsent(room, new Remainder(room, reached));
  }

  /** The rooms of a list that the reader may have. */
  Map<String, Position> withhold(Map<String, Position> joinedAt) {
    var others = new HashMap<>(joinedAt);
    others.keySet().removeAll(open.keySet());
    return others;
  }

  /** Takes away the rooms that have nothing left to read, each with the client's position. */
  Map<String, Position> takeFinished(Map<String, Position> joinedAt) throws Exception {
    var finished = new HashMap<String, Position>();
    for (Remainder rest : open.values()) {
      if (rest.isDone()) {
        rejoinAt(rest, joinedAt.getOrDefault(rest.room, rest.reached));
        finished.put(rest.room, rest.reached);
      }
    }
    open.keySet().removeAll(finished.keySet());
    return finished;
  }

  /** Rooms take turns, so that one which is out of reach holds up no other for good. */
  void readOn() {
    if (isReading || open.isEmpty()) {
      return;
    }
    isReading = true;
    Remainder next = open.firstEntry().getValue();
    open.putLast(next.room, next);
    WorkClass.RECOVERY.run(
        next.nextSpan() instanceof Span span ? () -> readPage(next, span) : this::readSpans);
  }

  private void readSpans() {
    List<Remainder> asked = open.values().stream().filter(it -> it.spans == null).toList();
    self.onComplete(
        chat.pastMemberships().of(client.user()),
        all -> {
          for (Remainder each : asked) {
            each.spans = all.value().stream().filter(it -> it.room().equals(each.room)).toList();
            each.hasAllSpans = all.byAllHomes();
          }
          goOn();
        },
        _ -> goOnLater());
  }

  private void readPage(Remainder rest, Span span) {
    boolean isBeforeJoin =
        span.from().epoch() == rest.reached.epoch() && span.from().offset() > rest.reached.offset();
    long start = (isBeforeJoin ? span.from() : rest.reached).offset();
    var after = new Position(rest.reached.epoch(), Math.max(start, rest.emptyThrough));
    long through = Math.min(span.until().offset(), after.offset() + rest.reach);
    self.onComplete(
        chat.history(rest.room, new Position(after.epoch(), through + 1), POSTS_A_PAGE, after),
        page -> {
          if (page.more()) {
            rest.reach = Math.max(1, (through - after.offset()) / 2);
          } else if (page.messages().isEmpty() && through < span.until().offset()) {
            rest.emptyThrough = through;
            rest.reach = Math.max(1, (span.until().offset() - through) / 2);
          } else {
            rejoinAt(rest, span.from());
            skipTo(rest, start, Event.Cause.INVALID_POSITION);
            deliver(rest, page.messages(), through);
          }
          goOn();
        },
        _ -> goOnLater());
  }

  private void deliver(Remainder rest, List<Event.Published<Post>> posts, long through)
      throws Exception {
    rest.reach = POSTS_A_PAGE;
    for (Event.Published<Post> post : posts) {
      if (post.position().epoch() != rest.reached.epoch()) {
        break; // The cluster was restored.
      }
      client.awaitCapacity();
      skipTo(rest, post.position().offset() - 1, Event.Cause.EVICTED);
      rest.reached = post.position();
      client.onEvent(post);
    }
    skipTo(rest, through, Event.Cause.EVICTED);
  }

  /** Where it is not sure that the client is owed nothing before the join, a gap must say so. */
  private void rejoinAt(Remainder rest, Position join) throws Exception {
    if (join.epoch() == rest.reached.epoch()
        && join.offset() > rest.reached.offset()
        && rest.isAfterALeave()) {
      rest.reached = join;
      client.onNotice(new Notice.Rejoined(rest.room, join));
    }
  }

  private void skipTo(Remainder rest, long offset, Event.Cause cause) throws Exception {
    if (offset > rest.reached.offset()) {
      rest.reached = new Position(rest.reached.epoch(), offset);
      client.onEvent(new Event.Gap<>(rest.room, rest.reached, cause));
    }
  }

  private void goOn() {
    isReading = false;
    failures = 0;
    self.pid().send(new Next());
  }

  private void goOnLater() {
    isReading = false;
    self.sendAfter(RETRIES.delay(++failures, ThreadLocalRandom.current()), new Next());
  }
}
