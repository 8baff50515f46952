package dev.troupe.tidewire.chat.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Gatherers.windowFixed;

import dev.troupe.tidewire.chat.ChatTiming;
import dev.troupe.tidewire.chat.Erasure;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.member.ChangeQueue;
import dev.troupe.tidewire.chat.member.Enrolment;
import dev.troupe.tidewire.chat.member.MemberLists;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.chat.room.Turn;
import dev.troupe.tidewire.chat.session.BareStretches.Stretch;
import dev.troupe.tidewire.chat.session.ChatParts;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Event;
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
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What an {@link Eraser}'s run does, on threads of its own. Thread-safe.
 *
 * <p>Invariant: a step first reads what it is to destroy, then confirms its {@link Mandate}, and
 * then names just that: posts by their numbers, a membership by its version, and all of a room by
 * its {@link Turn}. So however late it arrives, it takes nothing from after a later run has ended.
 *
 * <p>The erasure of a user or a room closes, drains, and only then deletes. Each of those passes is
 * made a fixed number of times, so it ends whatever is begun meanwhile, which it may spare.
 */
public final class ErasureSteps {
  /** Longer than a dead node stays a member, which leaves some lists of members incomplete. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);
  private static final Duration TO_REMOVE = Duration.ofSeconds(10);
  private static final int MEMBERS_A_PAGE = 1000;
  private static final int PAGE_BYTES = 256 << 10;

  /** Of all this node's erasures together, so that they leave the disks to posts. */
  private static final int STEPS_AT_ONCE = 16;

  /** The clerk commits a user's removals together. So many take the place of one step. */
  private static final int REMOVALS_A_STEP = 32;

  private static final int REMOVALS_AT_ONCE = 4 * REMOVALS_A_STEP;

  private interface Work {
    void run() throws Exception;
  }

  private interface Task<T> {
    void run(T item) throws Exception;
  }

  private final ChatParts chat;
  private final Semaphore places = new Semaphore(STEPS_AT_ONCE, true);

  /** The users who wait for the next search of all rooms, each with the rooms that it finds. */
  private Map<String, Set<String>> unsought = new ConcurrentHashMap<>();

  private CompletableFuture<Void> nextSearch = completedFuture(null);

  /** One serves all erasures of a node. */
  public ErasureSteps(ChatParts chat) {
    this.chat = chat;
  }

  /** If it fails, part of it may be done. */
  public CompletableFuture<Void> run(Erasure what, Mandate mandate) {
    return start(
        () -> {
          switch (what) {
            case Erasure.OfPosts(var room) -> erasePosts(mandate, room);
            case Erasure.OfAuthor(var room, var author) -> deleteAll(mandate, room, author);
            case Erasure.OfRoom(var room) -> eraseRoom(mandate, room);
            case Erasure.OfUser(var user) -> eraseUser(mandate, user);
          }
        });
  }

  private void eraseRoom(Mandate mandate, String room) throws Exception {
    inTurn(mandate, room, Room.Erase::new); // While its members still hear of it.
    var removed = new HashSet<String>();
    removeMembers(mandate, room, removed);
    Thread.sleep(ChatTiming.TO_DRAIN);
    removeMembers(mandate, room, removed);
    submit(mandate, room, ticket -> new Room.DropUnchecked(null, ticket));
    erasePosts(mandate, room);
    inTurn(mandate, room, (turn, ticket) -> new Room.Keep(TopicLimits.NONE, turn, ticket));
  }

  private void erasePosts(Mandate mandate, String room) throws Exception {
    inTurn(mandate, room, Room.Erase::new);
    chat.bareStretchesOf(room).dropAll().get();
  }

  private void eraseUser(Mandate mandate, String user) throws Exception {
    close(mandate, user);
    destroy(mandate, () -> completedFuture(user), this::voidFirstAdditions);
    Set<String> rooms = new HashSet<>(removeFromAll(mandate, user));
    close(mandate, user); // A session may have posted between its room's closing and its own.
    Thread.sleep(ChatTiming.TO_DRAIN);
    rooms.addAll(removeFromAll(mandate, user));
    destroy(mandate, () -> chat.readMarks().prepareToForget(user), Supplier::get);
    forEach(rooms, room -> deleteAll(mandate, room, user)); // Most of them, and soon.
    forEach(joinNextSearch(user).get(), room -> deleteAll(mandate, room, user));
  }

