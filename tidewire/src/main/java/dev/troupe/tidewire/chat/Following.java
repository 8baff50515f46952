package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's reader to the rooms that the user is in, and tells the client of those that it
 * has left. It runs inside the session.
 */
final class Following {
  /** What the session does for it. */
  interface Listener {
    void unlisten(String room);

    void reviewChanges() throws Exception;

    void tellForwarder(ForwarderMessage message);
  }

  private final Context<SessionMessage> self;
  private final Chat chat;
  private final Client client;
  private final Reader<Post> reader;
  private final Listener session;
  private final LeftRooms left;
  private @Nullable Omitted omitted;
  private @Nullable UnseenMemberships unseen;
  private @Nullable Remainders remainders;
  private @Nullable LateRooms late;

  /** The forwarder's last list. */
  private @Nullable Map<String, Position> listed;

  /** See {@link Client#since}. A client that is new begins with its first list. */
  private long since;

  private int searches;

  Following(
      Context<SessionMessage> self,
      Chat chat,
      Client client,
      Reader<Post> reader,
      Listener session) {
    this.self = self;
    this.chat = chat;
    this.client = client;
    this.reader = reader;
    this.session = session;
    left = LeftRooms.of(client.left());
  }

  /** Each room with its position at the join. */
  Map<String, Position> listed() {
    return listed == null ? Map.of() : listed;
  }

  /** Call {@link #readRemainders} next, once the client is signed in. */
  void onRooms(Map<String, Position> joinedAt, List<Span> ended) throws Exception {
    if (listed == null) {
      onFirstRooms(joinedAt);
      return;
    }
    findEnded(listed, joinedAt, ended);
    listed = joinedAt;
    if (unseen != null) {
      unseen.onListed(joinedAt);
    }
    Map<String, Position> known = client.positions().orElse(Map.of());
    if (omitted != null) {
      var back = new HashMap<>(joinedAt);
      back.keySet().removeIf(Predicate.not(omitted::take));
      findRejoined(back, known, true);
    }
    follow(joinedAt, known, false);
  }

  /** A membership may have begun and ended since the last list. Call this before the next. */
  void searchAgain() {
    if (listed == null) {
      return;
    }
    var seen = new HashSet<>(listed.keySet());
    if (remainders != null) {
      seen.addAll(remainders.readSpansAgain());
    }
    if (omitted != null) {
      seen.addAll(omitted.rooms());
    }
    if (left.areKnown()) {
      var _ = searchBeside(seen);
    }
  }

  private UnseenMemberships searchBeside(Set<String> seen) {
    if (unseen == null) {
      unseen = new UnseenMemberships(self, chat, client, left, since, ++searches, this::onUnseen);
    }
    unseen.begin(seen);
    return unseen;
  }

  /** Null until the reader has had to give up a live room. */
  @Nullable LateRooms lateRooms() {
    return late;
  }

  /**
   * The post may be from after the membership's end. If it is not, it is fetched again.
   *
   * @param mayBeOld whether it may have been held up for seconds, so that no time is left to wait
   */
  void withhold(Event.Published<Post> post, boolean mayBeOld) throws Exception {
    if (reader.isLive(post.topic())) {
      late().add(post.topic());
    }
    if (mayBeOld) {
      late().suspend(post.topic(), Reason.TIMEOUT);
    }
    var _ = reader.remove(post.topic());
    if (!remainders().hasDoubts()) {
      session.tellForwarder(new KnownRooms.Distrusted());
    }
    Position at = post.position();
    remainders().doubt(post.topic(), new Position(at.epoch(), at.offset() - 1));
  }

  void onChecked(Predicate<String> isTrusted) throws Exception {
    if (remainders != null && remainders.hasDoubts()) {
      Map<String, Position> trusted = remainders.takeTrusted(isTrusted);
      readAgain(trusted.keySet(), trusted);
      if (remainders.hasDoubts()) {
        session.tellForwarder(new KnownRooms.Distrusted());
      }
    }
  }

  void checkOmitted() {
    Objects.requireNonNull(omitted).check(self);
  }

  void onDue(UnseenMemberships.Due due) throws Exception {
    if (unseen != null) {
      unseen.onDue(due);
    }
  }

  void onNext(Remainders.Next next) throws Exception {
    if (next.isAlarm()) {
      remainders().onAlarm();
    }
    readRemainders();
  }

  private void onFirstRooms(Map<String, Position> joinedAt) throws Exception {
    Optional<Map<String, Position>> brought = client.positions();
    Map<String, Position> known = brought.orElse(Map.of());
    listed = joinedAt;
    findRejoined(joinedAt, known, false);
    since = brought.isPresent() ? client.since() : System.currentTimeMillis();
    if (brought.isPresent() && left.areKnown()) {
      searchBeside(known.keySet()).onListed(joinedAt);
    }
    follow(joinedAt, known, brought.isEmpty());
    if (!joinedAt.keySet().containsAll(known.keySet())) {
      omitted = new Omitted(chat, client, new HashSet<>(known.keySet()), this::onLeftWhileAway);
      omitted.forget(joinedAt.keySet());
      omitted.check(self);
    }
  }

