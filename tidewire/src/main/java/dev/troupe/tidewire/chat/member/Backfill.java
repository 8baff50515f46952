package dev.troupe.tidewire.chat.member;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.Page;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.chat.Naming;
import dev.troupe.tidewire.conversion.Conversion;
import dev.troupe.tidewire.membership.Fanout;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.membership.Reachability;
import dev.troupe.tidewire.stays.Stays;
import java.time.Duration;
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
 * Brings all {@link MemberLists} into line with the users' records, once for each name that the
 * cluster has. Earlier formats may have left them wrong, and a restore brings a list and its users
 * back at different ages. A new cluster needs none of it. Each node runs this until it has been
 * done, and the first by name does it.
 */
public final class Backfill implements Behavior<Boolean> {
  /** It holds the name of the cluster in which this was last done. */
  private static final String DONE_IN = "members-match-records-in";

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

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

  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS);

  private final Node node;
  private final MemberLists lists;
  private final Conversion conversion;
  private final BooleanSupplier isBehind;
  private final BooleanSupplier takesClients;
  private final Memberships memberships;
  private final SharedRegister<String> doneIn;

  /** The rooms of users who have many, which one page of lists would else read once for each. */
  private final Map<String, Set<String>> largeRecords = new ConcurrentHashMap<>();

  /** First each shard's users are entered, and then each list is searched for strangers. */
  private int shardsDone;

  /** The last list that is done. */
  private String after = "";

  public Backfill(
      Node node,
      MemberLists lists,
      Conversion conversion,
      BooleanSupplier isBehind,
      BooleanSupplier takesClients) {
    this.node = node;
    this.lists = lists;
    this.conversion = conversion;
    this.isBehind = isBehind;
    this.takesClients = takesClients;
    memberships = lists.memberships;
    doneIn = node.state().register(DONE_IN, String.class);
  }

  @Override
  public void onStart(Context<Boolean> self) {
    self.pid().send(true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean look) {
    then(self, isDone(), isDone -> goOn(self, isDone));
  }

  private CompletableFuture<Boolean> isDone() {
    return doneIn
        .read()
        .thenCombine(
            conversion.isClusterNew(),
            (names, isNew) -> names.isEmpty() ? isNew : names.equals(Set.of(node.clusterName())));
  }

  private void goOn(Context<Boolean> self, boolean isDone) {
    if (isDone) {
      lists.backfilled().complete(null);
      self.stop();
    } else if (!Reachability.isFirst(node) || !seesAllKeys()) {
      lookLater(self);
    } else if (shardsDone < RecordStore.SHARDS) {
      enterMoreUsers(self);
    } else {
      then(
          self,
          node.state().keys(Memberships.MEMBERS_OF, after, LISTS_A_PAGE),
          page -> searchLists(self, page));
    }
  }

  private void enterMoreUsers(Context<Boolean> self) {
    List<Integer> shards = IntStream.range(shardsDone, shardsDone + PARTS_AT_ONCE).boxed().toList();
    then(
        self,
        Fanout.forEach(shards, PARTS_AT_ONCE, this::enterUsersIn),
        _ -> {
          shardsDone += PARTS_AT_ONCE;
          self.pid().send(true);
        });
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

  private void searchLists(Context<Boolean> self, Page<String> page) {
    if (!seesAllKeys()) {
      lookLater(self);
      return;
    }
    largeRecords.clear();
    then(
        self,
        Fanout.forEach(page.items(), PARTS_AT_ONCE, this::dropStrangers),
        _ -> {
          after = page.items().isEmpty() ? after : page.items().getLast();
          if (page.more()) {
            self.pid().send(true);
          } else {
            then(self, doneIn.set(node.clusterName()), _ -> self.pid().send(true));
          }
        });
  }

  private CompletableFuture<Void> dropStrangers(String key) {
    String room = key.substring(Memberships.MEMBERS_OF.length());
    return memberships
        .membersOf(room)
        .page(MEMBERS_A_PAGE)
        .thenCompose(first -> dropStrangers(room, first));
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

  private boolean seesAllKeys() {
    return takesClients.getAsBoolean() && Reachability.seesAllKeys(node);
  }

  private static <T> void then(
      Context<Boolean> self, CompletableFuture<T> step, Context.Callback<T> next) {
    self.onComplete(step, next, _ -> lookLater(self));
  }

  private static void lookLater(Context<Boolean> self) {
    self.sendAfter(BETWEEN_LOOKS, true);
  }
}
