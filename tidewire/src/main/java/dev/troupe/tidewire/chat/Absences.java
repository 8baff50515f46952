package dev.troupe.tidewire.chat;

import dev.troupe.state.SharedSet;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.tidewire.membership.Fanout;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the members who were offline for each post of an export, and so for none on a post's path.
 *
 * <p>Invariant: a member is left out only if it had a session after the post was stored, or is not
 * owed the post. So one who has come back meanwhile is left out, and one in doubt is told of.
 */
record Absences(Chat chat, Missed.Notifier notifier) implements Exporter<Post> {
  @Override
  public void export(List<Event<Post>> events) throws Exception {
    var byRoom = new LinkedHashMap<String, List<Event.Published<Post>>>();
    for (Event<Post> event : events) {
      if (event instanceof Event.Published<Post> post && !post.isNotice()) {
        byRoom.computeIfAbsent(post.topic(), _ -> new ArrayList<>()).add(post);
      }
    }
    Map<String, List<String>> members = Fanout.readEach(byRoom.keySet(), this::membersOf).get();
    var offline = new HashSet<String>();
    members.values().forEach(offline::addAll);
    offline.removeAll(chat.witnesses().sessionsOf(offline).get().keySet());
    Map<String, Map<String, Long>> joins =
        Fanout.readEach(offline, user -> joinsOf(user, byRoom.keySet())).get();
    var calls = new Calls(notifier);
    for (var room : byRoom.entrySet()) {
      var joined = new LinkedHashMap<String, Long>();
      for (String user : members.getOrDefault(room.getKey(), List.of())) {
        if (joins.getOrDefault(user, Map.of()).get(room.getKey()) instanceof Long offset) {
          joined.put(user, offset);
        }
      }
      addInRuns(room.getValue(), joined, calls);
    }
    calls.flush();
  }

  /** It fails while the list may lack a member, since no post comes by here a second time. */
  private CompletableFuture<List<String>> membersOf(String room) {
    SharedSet<String> list = chat.memberLists().of(room);
    return chat.memberLists()
        .list(room)
        .thenCompose(
            found -> {
              if (found.total() > Missed.MAX_MEMBERS) {
                return CompletableFuture.completedFuture(List.of());
              }
              if (!found.isComplete()) {
                throw new StateUnavailableException(
                    "The list of the members of '%s' may be incomplete".formatted(room));
              }
              return found.hasMore()
                  ? list.excerpt(2 * Missed.MAX_MEMBERS).thenApply(SharedSet.Excerpt::first)
                  : CompletableFuture.completedFuture(found.first());
            });
  }

  /** The offsets at which a user has joined those of these rooms that it is in. */
  private CompletableFuture<Map<String, Long>> joinsOf(String user, Set<String> rooms) {
    return chat.memberships()
        .read(user)
        .thenApply(
            stays -> {
              var joins = new HashMap<String, Long>();
              for (Map.Entry<String, Stay> stay : stays.open().entrySet()) {
                if (rooms.contains(stay.getKey())) {
                  joins.put(stay.getKey(), stay.getValue().from().offset());
                }
              }
              return joins;
            });
  }

  /** Posts that follow each other share an entry if the same users have missed them. */
  private static void addInRuns(
      List<Event.Published<Post>> posts, Map<String, Long> joined, Calls calls) throws Exception {
    int first = 0;
    List<String> users = List.of();
    for (int index = 0; index < posts.size(); index++) {
      List<String> owed = whoIsOwed(posts.get(index), joined);
      if (!owed.equals(users)) {
        calls.add(posts.subList(first, index), users);
        first = index;
        users = owed;
      }
    }
    calls.add(posts.subList(first, posts.size()), users);
  }

  private static List<String> whoIsOwed(Event.Published<Post> post, Map<String, Long> joined) {
    return joined.entrySet().stream()
        .filter(
            it ->
                it.getValue() < post.position().offset()
                    && !it.getKey().equals(post.message().author()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Each of a batch's thousands of posts may have thousands of users, so it takes several calls.
   */
  private static final class Calls {
    private static final int ENOUGH_USERS = 50_000;

    private final Missed.Notifier notifier;
    private final List<Missed> unsent = new ArrayList<>();
    private int users;

    Calls(Missed.Notifier notifier) {
      this.notifier = notifier;
    }

    void add(List<Event.Published<Post>> posts, List<String> offline) throws Exception {
      if (!offline.isEmpty()) {
        unsent.add(new Missed(posts.getFirst().topic(), List.copyOf(posts), offline));
        users += offline.size();
      }
      if (users >= ENOUGH_USERS) {
        flush();
      }
    }

    void flush() throws Exception {
      if (!unsent.isEmpty()) {
        notifier.onMissed(List.copyOf(unsent));
        unsent.clear();
        users = 0;
      }
    }
  }
}
