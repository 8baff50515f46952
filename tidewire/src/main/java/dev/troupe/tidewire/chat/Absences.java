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

  /** Half of a session's mailbox. With more, the member's sessions are told of a gap. */
  static final int MOST_POSTS = 2000;

  /** Every post since the member left, none of which it was sent. */
  record Absence(Estate estate, List<Said> posts) {}

  private final Map<String, Absence> open = new HashMap<>();
  private final Map<Pid<UserMessage>, String> formerMembers = new HashMap<>();

  void begin(String name, Estate estate) {
    open.put(name, new Absence(estate, new ArrayList<>()));
    formerMembers.put(estate.user(), name);
  }

  void record(Said post) {
    if (!open.isEmpty()) {
      open.values().removeIf(absence -> absence.posts.size() == MOST_POSTS);
      open.values().forEach(absence -> absence.posts.add(post));
    }
  }

  /** Any attaching ends it, or a later one could get posts again that this one passes on. */
  @Nullable Absence end(String name) {
    return open.remove(name);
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
    if (open.get(name) instanceof Absence absence && absence.estate.user().equals(formerMember)) {
      open.remove(name);
    }
    return formerMembers.isEmpty();
  }
}