  private void follow(Map<String, Position> joinedAt, Map<String, Position> known, boolean fromNow)
      throws Exception {
    var free = new HashMap<>(joinedAt);
    free.keySet().removeIf(this::hasRemainder);
    reader.follow(
        free,
        (room, unread) ->
            fromNow ? From.now() : From.after(known.getOrDefault(room, left.laterOf(room, unread))),
        room -> {
          if (!joinedAt.containsKey(room)) {
            session.unlisten(room);
          }
          if (!hasRemainder(room)) {
            late().forget(room);
            client.onNotice(new Notice.Left(room));
          }
        });
  }

  /** Notes the rooms that the user has left and joined again while the client was away. */
  private void findRejoined(
      Map<String, Position> joinedAt, Map<String, Position> known, boolean wasUnlisted) {
    joinedAt.forEach(
        (room, join) -> {
          if (known.get(room) instanceof Position reached && isBefore(reached, join)) {
            remainders().add(room, reached, wasUnlisted);
          }
        });
  }

  /** Notes the memberships that have ended. Even a live room's last posts may be on their way. */
  private void findEnded(
      Map<String, Position> before, Map<String, Position> after, List<Span> ended) {
    before.forEach(
        (room, from) -> {
          Position join = after.get(room);
          if (!from.equals(join)) {
            if (unseen != null) {
              unseen.onEnded(room, from);
            }
            Position doubted = remainders().doubtedAt(room);
            Position reached = reader.reached(room).orElse(doubted);
            if (reached == null && reader.contains(room)) { // It was to begin now, and never has.
              ended.stream()
                  .filter(it -> it.room().equals(room))
                  .forEach(it -> left.note(room, it.until()));
            }
            boolean isOwed = reached != null && (join == null || isBefore(reached, join));
            remainders().onEnded(room, from, isOwed ? reached : null, ended, join != null);
            if (reader.isLive(room)) {
              late().add(room);
            }
            if (doubted != null || reader.isLive(room) || !chat.pastMemberships().areKept()) {
              remainders().hurry(room);
            }
          }
        });
  }

  private static boolean isBefore(Position reached, Position join) {
    return join.epoch() == reached.epoch() && join.offset() > reached.offset();
  }

  void readRemainders() throws Exception {
    if (remainders != null) {
      Map<String, Position> joinedAt = Objects.requireNonNull(listed);
      Map<String, Position> finished = remainders.takeFinished(joinedAt);
      for (var room : finished.entrySet()) {
        if (!joinedAt.containsKey(room.getKey())) {
          tellLeft(room.getKey(), room.getValue());
        }
      }
      readAgain(finished.keySet(), finished);
      remainders.readOn();
    }
    session.reviewChanges();
  }

  /** Gives the reader those of these rooms that are listed, each from the client's position. */
  private void readAgain(Set<String> rooms, Map<String, Position> reached) throws Exception {
    Map<String, Position> joinedAt = Objects.requireNonNull(listed);
    if (rooms.stream().anyMatch(joinedAt::containsKey)) {
      follow(joinedAt, reached, false);
      session.tellForwarder(new ForwarderMessage.RepeatHeads());
    }
  }

  private void onUnseen(UnseenMemberships.Findings found) throws Exception {
    unseen = found.isLast() ? null : unseen;
    found
        .owed()
        .forEach((room, start) -> remainders().add(room, start, !listed().containsKey(room)));
    for (var room : found.released().entrySet()) {
      for (Position from : room.getValue().ended()) {
        remainders()
            .onEnded(room.getKey(), from, null, List.of(), listed().containsKey(room.getKey()));
      }
    }
    readAgain(found.released().keySet(), Map.of());
    session.reviewChanges();
  }

  private void onLeftWhileAway(String room) {
    if (client.positions().orElse(Map.of()).get(room) instanceof Position reached) {
      remainders().add(room, reached, true);
    }
  }

  /** Whether the answer to the client's own change, which is saved, has to wait for posts. */
  boolean owesPosts(String room) {
    if (unseen != null) {
      unseen.onSeen(room);
    }
    if (omitted != null && omitted.take(room)) {
      onLeftWhileAway(room);
      remainders().hurry(room);
    }
    return hasRemainder(room);
  }

  private void tellLeft(String room, Position reached) throws Exception {
    left.note(room, reached);
    late().forget(room);
    session.unlisten(room);
    client.onNotice(new Notice.Left(room));
  }

  private boolean hasRemainder(String room) {
    return (remainders != null && remainders.has(room))
        || (unseen != null && unseen.withholds(room));
  }

  private LateRooms late() {
    if (late == null) {
      late = new LateRooms(self, client);
    }
    return late;
  }

  private Remainders remainders() {
    if (remainders == null) {
      remainders = new Remainders(self, chat, client, late());
    }
    return remainders;
  }
}
