package dev.troupe.tidewire.load;

import dev.troupe.tidewire.audit.Confirmed;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a power cut, asks the chat for all that it had {@link Confirmed} to this node's clients.
 */
final class ReadBack {
  private static final Logger LOG = LoggerFactory.getLogger(ReadBack.class);
  private static final int MOST_LOGGED = 20;

  /** A node that is reading many more pages than this refuses the next. */
  static final int PAGES_AT_ONCE = 128;

  private final Stage stage;
  private final Score posts = new Score("posts");
  private final Score memberships = new Score("memberships");
  private final Score listed = new Score("listed");

  ReadBack(Stage stage) {
    this.stage = stage;
  }

  /** Returns whether all is there. What cannot be read for minutes is an error. */
  boolean check(Confirmed confirmed) throws InterruptedException {
    checkPosts(confirmed);
    LOG.info("Posts are read back: {}", posts);
    checkMemberships(confirmed);
    return posts.hasPassed() && memberships.hasPassed() && listed.hasPassed();
  }

  /** One line of JSON. */
  String report() {
    return "{%s, %s, %s}".formatted(posts, memberships, listed);
  }

  private void checkPosts(Confirmed confirmed) throws InterruptedException {
    Window window = new Window("Reading back posts", PAGES_AT_ONCE);
    for (int room = 0; room < stage.world().roomsEver(); room++) {
      List<Entry.Post> accepted = confirmed.posts(room);
      if (!accepted.isEmpty()) {
        window.run(new Pages(Ids.room(room), accepted)::checkRest);
      }
    }
    window.finish();
  }

  private void checkMemberships(Confirmed confirmed) throws InterruptedException {
    Window window = new Window("Reading back memberships");
    Chat chat = stage.chat();
    Map<Integer, Map<String, Boolean>> byUser = new HashMap<>();
    for (int number = 0; number < stage.world().roomsEver(); number++) {
      String room = Ids.room(number);
      Map<Integer, Boolean> members = confirmed.memberships(number);
      members.forEach(
          (user, isMember) ->
              byUser.computeIfAbsent(user, _ -> new HashMap<>(2)).put(room, isMember));
      if (!members.isEmpty()) {
        window.run(
            () -> chat.backend().listMembers(room).thenAccept(it -> check(room, it, members)));
      }
    }
    for (var rooms : byUser.entrySet()) {
      String user = Ids.user(rooms.getKey());
      window.run(
          () -> chat.roomsOf(user).thenAccept(it -> check(user, it.keySet(), rooms.getValue())));
    }
    window.finish();
  }

  private void check(String user, Set<String> stored, Map<String, Boolean> rooms) {
    rooms.forEach(
        (room, isMember) ->
            memberships.add(stored.contains(room) == isMember, List.of(user, room, isMember)));
  }

  /** A list that is cut short says nothing of those whom it leaves out. */
  private void check(String room, Notice.Members list, Map<Integer, Boolean> members) {
    members.forEach(
        (user, isMember) -> {
          boolean isListed = list.users().contains(Ids.user(user));
          if (isListed || list.total() == list.users().size()) {
            listed.add(isListed == isMember, List.of(Ids.user(user), room, isMember));
          }
        });
  }

  /** Goes back through one room's history. After a failure it goes on from where it was. */
  private final class Pages {
    private final String room;
    private final List<Entry.Post> accepted;
    private volatile int left;

    Pages(String room, List<Entry.Post> accepted) {
      this.room = room;
      this.accepted = accepted;
      left = accepted.size();
    }

    CompletableFuture<Void> checkRest() {
      if (left == 0) {
        return CompletableFuture.completedFuture(null);
      }
      Entry.Post last = accepted.get(left - 1);
      int span =
          Math.clamp(last.offset() - accepted.getFirst().offset() + 1, 1, History.MAX_MESSAGES);
      return stage
          .chat()
          .history(room, new Position(last.epoch(), last.offset() + 1), span, null)
          .thenAccept(this::check)
          .thenComposeAsync(_ -> checkRest());
    }

    /** The page must have the last post that is left, and all others within its span. */
    private void check(History<Post> page) {
      Map<Position, Post> stored = new HashMap<>();
      page.messages().forEach(it -> stored.put(it.position(), it.message()));
      long first =
          stored.isEmpty() ? Long.MAX_VALUE : page.messages().getFirst().position().offset();
      int next = left;
      do {
        Entry.Post post = accepted.get(--next);
        posts.add(isSame(post, stored.get(new Position(post.epoch(), post.offset()))), post);
      } while (next > 0 && accepted.get(next - 1).offset() >= first);
      left = next;
    }

    private boolean isSame(Entry.Post post, @Nullable Post stored) {
      return stored != null
          && stored.author().equals(Ids.user(post.user()))
          && stage
              .witness()
              .isStampOf(stored.tag(), post.due(), post.room(), stored.author(), stored.text());
    }
  }

  private record Score(String name, AtomicLong checked, AtomicLong wrong) {
    Score(String name) {
      this(name, new AtomicLong(), new AtomicLong());
    }

    void add(boolean isRight, Object expected) {
      checked.incrementAndGet();
      if (!isRight && wrong.incrementAndGet() <= MOST_LOGGED) {
        LOG.error("Among the {}, this is not as it was confirmed: {}", name, expected);
      }
    }

    /** An empty ledger must not pass. */
    boolean hasPassed() {
      return checked.get() > 0 && wrong.get() == 0;
    }

    @Override
    public String toString() {
      return "\"%s\": {\"checked\": %s, \"wrong\": %s}".formatted(name, checked, wrong);
    }
  }
}
