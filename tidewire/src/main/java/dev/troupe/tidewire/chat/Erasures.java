package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.member.MemberLists;
import dev.troupe.tidewire.chat.room.Moderator;
import dev.troupe.tidewire.chat.room.Room;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
 * RefusedException} if posts are only in memory. It stands still while none of its {@link Askers}
 * waits, and fails after ten minutes of that.
 */
public final class Erasures {
  /** Longer than a dead node stays a member, which leaves some lists of members incomplete. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);
  private static final Duration TO_REMOVE = Duration.ofSeconds(10);
  private static final int PAGE_BYTES = 256 << 10;

  /** Of all this node's erasures together, so that they leave the disks to posts. */
  private static final int STEPS_AT_ONCE = 16;

  private interface Work {
    void run() throws Exception;
  }

  private interface Task<T> {
    void run(T item) throws Exception;
  }

  private final Chat chat;
  private final Moderator moderator;
  private final Semaphore places = new Semaphore(STEPS_AT_ONCE, true);

  /** The users who wait for the next search of all rooms, each with the rooms that it finds. */
  private Map<String, Set<String>> unsought = new ConcurrentHashMap<>();

  private CompletableFuture<Void> nextSearch = CompletableFuture.completedFuture(null);

  Erasures(Chat chat, Moderator moderator) {
    this.chat = chat;
    this.moderator = moderator;
  }

  /** Erases all of a room's posts. Its members stay, and are told. */
  public CompletableFuture<Void> erasePosts(String room, Askers askers) {
    return start(() -> submit(askers, room, Room.Erase::new));
  }

  /** Deletes one author's posts in a room, which it reads for that. */
  public CompletableFuture<Void> erasePosts(String room, String author, Askers askers) {
    return start(() -> deleteAll(askers, room, author));
  }

  /** Erases a room's posts, removes its members, and drops its own limits. */
  public CompletableFuture<Void> eraseRoom(String room, Askers askers) {
    return start(
        () -> {
          submit(askers, room, Room.Erase::new); // While its members still hear of it.
          if (removeMembers(askers, room)) {
            dropUnchecked(askers, room, null);
            submit(askers, room, Room.Erase::new);
          }
          submit(askers, room, ticket -> new Room.Keep(TopicLimits.NONE, ticket));
        });
  }

  /**
   * Removes a user from its rooms, closes its connections, drops its read marks, and deletes its
   * posts. The server API can post for anybody anywhere, so this reads every room of the cluster.
   */
  public CompletableFuture<Void> eraseUser(String user, Askers askers) {
    return start(
        () -> {
          Set<String> rooms = read(() -> chat.roomsOf(user)).keySet();
          forEach(rooms, room -> removeMember(askers, user, room));
          destroy(askers, () -> chat.backend().disconnect(user));
          destroy(askers, () -> chat.parts().readMarks().forget(user));
          forEach(rooms, room -> dropUnchecked(askers, room, user));
          forEach(rooms, room -> deleteAll(askers, room, user)); // Most of them, and soon.
          forEach(joinNextSearch(user).get(), room -> deleteAll(askers, room, user));
        });
  }

  /** A post that is being checked would appear even though its author has been removed. */
  private void dropUnchecked(Askers askers, String room, @Nullable String author) throws Exception {
    if (moderator.isOn()) {
      submit(askers, room, ticket -> new Room.DropUnchecked(author, ticket));
    }
  }

  /** Gives the rooms that have posts of the user. A search is shared, so it only reads. */
  private synchronized CompletableFuture<Set<String>> joinNextSearch(String user) {
    boolean isFirst = unsought.isEmpty();
    Set<String> rooms = unsought.computeIfAbsent(user, _ -> ConcurrentHashMap.newKeySet());
    if (isFirst) {
      nextSearch =
          nextSearch.exceptionally(_ -> null).thenCompose(_ -> start(() -> search(takeUnsought())));
    }
    return nextSearch.thenApply(_ -> rooms);
  }

  private synchronized Map<String, Set<String>> takeUnsought() {
    Map<String, Set<String>> taken = unsought;
    unsought = new ConcurrentHashMap<>();
    return taken;
  }

  private void search(Map<String, Set<String>> roomsOfAuthor) throws Exception {
    var shards = new ArrayList<Integer>();
    for (int shard = read(this::shards) - 1; shard >= 0; shard--) {
      shards.add(shard);
    }
    forEach(
        shards,
        shard -> {
          for (String room : read(() -> chat.parts().rooms().ids(shard))) {
            scan(
                room,
                post -> {
                  if (roomsOfAuthor.get(post.message().author()) instanceof Set<String> rooms) {
                    rooms.add(room);
                  }
                });
          }
        });
  }

  private CompletableFuture<Integer> shards() {
    int shards = chat.parts().rooms().shards();
    return shards > 0
        ? CompletableFuture.completedFuture(shards)
        : CompletableFuture.failedFuture(new TimeoutException("The logs are not in use yet"));
  }

