package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * For each of a user's sessions, the rooms that another may have joined or left since its client
 * last had to show that it was there. It runs inside the user.
 */
final class Rivalries {
  /** With so many, every room counts. */
  private static final int MOST_ROOMS = 64;

  private static final Set<String> EVERY_ROOM = Set.of();

  /** A user with one session needs none, and then it takes no memory. */
  private Map<Pid<?>, Set<String>> bySession = Map.of();

  void add(Pid<?> session, String room) {
    Set<String> rooms = writable().computeIfAbsent(session, _ -> new HashSet<>());
    if (rooms != EVERY_ROOM && rooms.add(room) && rooms.size() >= MOST_ROOMS) {
      addEveryRoom(session);
    }
  }

  void addEveryRoom(Pid<?> session) {
    writable().put(session, EVERY_ROOM);
  }

  boolean contains(Pid<?> session, String room) {
    return bySession.get(session) instanceof Set<String> rooms
        && (rooms == EVERY_ROOM || rooms.contains(room));
  }

  void forget(Pid<?> session) {
    if (bySession.containsKey(session)) {
      bySession.remove(session);
      bySession = bySession.isEmpty() ? Map.of() : bySession;
    }
  }

  private Map<Pid<?>, Set<String>> writable() {
    bySession = bySession.isEmpty() ? new HashMap<>() : bySession;
    return bySession;
  }
}