  /** One that a proxy holds has no tag, and needs one from now on. */
  private CompletableFuture<?> voidFirstAdditions(String user) {
    var touch = new Intent(new Effect.Out(Stays.ANY_ROOM, null, true), Version.NONE, false);
    return chat.memberships()
        .change(user, touch, ChangeQueue.ANSWER_WITHIN)
        .thenCompose(
            it ->
                it instanceof Verdict.Done
                    ? completedFuture(it)
                    : CompletableFuture.failedFuture(
                        new TimeoutException("The clerk has answered " + it)));
  }

  private void close(Mandate mandate, String user) throws Exception {
    destroy(mandate, () -> chat.closers().prepare(user), Supplier::get);
  }

  private Set<String> removeFromAll(Mandate mandate, String user) throws Exception {
    Set<String> rooms = read(() -> chat.memberships().read(user)).open().keySet();
    for (List<String> some : rooms.stream().gather(windowFixed(REMOVALS_AT_ONCE)).toList()) {
      removeMember(mandate, user, some);
    }
    return rooms;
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
          for (String room : read(() -> chat.rooms().ids(shard))) {
            scan(
                room,
                0,
                post -> {
                  if (roomsOfAuthor.get(post.message().author()) instanceof Set<String> rooms) {
                    rooms.add(room);
                  }
                });
          }
        });
  }

  private CompletableFuture<Integer> shards() {
    int shards = chat.rooms().shards();
    return shards > 0
        ? completedFuture(shards)
        : CompletableFuture.failedFuture(new TimeoutException("The logs are not in use yet"));
  }

  /** Returns the offset up to which it has got. */
  private long scan(String room, long start, Task<Event.Published<Post>> task) throws Exception {
    long after = start;
    for (boolean more = true; more; ) {
      long from = after;
      ScanPage<Post> page = read(() -> chat.rooms().get(room).scan(from, PAGE_BYTES));
      for (Event.Published<Post> post : page.messages()) {
        after = post.position().offset();
        task.run(post);
      }
      more = page.more();
    }
    return after;
  }

  /** An edit has its post's author, and may outlast that post. */
  private void deleteAll(Mandate mandate, String room, String author) throws Exception {
    var found = new ArrayList<Long>();
    var bare = new ArrayList<Stretch>();
    long end =
        scan(
            room,
            0,
            post -> {
              boolean isTheirs = author.equals(post.message().author());
              if (isTheirs) {
                found.add(post.position().offset());
              }
              if (isTheirs || post.isNotice()) {
                extend(bare, Stretch.of(post.position()));
              }
              if (found.size() == Reviser.MAX_WITHDRAWN) {
                delete(mandate, room, found);
              }
            });
    delete(mandate, room, found);
    if (!bare.isEmpty() && bare.getLast().isLong()) { // Its own last notices may follow.
      scan(
          room,
          end,
          post -> {
            if (post.isNotice()) {
              extend(bare, Stretch.of(post.position()));
            }
          });
    }
    for (Stretch stretch : bare) {
      if (stretch.isLong()) {
        chat.bareStretchesOf(room).note(stretch).get();
      }
    }
  }

  /** It keeps only the long ones, and the last. */
  private static void extend(List<Stretch> all, Stretch place) {
    if (!all.isEmpty() && all.getLast().touches(place)) {
      all.add(all.removeLast().with(place));
      return;
    }
    if (!all.isEmpty() && !all.getLast().isLong()) {
      all.removeLast();
    }
    all.add(place);
  }

  private void delete(Mandate mandate, String room, List<Long> numbers) throws Exception {
    List<Long> taken = List.copyOf(numbers);
    numbers.clear();
    if (!taken.isEmpty()) {
      submit(mandate, room, ticket -> new Room.Delete(taken, ticket));
    }
  }

  /** Each member is removed once, so one who joins again holds nothing up. */
  private void removeMembers(Mandate mandate, String room, Set<String> removed) throws Exception {
    String after = null;
    for (boolean more = true; more; ) {
      String from = after;
      MemberLists.Members page =
          read(
              () ->
                  chat.memberLists()
                      .page(room, from, MEMBERS_A_PAGE)
                      .thenCompose(it -> unlessStuck(it, removed)));
      forEach(
          page.first().stream().filter(removed::add).toList(),
          it -> removeMember(mandate, it, List.of(room)));
      if (page.isComplete()) {
        more = page.hasMore();
        after = more ? page.first().getLast() : null;
      }
    }
  }

  /** Each read and each commit has the user's whole record, so many removals share them. */
  private void removeMember(Mandate mandate, String user, List<String> rooms) throws Exception {
    Set<String> left = ConcurrentHashMap.newKeySet();
    left.addAll(rooms);
    destroy(
        mandate,
        Math.ceilDiv(rooms.size(), REMOVALS_A_STEP),
        () -> openAll(left).thenCompose(_ -> chat.memberships().read(user)),
        stays -> {
          var sender = new Enrolment.Sender.Conditional(stays.asBase());
          return CompletableFuture.allOf(
              List.copyOf(left).stream()
                  .map(
                      room ->
                          chat.enrolments()
                              .change(user, room, Enrolment.Kind.LEAVE, sender, TO_REMOVE)
                              .thenRun(() -> left.remove(room)))
                  .toArray(CompletableFuture[]::new));
        });
  }

  /** Each removal needs its room's end, and they share a commit only if they come together. */
  private CompletableFuture<?> openAll(Set<String> rooms) {
    return rooms.size() == 1
        ? completedFuture(rooms)
        : CompletableFuture.allOf(
                rooms.stream().map(chat.enrolments()::findEnd).toArray(CompletableFuture[]::new))
            .exceptionally(_ -> null);
  }

  /** An incomplete list may lack members, and may still have those that were just removed. */
  private static CompletableFuture<MemberLists.Members> unlessStuck(
      MemberLists.Members page, Set<String> removed) {
    return page.isComplete() || !removed.containsAll(page.first())
        ? completedFuture(page)
        : CompletableFuture.failedFuture(new TimeoutException("The list may be incomplete"));
  }

  private void inTurn(Mandate mandate, String room, BiFunction<Long, Ticket, Room.Command> command)
      throws Exception {
    var topic = chat.rooms().get(room);
    Function<Long, CompletableFuture<Receipt>> send =
        turn -> topic.submit(null, ticket -> command.apply(turn, ticket));
    destroy(
        mandate,
        () -> send.apply(Turn.NONE).thenApply(it -> Turn.in(it).orElseThrow()),
        turn -> send.apply(turn).thenCompose(ErasureSteps::unlessOpen));
  }

  private void submit(Mandate mandate, String room, Function<Ticket, Room.Command> command)
      throws Exception {
    destroy(
        mandate,
        () -> completedFuture(chat.rooms().get(room)),
        topic -> topic.submit(null, command).thenCompose(ErasureSteps::unlessOpen));
  }

  private static CompletableFuture<Receipt> unlessOpen(Receipt receipt) {
    return receipt instanceof Receipt.Accepted || receipt.equals(Reviser.GONE)
        ? completedFuture(receipt)
        : CompletableFuture.failedFuture(new TimeoutException("The room has answered " + receipt));
  }

  private <T> T read(Supplier<CompletableFuture<T>> step) throws Exception {
    return retried(1, () -> step.get().get());
  }

  private <T> void destroy(
      Mandate mandate, Supplier<CompletableFuture<T>> find, Function<T, CompletableFuture<?>> step)
      throws Exception {
    destroy(mandate, 1, find, step);
  }

  /** Every step that changes something goes through this. */
  private <T> void destroy(
      Mandate mandate,
      int weight,
      Supplier<CompletableFuture<T>> find,
      Function<T, CompletableFuture<?>> step)
      throws Exception {
    retried(
        weight,
        () -> {
          T found = find.get().get();
          mandate.confirm();
          return step.apply(found).get();
        });
  }

  private <T> T retried(int weight, Callable<T> step) throws Exception {
    for (long left = PATIENCE.toNanos(); ; ) {
      places.acquire(weight);
      long began = chat.nanoTime();
      Throwable cause;
      try {
        return step.call();
      } catch (ExecutionException failure) {
        cause = failure.getCause();
      } finally {
        places.release(weight);
      }
      Thread.sleep(BETWEEN_TRIES);
      left -= chat.nanoTime() - began;
      if (left <= 0) {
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

  private static CompletableFuture<Void> start(Work work) {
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
  }
}
