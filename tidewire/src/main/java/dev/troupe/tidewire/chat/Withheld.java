package dev.troupe.tidewire.chat;

import dev.troupe.process.Reason;
import dev.troupe.topics.Event;
import dev.troupe.topics.Reader;
import java.util.Set;

/** The rooms that a session leaves out, and has told its client to be out of reach. */
final class Withheld {
  static final Withheld NONE = new Withheld(Set.of());

  private static final int MOST_LOOKS_BETWEEN_QUESTIONS = 20;

  private final Set<String> told;
  private int looks;

  Withheld(Set<String> told) {
    this.told = told;
  }

  boolean contains(String room) {
    return told.contains(room);
  }

  /** Counts a look at the homes. One may be dead for long, so the user is asked ever less often. */
  boolean isTimeToAsk() {
    if (told.isEmpty()) {
      return false;
    }
    looks++;
    return looks < MOST_LOOKS_BETWEEN_QUESTIONS
        ? Integer.bitCount(looks) == 1
        : looks % MOST_LOOKS_BETWEEN_QUESTIONS == 0;
  }

  /** A room that is left out is suspended, until it turns live or proves to have been left. */
  Withheld tellChanges(Client client, Set<String> rooms, Reader<Post> reader, boolean wasSignedIn)
      throws Exception {
    Set<String> now = Set.copyOf(rooms.stream().filter(room -> !reader.contains(room)).toList());
    for (String room : told) {
      if (!rooms.contains(room)) {
        client.onNotice(new Notice.Left(room));
      }
    }
    for (String room : now) {
      if (!wasSignedIn || !told.contains(room)) {
        client.onEvent(new Event.Suspended<>(room, Reason.NO_CONNECTION));
      }
    }
    return now.isEmpty() ? NONE : new Withheld(now);
  }
}
