package dev.troupe.tidewire.chat;

import dev.troupe.topics.Event;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.ScanPage;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.TopicLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Removes posts and members for good. Thread-safe.
 *
 * <p>An erasure may take long, and runs on this node alone. Its result completes once no reader
 * gets any of the posts that were accepted before the call, and the disks then wipe them. If it
 * fails, or the node stops, part of it may be done, so call it again. It fails with {@link
 * RefusedException} if posts are only in memory.
 */
public final class Erasures {
  /** Longer than a dead node stays a member, which leaves some lists of members incomplete. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);
  private static final Duration TO_REMOVE = Duration.ofSeconds(10);
  private static final int PAGE_BYTES = 256 << 10;

  /** Of all this node's erasures together, so that they leave the disks to posts. */
  private static final int ROOMS_OR_MEMBERS_AT_ONCE = 16;

  private interface Work {
    void run() throws Exception;
  }

  private interface Task<T> {
    void run(T item) throws Exception;
  }

  private final Chat chat;
  private final Moderator moderator;
  private final Semaphore places = new Semaphore(ROOMS_OR_MEMBERS_AT_ONCE, true);

  /** The users who wait for the next search of all rooms, which they share. */
  private Set<String> unsought = new HashSet<>();

  private CompletableFuture<Void> nextSearch = CompletableFuture.completedFuture(null);

  Erasures(Chat chat, Moderator moderator) {
    this.chat = chat;
    this.moderator = moderator;
  }

  /** Erases all of a room's posts. Its members stay, and are told. */
  public CompletableFuture<Void> erasePosts(String room) {
    return start(() -> submit(room, Room.Erase::new));
  }

  /** Deletes one author's posts in a room, which it reads for that. */
  public CompletableFuture<Void> erasePosts(String room, String author) {
    return start(() -> deleteAll(room, Set.of(author)));
  }

  /** Erases a room's posts, removes its members, and drops its own limits. */
  public CompletableFuture<Void> eraseRoom(String room) {
    return start(
        () -> {
          submit(room, Room.Erase::new); // While its members still hear of it.
          if (removeMembers(room)) {
            dropUnchecked(room, null);
            submit(room, Room.Erase::new);
          }
          submit(room, ticket -> new Room.Keep(TopicLimits.NONE, ticket));
        });
  }

  /**
   * Removes a user from its rooms, closes its connections, drops its read marks, and deletes its
   * posts. The server API can post for anybody anywhere, so this reads every room of the cluster.
   */
  public CompletableFuture<Void> eraseUser(String user) {
    return start(
        () -> {
          Set<String> rooms = retried(() -> chat.roomsOf(user)).keySet();
          forEach(rooms, room -> retried(() -> chat.backend().removeMember(user, room, TO_REMOVE)));
          var _ = chat.backend().disconnect(user);
          retried(() -> chat.readMarks().forget(user));
          forEach(rooms, room -> dropUnchecked(room, user));
          forEach(rooms, room -> deleteAll(room, Set.of(user))); // Most of them, and soon.
          joinNextSearch(user).get();
        });
  }

  /** A post that is being checked would appear even though its author has been removed. */
  private void dropUnchecked(String room, @Nullable String author) throws Exception {
    if (moderator.isOn()) {
      submit(room, ticket -> new Room.DropUnchecked(author, ticket));
    }
  }

  private synchronized CompletableFuture<Void> joinNextSearch(String user) {
    if (unsought.isEmpty()) {
      nextSearch =
          nextSearch.exceptionally(_ -> null).thenCompose(_ -> start(() -> search(takeUnsought())));
    }
    unsought.add(user);
    return nextSearch;
  }

  private synchronized Set<String> takeUnsought() {
    Set<String> taken = unsought;
    unsought = new HashSet<>();
    return taken;
  }

  private void search(Set<String> authors) throws Exception {
    var shards = new ArrayList<Integer>();
    for (int shard = retried(this::shards) - 1; shard >= 0; shard--) {
      shards.add(shard);
    }
    forEach(
        shards,
        shard -> {
          for (String room : retried(() -> chat.rooms().ids(shard))) {
            deleteAll(room, authors);
          }
        });
  }

