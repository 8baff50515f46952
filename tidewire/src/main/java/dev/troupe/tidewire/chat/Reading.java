package dev.troupe.tidewire.chat;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Update;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The rooms that one session reads for its client, and which of them are live. */
final class Reading implements Context.Callback<Event<Post>> {
  private final Client client;
  private final Reader<Post> reader;
  private List<Membership> memberships = List.of();

  /** It is nearly always empty, and then takes no memory. */
  private Set<String> notLive = Set.of();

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

  /**
   * Reads exactly these rooms from now on.
   *
   * @param positions where to begin those that are new, as in {@link Client#positions}
   */
  void follow(List<Membership> latest, Optional<Map<String, Position>> positions) throws Exception {
    var added = new HashMap<String, Membership>();
    latest.forEach(each -> added.put(each.room(), each));
    for (Membership known : memberships) {
      Membership now = added.get(known.room());
      if (now == null || now.beganAfter(known)) {
        reader.remove(known.room());
        setLive(known.room(), true);
        client.onNotice(new Notice.Left(known.room()));
      } else {
        added.remove(known.room());
      }
    }
    for (var joined : added.values()) {
      var from =
          positions.map(all -> From.after(all.getOrDefault(joined.room(), joined.joinedAt())));
      reader.add(joined.room(), from.orElse(From.now()).notBefore(joined.joinedAt()));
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

  @Override
  public void accept(Event<Post> event) throws Exception {
    if (!(event instanceof Event.Published)) {
      setLive(event.topic(), event instanceof Event.Live);
    }
    client.onEvent(event);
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
