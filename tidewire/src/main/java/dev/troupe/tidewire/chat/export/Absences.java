package dev.troupe.tidewire.chat.export;

import dev.troupe.node.Node;
import dev.troupe.state.SharedSet;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.tidewire.chat.Missed;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.member.MemberLists;
import dev.troupe.tidewire.chat.presence.Witnesses;
import dev.troupe.tidewire.membership.Fanout;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Originals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the members who were offline for each post of an export, and so for none on a post's path.
 *
 * <p>Invariant: a member is left out only if a client of its has answered after the post was
 * stored, or if it is not owed the post. So one who has come back meanwhile is left out, and one in
 * doubt is told of.
 *
 * <p>A list may lack members while one of its homes is away. Those that it has are told of at once,
 * and the posts are not {@linkplain #whenSafe safe} before the rest have been. The same goes for
 * members who have a session, but whose clients stay {@link Unanswered silent}.
 */
public final class Absences implements Exporter<Post> {
  private static final Logger LOG = LoggerFactory.getLogger(Absences.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

  /** Beyond that, rooms with incomplete lists hold up their export. */
  private static final long MOST_BYTES_IN_DOUBT = Runtime.getRuntime().maxMemory() / 64;

  /** A look ends after so many failed calls, since the backend may be down for all rooms. */
  private static final int FAILURES_A_LOOK = 8;

  private record Look() {}

  private record Roll(List<String> users, boolean isComplete) {}

  /** A room's posts since its list was last complete, and who was on the list for all of them. */
  private static final class Doubt {
    final List<Event.Published<Post>> posts = new ArrayList<>();
    final Set<String> told;
    final CompletableFuture<Void> settled = new CompletableFuture<>();
    long bytes;
    int batches;

    Doubt(List<String> told) {
      this.told = new HashSet<>(told);
    }
  }

  private final MemberLists lists;
  private final Memberships memberships;
  private final Witnesses witnesses;
  private final Missed.Notifier notifier;

  /** It guards the doubts' contents too, and has the notifier called once at a time. */
  private final Lock lock = new ReentrantLock(true);

  private final Map<String, Doubt> doubts = new ConcurrentHashMap<>();
  private final Unanswered unanswered = new Unanswered();
  private final LateCalls lateCalls;
  private long bytesInDoubt;

  /** Those of the posts in doubt. */
  private Originals<Post> earlier = Originals.unchanged();

  public Absences(
      Node node,
      MemberLists lists,
      Memberships memberships,
      Witnesses witnesses,
      Missed.Notifier notifier) {
    this.lists = lists;
    this.memberships = memberships;
    this.witnesses = witnesses;
    this.notifier = notifier;
    lateCalls = new LateCalls(node::nanoTime);
    node.<Look>spawn(
            (self, look) -> {
              settleWhatIsComplete();
              tellOfTheSilent();
              self.sendAfter(BETWEEN_LOOKS, look);
            })
        .send(new Look());
  }

  @Override
  public void export(List<Event<Post>> events) throws Exception {
    export(events, Originals.unchanged());
  }

  @Override
  public void export(List<Event<Post>> events, Originals<Post> originals) throws Exception {
    var byRoom = new LinkedHashMap<String, List<Event.Published<Post>>>();
    for (Event<Post> event : events) {
      if (event instanceof Event.Published<Post> post && !post.isNotice()) {
        byRoom.computeIfAbsent(post.topic(), _ -> new ArrayList<>()).add(post);
      }
    }
    for (String room : byRoom.keySet()) {
      if (unanswered.isRefused(room)) { // So only that room waits, and the node's status names it.
        throw new IllegalStateException(
            "The push of earlier posts of room %s fails".formatted(room));
      }
    }
    Map<String, Roll> rolls = Fanout.readEach(byRoom.keySet(), this::rollOf).get();
    var members = new HashMap<String, List<String>>();
    rolls.forEach((room, roll) -> members.put(room, roll.users()));
    rolls.values().removeIf(Roll::isComplete);
    lock.lockInterruptibly();
    try {
      if (!rolls.isEmpty() && bytesInDoubt > MOST_BYTES_IN_DOUBT) {
        throw new StateUnavailableException(
            "The lists of the members of %s may be incomplete".formatted(rolls.keySet()));
      }
      if (unanswered.bytes() > MOST_BYTES_IN_DOUBT) {
        throw new StateUnavailableException("Too many posts wait for their members to answer");
      }
      earlier = originals.ofEarlierBatches();
      tell(byRoom, members, originals);
      rolls.forEach(
          (room, roll) -> doubt(room, byRoom.getOrDefault(room, List.of()), roll.users()));
    } finally {
      lock.unlock();
    }
  }

  @Override
  public CompletableFuture<?> whenSafe(String room) {
    // A doubt is settled only once its members have been called, which may add a batch.
    return (doubts.get(room) instanceof Doubt doubt
            ? doubt.settled
            : CompletableFuture.<Void>completedFuture(null))
        .thenCompose(
            _ -> CompletableFuture.allOf(unanswered.of(room).toArray(CompletableFuture<?>[]::new)));
  }

  private void doubt(String room, List<Event.Published<Post>> posts, List<String> told) {
    Doubt doubt = doubts.computeIfAbsent(room, _ -> new Doubt(told));
    long bytes =
        Unanswered.bytesOf(posts)
            + (doubt.batches == 0 ? (long) Unanswered.BYTES_A_MEMBER * told.size() : 0);
    doubt.told.retainAll(Set.copyOf(told));
    doubt.posts.addAll(posts);
    doubt.bytes += bytes;
    doubt.batches++;
    bytesInDoubt += bytes;
  }

  /** Only a list that was read after a room's last post in doubt can settle it. */
  private void settleWhatIsComplete() {
    try {
      Map<String, Integer> counts = new HashMap<>();
      lock.lock();
      try {
        doubts.forEach((room, doubt) -> counts.put(room, doubt.batches));
      } finally {
        lock.unlock();
      }
      Map<String, Roll> rolls = Fanout.readEach(counts.keySet(), this::rollOrDoubt).get();
      rolls.values().removeIf(roll -> !roll.isComplete());
      if (!rolls.isEmpty()
          && lateCalls.mayRetry()
          && !isSettled(rolls, counts)
          && rolls.size() > 1) {
        var rooms = new ArrayList<>(rolls.entrySet());
        Collections.shuffle(rooms); // Or the same few that fail might always come first.
        int failures = 0;
        for (int at = 0; at < rooms.size() && failures < FAILURES_A_LOOK; at++) {
          if (!isSettled(Map.ofEntries(rooms.get(at)), counts)) {
            failures = lateCalls.mayRetry() ? failures + 1 : FAILURES_A_LOOK;
          }
        }
      }
    } catch (Exception failure) {
      LOG.debug("The lists in doubt cannot be read yet", failure);
    }
  }

  private CompletableFuture<Roll> rollOrDoubt(String room) {
    return rollOf(room).exceptionally(_ -> new Roll(List.of(), false));
  }

  private boolean isSettled(Map<String, Roll> rolls, Map<String, Integer> counts) {
    lock.lock();
    try {
      var posts = new HashMap<String, List<Event.Published<Post>>>();
      var untold = new HashMap<String, List<String>>();
      rolls.forEach(
          (room, roll) -> {
            Doubt doubt = Objects.requireNonNull(doubts.get(room));
            if (doubt.batches == counts.getOrDefault(room, -1)) {
              posts.put(room, doubt.posts);
              untold.put(
                  room, roll.users().stream().filter(it -> !doubt.told.contains(it)).toList());
            }
          });
      lateCalls.make(
          () -> {
            tell(posts, untold, earlier);
            return true;
          });
      for (String room : posts.keySet()) {
        Doubt doubt = Objects.requireNonNull(doubts.remove(room));
        bytesInDoubt -= doubt.bytes;
        doubt.settled.complete(null);
      }
      return true;
    } catch (Exception failure) {
      LOG.debug("Some members who were offline cannot be told of yet", failure);
      return false;
    } finally {
      lock.unlock();
    }
  }

  private void tell(
      Map<String, List<Event.Published<Post>>> byRoom,
      Map<String, List<String>> members,
      Originals<Post> originals)
      throws Exception {
    var offline = new HashSet<String>();
    members.values().forEach(offline::addAll);
    Witnesses.Roll roll = witnesses.callRoll(offline).get();
    offline.removeAll(roll.connected());
    tellOf(offline, byRoom, members, originals);
    unanswered.add(byRoom, members, roll);
  }

  private void tellOfTheSilent() {
    var failed = new HashSet<String>();
    for (List<Unanswered.Part> call : unanswered.due()) {
      String room = call.getFirst().room;
      boolean hasItsTurn =
          !call.getFirst().hasFailed() || (!failed.contains(room) && lateCalls.mayRetry());
      if (hasItsTurn && failed.size() < FAILURES_A_LOOK && !isTold(call)) {
        failed.add(room);
      }
    }
  }

  private boolean isTold(List<Unanswered.Part> call) {
    var posts = new HashMap<String, List<Event.Published<Post>>>();
    var members = new HashMap<String, List<String>>();
    var silent = new HashSet<String>();
    for (Unanswered.Part part : call) {
      posts.put(part.room, part.posts);
      members.put(part.room, part.members);
      silent.addAll(part.members);
    }
    lock.lock();
    try {
      lateCalls.make(
          () -> {
            tellOf(silent, posts, members, earlier);
            return true;
          });
      unanswered.onTold(call);
      return true;
    } catch (Exception failure) {
      if (unanswered.onFailed(call)) {
        LOG.warn("The push of room {} fails, so its export waits", call.getFirst().room, failure);
      }
      return false;
    } finally {
      lock.unlock();
    }
  }

  private void tellOf(
      Set<String> offline,
      Map<String, List<Event.Published<Post>>> byRoom,
      Map<String, List<String>> members,
      Originals<Post> originals)
      throws Exception {
    Map<String, Map<String, Long>> joins =
        Fanout.readEach(offline, user -> joinsOf(user, byRoom.keySet())).get();
    var calls = new Calls(notifier, originals);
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

  private CompletableFuture<Roll> rollOf(String room) {
    SharedSet<String> list = lists.of(room);
    return lists
        .list(room)
        .thenCompose(
            found -> {
              if (found.total() > Missed.MAX_MEMBERS) {
                return CompletableFuture.completedFuture(new Roll(List.of(), true));
              }
              return found.hasMore()
                  ? list.excerpt(2 * Missed.MAX_MEMBERS)
                      .thenApply(all -> new Roll(all.first(), found.isComplete()))
                  : CompletableFuture.completedFuture(new Roll(found.first(), found.isComplete()));
            });
  }

  /** The offsets at which a user has joined those of these rooms that it is in. */
  private CompletableFuture<Map<String, Long>> joinsOf(String user, Set<String> rooms) {
    return memberships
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
    private final Originals<Post> originals;
    private final List<Missed> unsent = new ArrayList<>();
    private int users;

    Calls(Missed.Notifier notifier, Originals<Post> originals) {
      this.originals = originals;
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
      List<Missed> current = Missed.current(unsent, originals);
      if (!current.isEmpty()) {
        notifier.onMissed(current, originals);
      }
      unsent.clear();
      users = 0;
    }
  }
}