  private void scan(String room, Task<Event.Published<Post>> task) throws Exception {
    long after = 0;
    for (boolean more = true; more; ) {
      long from = after;
      ScanPage<Post> page = read(() -> chat.parts().rooms().get(room).scan(from, PAGE_BYTES));
      for (Event.Published<Post> post : page.messages()) {
        after = post.position().offset();
        task.run(post);
      }
      more = page.more();
    }
  }

  /** An edit has its post's author, and may outlast that post. */
  private void deleteAll(Askers askers, String room, String author) throws Exception {
    var found = new ArrayList<Long>();
    scan(
        room,
        post -> {
          if (author.equals(post.message().author())) {
            found.add(post.position().offset());
          }
          if (found.size() == Reviser.MAX_WITHDRAWN) {
            delete(askers, room, found);
          }
        });
    delete(askers, room, found);
  }

  private void delete(Askers askers, String room, List<Long> numbers) throws Exception {
    List<Long> taken = List.copyOf(numbers);
    numbers.clear();
    if (!taken.isEmpty()) {
      submit(askers, room, ticket -> new Room.Delete(taken, ticket));
    }
  }

  /** Until a complete list is empty. Returns whether there were any. */
  private boolean removeMembers(Askers askers, String room) throws Exception {
    for (List<String> members = List.of(); ; ) {
      List<String> before = members;
      members =
          read(() -> chat.parts().memberLists().list(room).thenCompose(it -> news(it, before)));
      if (members.isEmpty()) {
        return !before.isEmpty();
      }
      forEach(members, user -> removeMember(askers, user, room));
    }
  }

  private void removeMember(Askers askers, String user, String room) throws Exception {
    destroy(askers, () -> chat.backend().removeMember(user, room, TO_REMOVE));
  }

  /** An incomplete list may lack members, and may still have those that were just removed. */
  private static CompletableFuture<List<String>> news(
      MemberLists.Members page, List<String> removed) {
    return page.isComplete() || !Set.copyOf(removed).containsAll(page.first())
        ? CompletableFuture.completedFuture(page.first())
        : CompletableFuture.failedFuture(new TimeoutException("The list may be incomplete"));
  }

  /** With a key, so that a try which comes late erases nothing that was posted after the answer. */
  private void submit(Askers askers, String room, Function<Ticket, Room.Command> command)
      throws Exception {
    var topic = chat.parts().rooms().get(room);
    var key = new Key("", UUID.randomUUID().toString());
    Receipt receipt;
    do {
      Position after = read(topic::head);
      receipt =
          destroy(
              askers, () -> topic.submit(key, after, command).thenCompose(Erasures::unlessOpen));
    } while (receipt.equals(Receipt.TOO_LATE)); // Another erasure has passed that head.
  }

  private static CompletableFuture<Receipt> unlessOpen(Receipt receipt) {
    return receipt instanceof Receipt.Accepted
            || receipt.equals(Reviser.GONE)
            || receipt.equals(Receipt.TOO_LATE)
        ? CompletableFuture.completedFuture(receipt)
        : CompletableFuture.failedFuture(new TimeoutException("The room has answered " + receipt));
  }

  private <T> T read(Supplier<CompletableFuture<T>> step) throws Exception {
    return retried(null, step);
  }

  /** Every step that changes something goes through this. */
  private <T> T destroy(Askers askers, Supplier<CompletableFuture<T>> step) throws Exception {
    return retried(askers, step);
  }

  /** While it waits for an asker it holds no place, and uses up no patience. */
  private <T> T retried(@Nullable Askers askers, Supplier<CompletableFuture<T>> step)
      throws Exception {
    for (long left = PATIENCE.toNanos(); ; ) {
      if (askers != null) {
        askers.awaitOne();
      }
      places.acquire();
      long began = chat.nanoTime();
      Throwable cause;
      try {
        CompletableFuture<T> begun = askers == null ? step.get() : askers.begin(step);
        if (begun == null) {
          continue;
        }
        return begun.get();
      } catch (ExecutionException failure) {
        cause = failure.getCause();
      } finally {
        places.release();
      }
      Thread.sleep(BETWEEN_TRIES);
      left -= chat.nanoTime() - began;
      if (left <= 0 || !chat.takesClients()) {
        var late = new TimeoutException("A step of an erasure has failed for too long");
        late.initCause(cause);
        throw late;
      }
    }
  }

  /** It begins no more once one has failed. */
  private <T> void forEach(Collection<T> items, Task<T> task) throws Exception {
    var failure = new CompletableFuture<Void>();
    var turns = new Semaphore(STEPS_AT_ONCE);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (T item : items) {
        if (!failure.isDone()) {
          turns.acquire();
          threads.execute(
              () -> {
                try {
                  task.run(item);
                } catch (Exception thrown) {
                  failure.completeExceptionally(thrown);
                } finally {
                  turns.release();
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
