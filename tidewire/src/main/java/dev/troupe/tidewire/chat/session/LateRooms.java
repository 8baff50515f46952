package dev.troupe.tidewire.chat.session;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.topics.Event;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rooms that a client takes for live although the session has taken them from its reader, which
 * so keeps no deadline for them. It runs inside the session.
 *
 * <p>Invariant: such a room has one deadline for all that it waits for in turn: a lease, a list,
 * the rest of a membership, a new forwarder and a page. Only news for the client ends it.
 */
public final class LateRooms {
  /** As long as a reader has. The rest of P2's 5 s is for the queues on a post's way. */
  static final Duration PATIENCE = Duration.ofSeconds(2);

  public record Due(String room, int number) implements SessionMessage.Internal {}

  private final Context<SessionMessage> self;
  private final Client client;
  private final Map<String, Due> untold = new HashMap<>();

  /** The reader does not know that the client has been told of these. */
  private final Set<String> suspended = new HashSet<>();

  private int deadlines;

  LateRooms(Context<SessionMessage> self, Client client) {
    this.self = self;
    this.client = client;
  }

  void add(String room) {
    var due = new Due(room, deadlines++);
    if (untold.putIfAbsent(room, due) == null) {
      self.sendAfter(PATIENCE, due);
    }
  }

  /** The client has been told how the room stands. */
  void forget(String room) {
    untold.remove(room);
    suspended.remove(room);
  }

  /** The client has been told that none of its rooms is live. */
  void forgetAll() {
    untold.clear();
    suspended.clear();
  }

  /** Takes an event of the reader that is no post. Returns whether it is news to the client. */
  boolean onEvent(Event<Post> event) {
    if (event instanceof Event.Suspended && suspended.contains(event.topic())) {
      return false;
    }
    forget(event.topic());
    return true;
  }

  /** What would have suspended the reader has had its time already. */
  void onUpdate(Update<Post> update) throws Exception {
    if (update instanceof Event.Suspended<Post>(var room, var reason)) {
      suspend(room, reason);
    } else if (update instanceof Update.Delayed<Post>(var room)) {
      suspend(room, Reason.TIMEOUT);
    }
  }

  /** The others wait for the same list. */
  void onDue(Due due) throws Exception {
    if (due.equals(untold.get(due.room()))) {
      suspendAll(Reason.TIMEOUT);
    }
  }

  void suspendAll(Reason reason) throws Exception {
    for (String room : List.copyOf(untold.keySet())) {
      suspend(room, reason);
    }
  }

  void suspend(String room, Reason reason) throws Exception {
    if (untold.remove(room) != null) {
      suspended.add(room);
      client.onEvent(new Event.Suspended<>(room, reason));
    }
  }
}
