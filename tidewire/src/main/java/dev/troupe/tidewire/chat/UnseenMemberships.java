package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds the memberships that began and ended while a client was away, in rooms for which it
 * therefore brings no position. It runs inside its session, once.
 */
final class UnseenMemberships {
  /** For so long at most, a room that the user is in waits for the posts of an earlier stay. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(500), Duration.ofSeconds(10));

  /** The session's timers. */
  enum Due implements SessionMessage {
    SEARCH,
    RELEASE
  }

  /**
   * What the session is to do.
   *
   * @param owed rooms with a {@link Remainder}, each with where that begins
   * @param released rooms that have waited
   * @param isLast whether the search is over
   */
  record Findings(Map<String, Position> owed, Set<String> released, boolean isLast) {}

  private final Context<SessionMessage> self;
  private final Chat chat;
  private final Client client;
  private final LeftRooms left;
  private final Context.Callback<Findings> listener;

  /** The rooms for which the session answers itself. */
  private final Set<String> seen;

  private final Set<String> waiting = new HashSet<>();
  private int failures;

  UnseenMemberships(
      Context<SessionMessage> self,
      Chat chat,
      Client client,
      LeftRooms left,
      Set<String> brought,
      Set<String> listed,
      Context.Callback<Findings> listener) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.left = left;
    this.listener = listener;
    seen = new HashSet<>(brought);
    self.pid().send(Due.SEARCH);
    onListed(listed);
  }

  /** Those of these rooms that are new to the client wait for the search. */
  void onListed(Set<String> rooms) {
    boolean isReleaseDue = !waiting.isEmpty();
    rooms.stream().filter(room -> !seen.contains(room)).forEach(waiting::add);
    if (!isReleaseDue && !waiting.isEmpty()) {
      self.sendAfter(PATIENCE, Due.RELEASE);
    }
  }

  boolean withholds(String room) {
    return waiting.contains(room);
  }

  /** No older post of the room may come any more. */
  void onSeen(String room) {
    if (!withholds(room)) {
      seen.add(room);
    }
  }

  void onDue(Due due) throws Exception {
    if (due == Due.RELEASE) {
      report(Map.of(), false);
    } else {
      self.onComplete(
          WorkClass.RECOVERY.call(() -> chat.pastMemberships().of(client.user())),
          spans -> report(owedOf(spans.value()), true),
          _ -> self.sendAfter(RETRIES.delay(++failures, ThreadLocalRandom.current()), Due.SEARCH));
    }
  }

  private Map<String, Position> owedOf(Set<Span> spans) {
    var owed = new HashMap<String, Position>();
    for (Span span : spans) {
      Position start = left.laterOf(span.room(), span.from());
      if (!seen.contains(span.room())
          && !span.isRemoval()
          && span.leftAtMillis() >= client.since()
          && span.until().offset() > start.offset()) {
        owed.merge(span.room(), start, (one, other) -> one.offset() < other.offset() ? one : other);
      }
    }
    return owed;
  }

  private void report(Map<String, Position> owed, boolean isLast) throws Exception {
    Set<String> released = Set.copyOf(waiting);
    waiting.clear();
    seen.addAll(released);
    listener.accept(new Findings(owed, released, isLast));
  }
}
