package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Notice.Said;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a room keeps for members that are {@linkplain Parting moving}. */
final class Absences {
  /** Until the last post under the old pid has had its time. */
  static final Duration KEPT_FOR = Duration.ofSeconds(10);

  /** They travel as one message, to a session's mailbox. With more, sessions are interrupted. */
  static final int MOST_BYTES = 2 << 20;

  private static final int BYTES_BESIDE_TEXT = 400;

  private static final class Held {
    final Estate estate;
    final List<Said> posts = new ArrayList<>();
    int bytes;

    Held(Estate estate) {
      this.estate = estate;
    }

    /** Returns false if there are too many. */
    boolean add(Said post) {
      posts.add(post);
      bytes += BYTES_BESIDE_TEXT + Character.BYTES * post.text().length();
      return bytes <= MOST_BYTES;
    }
  }

  private final Map<String, Held> open = new HashMap<>();
  private final Map<Pid<UserMessage>, String> formerMembers = new HashMap<>();

  void begin(String name, Estate estate) {
    open.put(name, new Held(estate));
    formerMembers.put(estate.user(), name);
  }

  void record(Said post) {
    if (!open.isEmpty()) {
      open.values().removeIf(held -> !held.add(post));
    }
  }

  @Nullable Absence end(String name) {
    Held held = open.remove(name);
    return held == null ? null : new Absence(held.estate, List.copyOf(held.posts));
  }

  /** Sessions post under the old pid until they have signed in to the new. */
  @Nullable String nameOf(Pid<UserMessage> formerMember) {
    return formerMembers.get(formerMember);
  }

  Set<String> names() {
    return open.keySet();
  }

  /** Returns whether nothing is left. */
  boolean forget(Pid<UserMessage> formerMember) {
    String name = formerMembers.remove(formerMember);
    if (open.get(name) instanceof Held held && held.estate.user().equals(formerMember)) {
      open.remove(name);
    }
    return formerMembers.isEmpty();
  }
}
