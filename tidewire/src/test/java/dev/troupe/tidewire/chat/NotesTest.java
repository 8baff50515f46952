package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.lease.End;
import dev.troupe.topics.Position;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W5. Some nodes are away, among them a home of Ada's rooms, so her user keeps its notes. */
class NotesTest {
  private volatile int nodesAway = 3;
  private volatile boolean homesMissLeaves;
  private volatile boolean areRemoved;
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final SharedMap<String, SharedSet<Position>, Set<Position>> stored =
      node.state().map("rooms/ada", String.class, Joins.KIND);
  private final Chat chat = new Chat(withNodesAway(), new RestartLimit(9, Duration.ofSeconds(1)));

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aLeaveThatWasToldStandsAgainstHomesThatHaveMissedItForAsLongAsTheCutLasts() {
    Person ada = inTheHallSinceLongAgo();
    awaitTheEndOfUnknownLeases();
    homesMissLeaves = true;
    ada.send(new Request.Leave(1, "hall"));
    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Left("hall"));
    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Done(1));

    restartHerUser();

    await().during(Duration.ofSeconds(6)).until(() -> herRooms().isEmpty());
  }

  /** W60. Its disks are no members any more, and the horizon waits for them. */
  @Test
  void andAfterThoseNodesHaveBeenRemoved() {
    Person ada = inTheHallSinceLongAgo();
    awaitTheEndOfUnknownLeases();
    homesMissLeaves = true;
    ada.send(new Request.Leave(1, "hall"));
    ada.next(Notice.Done.class);

    areRemoved = true;
    restartHerUser();

    await().during(Duration.ofSeconds(6)).until(() -> herRooms().isEmpty());
  }

  @Test
  void soDoesAnotherWritersLeave() {
    Person ada = inTheHallSinceLongAgo();
    stored.remove("hall").join();
    ada.next(Notice.Left.class);

    assertThatHomesWhichLackTheLeaveDoNotBringHerBack();
  }

  @Test
  void andOneThatASessionLearnsOfFromTheNextRun() {
    inTheHallSinceLongAgo();
    stored.remove("hall").join();
    await().atMost(PATIENCE).until(() -> herRooms().isEmpty());
    nodesAway = 0;
    awaitSavesToEnd();
    nodesAway = 3;

    long saves = saves();

    chat.users()
        .get("ada")
        .send(new UserMessage.ListRooms(Set.of("hall"), node.spawn((_, _) -> {})));

    await().atMost(PATIENCE).until(() -> saves() > saves);
    assertThatHomesWhichLackTheLeaveDoNotBringHerBack();
  }

  @Test
  void aJoinWhoseNoteHasGoneDoesNotReturnAfterAnotherWritersLeave() {
    nodesAway = 0;
    var ada = new Person(chat, "ada", "hall");
    chat.backend().relist("ada", Set.of("hall")).join(); // Its homes have now been read.
    stored.remove("hall").join();
    ada.next(Notice.Left.class);

    nodesAway = 3;
    restartHerUser();

    assertThat(herRooms()).isEmpty();
  }

  @Test
  void aDeadHomeDoesNotKeepInAMemberWhoseJoinIsStillNoted() {
    nodesAway = 1;
    var ada = new Person(chat, "ada", "hall");

    stored.remove("hall").join();

    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Left("hall"));
  }

  @Test
  void aLaterRunDoesNotWriteAJoinThatWasDoneOverAnotherWritersLeave() {
    var _ = new Person(chat, "ada", "hall");
    stored.remove("hall").join();

    restartHerUser();
    nodesAway = 0;

    await().atMost(PATIENCE).until(() -> herRooms().isEmpty());
    assertThat(stored.read().join()).isEmpty();
  }

  @Test
  void aUserWithTooManyNotesIsRefusedUntilTheyGoButIsStillPutOut() {
    Person ada = inTheHallSinceLongAgo();
    fillHerNotes(ada);
    ada.send(new Request.Join(2, "attic"));
    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Refused(2, Notice.Refusal.OVERLOADED));

    stored.remove("hall").join();
    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Left("hall"));

    nodesAway = 0;
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              ada.send(new Request.Join(3, "attic"));
              return ada.next(Notice.Answer.class) instanceof Notice.Done;
            });
  }

  /** W696. */
  @Test
  void norDoTheyKeepTheDeploymentFromRemovingIt() {
    Person ada = inTheHallSinceLongAgo();
    fillHerNotes(ada);

    chat.backend().removeMember("ada", "hall", PATIENCE).join();

    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Left("hall"));
  }

  /** W697. */
  @Test
  void aClientThatWasAwayGetsItsLastPostsAndLeft() {
    var phone = new Person(chat, "ada", "attic");
    var laptop = new Person(chat, "ada", "attic");
    laptop.send(new Request.Close());
    node.whenDown(laptop.session()).join();
    phone.say("attic", "goodbye");
    awaitTheEndOfUnknownLeases();
    phone.insist(List.of("attic"), Request.Leave::new);

    laptop.signIn(chat);

    laptop.next(Notice.Left.class);
    assertThat(laptop.hearUpTo("goodbye")).containsExactly("goodbye");
  }

  @Test
  void aUserThatChangesNothingSavesNothing() {
    inTheHallSinceLongAgo();
    restartHerUser();

    assertThat(herRooms()).containsExactly("hall");
    assertThat(saves()).isZero();
  }

  /** W352. A stop that was called off has {@code onIdle} run once more, at any time. */
  @Test
  void notesAndTheirReminderOutlastAnIdleCallToAUserThatIsNotSettled() {
    var notes = new CompletableFuture<Set<String>>();
    var reminders = new CompletableFuture<Set<String>>();
    node.<UserMessage, Notebook.Notes>keepWithNotes(
            "unsettled",
            Notebook.Notes.class,
            Notebook.Notes.NONE,
            saved ->
                (self, message) -> {
                  if (message instanceof User.Local.Look) {
                    var book = new Notebook(saved);
                    book.put(self, "hall", new Notebook.Note(null, true, 1), () -> {});
                    book.flush(self);
                    new User(chat, saved).onIdle(self);
                    notes.complete(saved.get().byRoom().keySet());
                    reminders.complete(saved.reminders().keySet());
                  }
                },
            KeepAliveOptions.DEFAULT)
        .get("ada")
        .send(new User.Local.Look());

    assertThat(notes).succeedsWithin(PATIENCE).isEqualTo(Set.of("hall"));
    assertThat(reminders.join()).hasSize(1);
  }

  private void assertThatHomesWhichLackTheLeaveDoNotBringHerBack() {
    stored.at("hall").add(Joins.LONG_AGO).join();
    restartHerUser();

    await().during(Duration.ofSeconds(1)).until(() -> herRooms().isEmpty());
  }

  /** W701. The absent nodes might hold leases from an earlier run, for as long as a leave waits. */
  private void awaitTheEndOfUnknownLeases() {
    await()
        .atMost(PATIENCE)
        .until(() -> chat.leases().revoke("nobody", "nowhere", End.OF_NO_MEMBERSHIP).join());
  }

  private void fillHerNotes(Person ada) {
    awaitTheEndOfUnknownLeases();
    for (int from = 0; from < Memberships.MOST_NOTES; from += 100) {
      ada.insist(
          IntStream.range(from, from + 100).mapToObj(room -> "r" + room).toList(),
          Request.Leave::new);
    }
  }

  private Person inTheHallSinceLongAgo() {
    chat.preload("ada", "hall").join();
    return new Person(chat, "ada");
  }

  private List<String> herRooms() {
    var rooms = new CompletableFuture<List<String>>();
    Pid<SessionMessage> session =
        node.spawn(
            (self, message) -> {
              if (message instanceof FromUser.Rooms(var joinedAt, var _)) {
                rooms.complete(List.copyOf(joinedAt.keySet()));
                self.stop();
              }
            });
    chat.forwarders()
        .start("ada")
        .send(new ForwarderMessage.Open(session, Set.of(), node.nanoTime()));
    assertThat(rooms).succeedsWithin(PATIENCE);
    return rooms.join();
  }

  private void awaitSavesToEnd() {
    await().atMost(PATIENCE).until(() -> saves() == 2); // The note, and its withdrawal.
  }

  private long saves() {
    var meters = new SimpleMeterRegistry();
    node.metrics().bindTo(meters);
    return (long) meters.get("troupe.saved.saves").functionCounter().count();
  }

  private void restartHerUser() {
    Pid<?> user = chat.user("ada").reach().join();
    node.kill(user);
    node.whenDown(user).join();
  }

  private Node withNodesAway() {
    State state = Detour.of(State.class, node.state(), "map", map -> lagging(map.call()));
    Cluster cluster = Detour.of(Cluster.class, node.cluster(), "view", _ -> withAbsentees());
    return Detour.of(
        Node.class, Detour.of(Node.class, node, "state", _ -> state), "cluster", _ -> cluster);
  }

  private Optional<View> withAbsentees() {
    View view = node.cluster().view().orElseThrow();
    if (areRemoved) {
      return Optional.of(view.with(new Horizon(0, 0, view.number() + 1, false, List.of())));
    }
    var members = new HashMap<>(view.members());
    for (int i = 1; i <= nodesAway; i++) {
      members.put(
          "gone" + i, new Member(new NodeId("gone" + i, 1), new Address("127.0.0.1", i), "z"));
    }
    return Optional.of(new View(view.number(), members, view.leaving(), view.groups()));
  }

  private Object lagging(Object rooms) {
    Detour.Change unvouched =
        read ->
            ((CompletableFuture<?>) read.call())
                .thenApply(agreed -> new Agreed<>(((Agreed<?>) agreed).value(), nodesAway == 0));
    Object reads =
        Detour.of(
            SharedMap.class,
            rooms,
            "at",
            at -> Detour.of(SharedSet.class, at.call(), "readAgreed", unvouched));
    var acknowledged =
        CompletableFuture.<WriteOutcome>completedFuture(new WriteOutcome.Acknowledged());
    return Detour.of(
        SharedMap.class,
        reads,
        "remove",
        remove -> homesMissLeaves ? new StagedWrite(acknowledged) : remove.call());
  }
}
