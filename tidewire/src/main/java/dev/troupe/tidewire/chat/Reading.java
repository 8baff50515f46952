package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.tidewire.chat.Session.Local;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Update;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rooms that one session reads for its client, and which of them are live. */
final class Reading implements Context.Callback<Event<Post>> {
  private static final int MOST_REMEMBERED = 16;

  private final Client client;
  private final Reader<Post> reader;
  private @Nullable List<Membership> memberships;

  /** It is nearly always empty, and then takes no memory. */
  private Set<String> notLive = Set.of();

  /** The rooms that it has left last, each with the position that it had reached there. */
  private List<Membership> left = List.of();

  private @Nullable Timer roomsDue;

  Reading(Client client, Reader<Post> reader) {
    this.client = client;
    this.reader = reader;
  }

  boolean isMember(String room) {
    return reader.contains(room);
  }

  boolean isLive(String room) {
    return !notLive.contains(room) && isMember(room);
  }

  /** Whether these are the rooms that it reads, or that a returning client has read before. */
  boolean expects(List<Membership> latest) {
    if (memberships != null) {
      return Set.copyOf(memberships).equals(Set.copyOf(latest));
    }
    Set<String> rooms = latest.stream().map(Membership::room).collect(Collectors.toSet());
    return client.positions().map(had -> had.keySet().equals(rooms)).orElse(true);
  }

  /** Whether it has been given any list of rooms so far. */
  boolean hasBegun() {
    return memberships != null;
  }

  /** Reads exactly these rooms from now on. */
  void follow(List<Membership> latest) throws Exception {
    var added = new HashMap<String, Membership>();
    latest.forEach(each -> added.put(each.room(), each));
    for (Membership known : Objects.requireNonNullElse(memberships, List.<Membership>of())) {
      String room = known.room();
      Membership now = added.remove(room);
      if (now == null) {
        reader.remove(room).ifPresent(reached -> remember(room, reached));
        setLive(room, true);
        client.onNotice(new Notice.Left(room));
      } else if (now.beganAfter(known)) { // It is a member again, so at most it has a gap.
        Position reached = reader.remove(room).orElse(now.joinedAt());
        reader.add(room, From.after(reached).notBefore(now.joinedAt()));
        setLive(room, false);
      }
    }
    Optional<Map<String, Position>> positions =
        added.isEmpty() ? Optional.empty() : client.positions();
    for (var joined : added.values()) {
      Position start = positions.orElse(Map.of()).get(joined.room());
      start = start != null ? start : firstUnread(joined);
      From from = positions.isEmpty() && !hasBegun() ? From.now() : From.after(start);
      reader.add(joined.room(), from.notBefore(joined.joinedAt()));
      setLive(joined.room(), false);
    }
    memberships = latest;
  }

  void onUpdate(Update<Post> update) throws Exception {
    reader.onUpdate(update, update instanceof Update.Page ? this::replay : this);
  }

  /** The client is told once, by {@link Notice.Interrupted}, and not for each room. */
  void suspendAll(Reason reason) throws Exception {
    reader.suspendAll(reason, event -> setLive(event.topic(), false));
  }

  /**
   * The user is being replaced. Rooms that have not caught up within the grace will be suspended.
   */
  void awaitUser(Context<SessionMessage> self, Reason reason) {
    if (reader.awaitForwarder() && roomsDue != null) {
      roomsDue.cancel();
      roomsDue = null;
    }
    if (roomsDue == null) {
      roomsDue = self.sendAfter(Recovery.GRACE, new Local.RoomsDue(reason));
    }
  }

  void suspendBehind(Reason reason) throws Exception {
    roomsDue = null;
    reader.suspendBehind(reason, this);
  }

  @Override
  public void accept(Event<Post> event) throws Exception {
    if (!(event instanceof Event.Published)) {
      setLive(event.topic(), event instanceof Event.Live);
    }
    client.onEvent(event);
  }

  private void remember(String room, Position reached) {
    var newest = Stream.of(new Membership(room, reached));
    left = Stream.concat(newest, left.stream()).limit(MOST_REMEMBERED).toList();
  }

  /** A session learns of a leave a little late, and so may have read on beyond the next join. */
  private Position firstUnread(Membership joined) {
    return Stream.concat(Stream.of(joined), left.stream())
        .filter(each -> each.room().equals(joined.room()))
        .map(Membership::joinedAt)
        .max(Membership.IN_TIME)
        .orElseThrow();
  }

  private void replay(Event<Post> event) throws Exception {
    client.awaitCapacity();
    accept(event);
  }

  private void setLive(String room, boolean live) {
    if (!live) {
      notLive = notLive.isEmpty() ? new HashSet<>() : notLive;
      notLive.add(room);
    } else if (notLive.contains(room) && notLive.remove(room) && notLive.isEmpty()) {
      notLive = Set.of();
    }
  }
}
