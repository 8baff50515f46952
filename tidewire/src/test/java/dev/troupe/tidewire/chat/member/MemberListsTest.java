package dev.troupe.tidewire.chat.member;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.NodeId;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Agreed;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Detour;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Person;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Members are listed though they have no session. */
class MemberListsTest {
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void theFirstCompleteListHasAllThatEarlierReleasesHaveStored() {
    List<String> users = IntStream.range(0, 700).mapToObj(it -> "user " + it).toList();
    node.state().set("rooms/" + users.getFirst(), String.class).add("hall").join(); // Format 2.
    users.stream()
        .skip(1)
        .map(user -> node.state().map("rooms/" + user, String.class, Kind.set(Position.class)))
        .map(rooms -> rooms.at("hall").add(new Position(1, 1)).retrying(PATIENCE))
        .toList()
        .forEach(Write::join);

    var chat = new Chat(node, RestartLimit.DEFAULT);

    assertThat(membersOf(chat, "hall")).containsExactlyInAnyOrderElementsOf(users);
  }

  /** W351. */
  @Test
  void aCrowdJoinsWithoutAStartForEachUser() {
    var chat = new Chat(node, RestartLimit.DEFAULT);
    var servers = new HashSet<Object>();
    var names = new HashSet<String>();

    for (int number = 0; number < 200; number++) {
      var clerk = chat.user(new Person(chat, "user " + number, "hall").user());
      servers.add(clerk.reach().join());
      names.add(clerk.id());
    }

    assertThat(names).hasSizeLessThanOrEqualTo(64);
    assertThat(servers).as("processes that have served them").hasSameSizeAs(names);
  }

  /** W638. */
  @Test
  void afterARestoreTheFirstCompleteListFitsTheUsersRooms() {
    node.state()
        .set("members/hall", String.class)
        .addAll(IntStream.range(0, 100).mapToObj(it -> "gone " + it).toList())
        .join();

    var chat = new Chat(withRestoredRooms(List.of("hall")), RestartLimit.DEFAULT);

    assertThat(membersOf(chat, "hall")).containsExactly("ada");
  }

  /** W876. */
  @Test
  void thatPassTakesAUsersRoomsAFewAtATime() {
    List<String> rooms = IntStream.range(0, 60).mapToObj(it -> "room " + it).toList();
    var open = new AtomicInteger();
    var most = new AtomicInteger();
    Executor slowly = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);
    Detour.Change counted =
        read -> {
          most.accumulateAndGet(open.incrementAndGet(), Math::max);
          return ((CompletableFuture<?>) read.call())
              .whenCompleteAsync((_, _) -> open.decrementAndGet(), slowly);
        };
    State state =
        Detour.of(
            State.class,
            node.state(),
            "set",
            set -> Detour.of(SharedSet.class, set.call(), "contains", counted));

    var chat =
        new Chat(
            Detour.of(Node.class, withRestoredRooms(rooms), "state", _ -> state),
            RestartLimit.DEFAULT);

    assertThat(chat.whenMembersAreListed()).succeedsWithin(PATIENCE.multipliedBy(2));
    assertThat(most.get()).isBetween(1, 8);
    assertThat(rooms).allMatch(it -> chat.parts().memberLists().of(it).contains("ada").join());
  }

  /** S414. Shared state's part is in {@code FormerMembersTest}. */
  @Test
  void listsThatMissingDisksKeepInDoubtAreMadeAgain() {
    var missing = new AtomicReference<Set<NodeId>>(Set.of());
    var chat =
        new Chat(Detour.of(Node.class, node, "state", _ -> lacking(missing)), RestartLimit.DEFAULT);
    chat.enroll("ada", "hall").join();
    assertThat(membersOf(chat, "hall")).containsExactly("ada");
    SharedSet<String> list = node.state().set("members/hall", String.class);

    for (String lost : List.of("n4", "n5")) {
      list.remove("ada").join();
      list.add("stranger").join();
      missing.set(Set.of(new NodeId(lost, 1)));

      assertThat(membersOf(chat, "hall")).containsExactly("ada");
    }
  }

  @Test
  void aNewClusterMakesNoSuchPass() {
    var listings = new AtomicInteger();
    Detour.Change counted =
        list -> {
          listings.incrementAndGet();
          return list.call();
        };
    var chat =
        new Chat(
            Detour.of(
                Node.class,
                node,
                "recordStore",
                store -> Detour.of(RecordStore.class, store.call(), "ids", counted)),
            RestartLimit.DEFAULT);
    chat.enroll("ada", "hall").join();

    assertThat(membersOf(chat, "hall")).containsExactly("ada");
    assertThat(listings).hasValue(0);
  }

  @Test
  void theListsHaveADeploymentsChangesOnceTheyAreDone() {
    var chat = new Chat(node, RestartLimit.DEFAULT);
    chat.whenMembersAreListed().join();
    chat.preload("ada", "hall").join();
    chat.preload("bob", "hall").join();
    assertThat(membersOf(chat, "hall")).containsExactlyInAnyOrder("ada", "bob");

    chat.backend().removeMember("ada", "hall", PATIENCE).join();
    chat.backend().removeMember("bob", "hall", PATIENCE).join();
    chat.enroll("cy", "hall").join();

    assertThat(membersOf(chat, "hall")).containsExactly("cy");
  }

  /** A state whose agreed reads are sure only without those disks. */
  private State lacking(AtomicReference<Set<NodeId>> missing) {
    Detour.Change doubted =
        read -> {
          boolean isSure = ((Set<?>) read.arguments().getLast()).containsAll(missing.get());
          return ((CompletableFuture<?>) read.call())
              .thenApply(it -> new Agreed<>(((Agreed<?>) it).value(), isSure));
        };
    State state =
        Detour.of(
            State.class,
            node.state(),
            "set",
            set -> Detour.of(SharedSet.class, set.call(), "agreedExcerpt", doubted));
    state =
        Detour.of(
            State.class,
            state,
            "formerHolders",
            _ -> missing.get().stream().map(NodeId::name).collect(Collectors.toSet()));
    return Detour.of(
        State.class, state, "disksInTheWay", _ -> CompletableFuture.completedFuture(missing.get()));
  }

  /** Ada's record has them, and no list does. */
  private Node withRestoredRooms(List<String> rooms) {
    Stays stays =
        Stays.NONE.after(rooms.stream().map(room -> new Effect.In(room, Stay.LONG_AGO)).toList());
    node.state()
        .register("members-match-records-in", String.class)
        .set("before the restore")
        .join();
    node.recordStore("stays", Stays.class, Stays.NONE).promise("ada").join().commit(stays).join();
    return node;
  }

  private static List<String> membersOf(Chat chat, String room) {
    return await()
        .atMost(PATIENCE.multipliedBy(2))
        .until(() -> chat.backend().listMembers(room).join(), Notice.Members::complete)
        .users();
  }
}