  private CompletableFuture<Integer> shards() {
    int shards = chat.rooms().shards();
    return shards > 0
        ? CompletableFuture.completedFuture(shards)
        : CompletableFuture.failedFuture(new TimeoutException("The logs are not in use yet"));
  }

  /** An edit has its post's author, and may outlast that post. */
  private void deleteAll(String room, Set<String> authors) throws Exception {
    var found = new ArrayList<Long>();
    long after = 0;
    for (boolean more = true; more; ) {
      long from = after;
      ScanPage<Post> page = retried(() -> chat.rooms().get(room).scan(from, PAGE_BYTES));
      for (Event.Published<Post> post : page.messages()) {
        after = post.position().offset();
        if (authors.contains(post.message().author())) {
          found.add(after);
        }
        if (found.size() == Reviser.MAX_WITHDRAWN) {
          delete(room, found);
        }
      }
      more = page.more();
    }
    delete(room, found);
  }

  private void delete(String room, List<Long> numbers) throws Exception {
    List<Long> taken = List.copyOf(numbers);
    numbers.clear();
    if (!taken.isEmpty()) {
      submit(room, ticket -> new Room.Delete(taken, ticket));
    }
  }

  /** Until a complete list is empty. Returns whether there were any. */
  private boolean removeMembers(String room) throws Exception {
    for (List<String> members = List.of(); ; ) {
      List<String> before = members;
      members = retried(() -> chat.memberLists().list(room).thenCompose(it -> news(it, before)));
      if (members.isEmpty()) {
        return !before.isEmpty();
      }
      forEach(members, user -> retried(() -> chat.backend().removeMember(user, room, TO_REMOVE)));
    }
  }

  /** An incomplete list may lack members, and may still have those that were just removed. */
  private static CompletableFuture<List<String>> news(
      MemberLists.Members page, List<String> removed) {
    return page.isComplete() || !Set.copyOf(removed).containsAll(page.first())
        ? CompletableFuture.completedFuture(page.first())
        : CompletableFuture.failedFuture(new TimeoutException("The list may be incomplete"));
  }

  /** With a key, so that a try which comes late erases nothing that was posted after the answer. */
  private void submit(String room, Function<Ticket, Room.Command> command) throws Exception {
    var topic = chat.rooms().get(room);
    var key = new Key("", UUID.randomUUID().toString());
    Position after = retried(topic::head);
    retried(() -> topic.submit(key, after, command).thenCompose(Erasures::unlessOpen));
  }

  private static CompletableFuture<Receipt> unlessOpen(Receipt receipt) {
    return receipt instanceof Receipt.Accepted || receipt.equals(Reviser.GONE)
        ? CompletableFuture.completedFuture(receipt)
        : CompletableFuture.failedFuture(new TimeoutException("The room has answered " + receipt));
  }

  private <T> T retried(Supplier<CompletableFuture<T>> step) throws Exception {
    long deadline = chat.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return step.get().get();
      } catch (ExecutionException failure) {
        if (chat.nanoTime() - deadline >= 0 || !chat.takesClients()) {
          var late = new TimeoutException("A step of an erasure has failed for too long");
          late.initCause(failure.getCause());
          throw late;
        }
        Thread.sleep(BETWEEN_TRIES);
      }
    }
  }

  /** It begins no more once one has failed. */
  private <T> void forEach(Collection<T> items, Task<T> task) throws Exception {
    var failure = new CompletableFuture<Void>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (T item : items) {
        if (!failure.isDone()) {
          places.acquire();
          threads.execute(
              () -> {
                try {
                  task.run(item);
                } catch (Exception thrown) {
                  failure.completeExceptionally(thrown);
                } finally {
                  places.release();
                }
              });
        }
      }
    }
    failure.getNow(null);
  }

  private CompletableFuture<Void> start(Work work) {
    return chat.backend()
        .ifDurable(
            () -> {
              var result = new CompletableFuture<Void>();
              Thread.startVirtualThread(
                  () -> {
                    try {
                      work.run();
                      result.complete(null);
                    } catch (ExecutionException failure) {
                      result.completeExceptionally(failure.getCause());
                    } catch (Exception failure) {
                      result.completeExceptionally(failure);
                    }
                  });
              return result;
            });
  }
}
