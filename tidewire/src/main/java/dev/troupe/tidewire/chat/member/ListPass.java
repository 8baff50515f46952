package dev.troupe.tidewire.chat.member;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.NodeId;
import dev.troupe.state.Page;
import dev.troupe.state.SharedSet;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.tidewire.chat.Naming;
import dev.troupe.tidewire.membership.Fanout;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.stays.Stays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One pass that brings all {@link MemberLists} into line with the users' records. First each list
 * is searched for strangers, and then each shard's users are entered.
 */
final class ListPass {
  // These bound the work under way: 8 shards or rooms, with 32 memberships each.
  private static final int PARTS_AT_ONCE = 8;
  private static final int USERS_AT_ONCE = 8;
  private static final int ROOMS_AT_ONCE = 4;
  private static final int MEMBERS_AT_ONCE = 32;
  private static final int MEMBERS_A_PAGE = 1000;

  /** Each page costs every node a pass over all its keys. */
  private static final int LISTS_A_PAGE = 2000;

  private static final int ROOMS_OF_A_LARGE_RECORD = 100;
  private static final int MOST_KEPT = 64;

  private static final int TRIES_TO_AGREE = 30;
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final Node node;
  private final Memberships memberships;
  private final BooleanSupplier isBehind;
  private final BooleanSupplier seesAllKeys;
  private final Set<NodeId> without;

  /** The rooms of users who have many, which one page of lists would else read once for each. */
  private final Map<String, Set<String>> largeRecords = new ConcurrentHashMap<>();

  /** The last list that is done. */
  private volatile String after = "";

  private volatile boolean areListsDone;
  private volatile int shardsDone;

  /** With the disks that the lists are to do without, if any. */
  ListPass(
      Node node,
      Memberships memberships,
      BooleanSupplier isBehind,
      BooleanSupplier seesAllKeys,
      Set<NodeId> without) {
    this.node = node;
    this.memberships = memberships;
    this.isBehind = isBehind;
    this.seesAllKeys = seesAllKeys;
    this.without = without;
  }

  Set<NodeId> without() {
    return without;
  }

  boolean isDone() {
    return shardsDone >= RecordStore.SHARDS;
  }

  /** Does the next part. One that has failed is done again. */
  CompletableFuture<Void> step() {
    if (!areListsDone) {
      return node.state()
          .keys(Memberships.MEMBERS_OF, after, LISTS_A_PAGE)
          .thenCompose(this::searchLists);
    }
    int next = shardsDone + PARTS_AT_ONCE;
    List<Integer> shards = IntStream.range(shardsDone, next).boxed().toList();
    return Fanout.forEach(shards, PARTS_AT_ONCE, this::enterUsersIn)
        .thenRun(() -> shardsDone = next);
  }

  private CompletableFuture<Void> enterUsersIn(int shard) {
    return memberships
        .usersIn(shard)
        .thenCompose(users -> Fanout.forEach(users, USERS_AT_ONCE, this::enter));
  }

  private CompletableFuture<Void> enter(String user) {
    return recordOf(user)
        .thenCompose(
            stays ->
                Fanout.forEach(
                    List.copyOf(stays.open().keySet()),
                    ROOMS_AT_ONCE,
                    room -> relistUnless(memberships.membersOf(room).contains(user), room, user)));
  }

  private CompletableFuture<Void> searchLists(Page<String> page) {
    if (!seesAllKeys.getAsBoolean()) {
      throw new StateUnavailableException("The page may lack the lists of a node that is away");
    }
    largeRecords.clear();
    return Fanout.forEach(page.items(), PARTS_AT_ONCE, this::dropStrangers)
        .thenRun(
            () -> {
              after = page.items().isEmpty() ? after : page.items().getLast();
              areListsDone = !page.more();
            });
  }

  private CompletableFuture<Void> dropStrangers(String key) {
    String room = key.substring(Memberships.MEMBERS_OF.length());
    SharedSet<String> members = memberships.membersOf(room);
    return (without.isEmpty() ? completedFuture(true) : awaitAgreement(members, TRIES_TO_AGREE))
        .thenCompose(_ -> members.page(MEMBERS_A_PAGE))
        .thenCompose(first -> dropStrangers(room, first));
  }

  /** Or a write from before the crashes could reach the homes after its list has been checked. */
  private CompletableFuture<Boolean> awaitAgreement(SharedSet<String> members, int tries) {
    return members
        .agreedExcerpt(1, without)
        .thenCompose(
            read -> {
              if (!read.byAllHomes() && tries == 1) {
                throw new StateUnavailableException("The homes of a list may still lack a write");
              }
              return read.byAllHomes()
                  ? completedFuture(true)
                  : completedFuture(members)
                      .thenComposeAsync(it -> awaitAgreement(it, tries - 1), AFTER_A_PAUSE);
            });
  }

  private CompletableFuture<Void> dropStrangers(String room, Page<String> listed) {
    SharedSet<String> members = memberships.membersOf(room);
    List<String> users = listed.items().stream().filter(Naming::isName).toList();
    return Fanout.forEach(users, MEMBERS_AT_ONCE, user -> dropIfAStranger(room, user))
        .thenCompose(
            _ ->
                listed.more()
                    ? members
                        .page(listed.items().getLast(), MEMBERS_A_PAGE)
                        .thenCompose(next -> dropStrangers(room, next))
                    : completedFuture(null));
  }

  private CompletableFuture<Boolean> dropIfAStranger(String room, String user) {
    return relistUnless(roomsOf(user).thenApply(rooms -> rooms.contains(room)), room, user);
  }

  /** They may be out of date, since the clerk lists each later change itself. */
  private CompletableFuture<Set<String>> roomsOf(String user) {
    if (largeRecords.get(user) instanceof Set<String> rooms) {
      return completedFuture(rooms);
    }
    return recordOf(user)
        .thenApply(
            stays -> {
              Set<String> rooms = stays.open().keySet();
              if (rooms.size() >= ROOMS_OF_A_LARGE_RECORD && largeRecords.size() < MOST_KEPT) {
                largeRecords.put(user, rooms);
              }
              return rooms;
            });
  }

  /** While this node is behind, each of the few reads under way follows a pause. */
  private CompletableFuture<Stays> recordOf(String user) {
    return isBehind.getAsBoolean()
        ? completedFuture(user).thenComposeAsync(memberships::read, AFTER_A_PAUSE)
        : memberships.read(user);
  }

  /** The clerk decides, and so also where the read fails. */
  private CompletableFuture<Boolean> relistUnless(
      CompletableFuture<Boolean> isInLine, String room, String user) {
    return isInLine
        .exceptionally(_ -> false)
        .thenCompose(fits -> fits ? completedFuture(true) : memberships.relist(user, Set.of(room)));
  }
}
