package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W10 and L9. A write whose outcome is unknown may take effect at any time, or never. */
class LateJoinTest {
  private static final WriteOutcome UNKNOWN = new WriteOutcome.Unknown("It is on its way");

  private final CompletableFuture<Detour.RealCall> firstJoin = new CompletableFuture<>();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final SharedMap<String, SharedSet<Position>, Set<Position>> rooms =
      node.state().map("rooms/ada", String.class, Joins.KIND);

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void anUnconfirmedJoinThatTakesEffectLateDoesNotPassTheLimit() {
    Person ada = withHerLastJoinUnconfirmed(delayingTheFirstJoin());

    assertThatAnotherJoinDoesNotPassTheLimit(ada);
  }

  @Test
  void norDoesOneThatAnEarlierRunOfTheUserHasMade() {
    Chat chat = delayingTheFirstJoin();
    Person ada = withHerLastJoinUnconfirmed(chat);

    restartHerUser(chat);

    assertThatAnotherJoinDoesNotPassTheLimit(ada);
  }

  @Test
  void norDoManyThatItHasMadeFarFromTheLimit() {
    var late = new ConcurrentLinkedQueue<Detour.RealCall>();
    var outcome = CompletableFuture.completedFuture(UNKNOWN);
    Chat chat =
        changingJoins(
            "add",
            real -> late.size() < 101 && late.add(real) ? new StagedWrite(outcome) : real.call());
    fill(Chat.MAX_ROOMS_OF_USER - 101);
    var ada = new Person(chat, "ada");
    IntStream.range(0, 101).forEach(room -> ask(ada, new Request.Join(1, "late " + room)));
    restartHerUser(chat);

    ask(ada, new Request.Join(2, "cellar"));
    late.forEach(real -> ((Write) real.call()).join());

    assertThat(rooms.readAgreed().join().value().size())
        .isLessThanOrEqualTo(Chat.MAX_ROOMS_OF_USER);
  }

  @Test
  void norDoesOneThatItHasMadeWhileItHadFewRooms() {
    Chat chat = delayingTheFirstJoin();
    var ada = new Person(chat, "ada");
    ask(ada, new Request.Join(1, "attic"));
    restartHerUser(chat);
    fillAllPlacesButOne();

    await().atMost(PATIENCE).until(() -> ada.positions.size() >= Chat.MAX_ROOMS_OF_USER - 1);
    assertThatAnotherJoinDoesNotPassTheLimit(ada);
  }

  @Test
  void anEarlierRunsJoinThatIsLostIsWrittenAgainAndKeepsItsPlace() {
    Chat chat = delayingTheFirstJoin();
    withHerLastJoinUnconfirmed(chat);
    restartHerUser(chat);
    // The old session might ask the dead run first, and then could only answer "unconfirmed".
    var ada = new Person(chat, "ada");

    assertThat(ask(ada, new Request.Join(2, "cellar")))
        .isEqualTo(new Notice.Refused(2, Notice.Refusal.TOO_MANY_ROOMS));
    await().atMost(PATIENCE).until(() -> rooms.read().join().containsKey("attic"));
  }

  @Test
  void leavingThatRoomFreesItsPlace() {
    Person ada = withHerLastJoinUnconfirmed(delayingTheFirstJoin());

    assertThat(ask(ada, new Request.Leave(2, "attic"))).isEqualTo(new Notice.Done(2));
    assertThat(ask(ada, new Request.Join(3, "cellar"))).isEqualTo(new Notice.Done(3));
  }

  /** The user's replica shows the join, and dies with the only copy. */
  @Test
  void aClientKeepsItsPositionIfAnUnconfirmedJoinIsLostAndMadeAgain() {
    var outcome = new CompletableFuture<WriteOutcome>();
    Chat chat =
        changingJoins(
            "add", real -> firstJoin.complete(real) ? new StagedWrite(outcome) : real.call());
    var ada = new Person(chat, "ada");
    ada.send(new Request.Join(1, "attic"));
    assertThat(firstJoin).succeedsWithin(PATIENCE);
    Position joinedAt = chat.rooms().get("attic").head().join();
    chat.users().get("ada").send(new Stored(Map.of("attic", joinedAt), Set.of()));
    await().atMost(PATIENCE).until(() -> ada.positions.containsKey("attic"));
    outcome.complete(UNKNOWN);
    assertThat(ada.next(Notice.Answer.class)).isInstanceOf(Notice.Unconfirmed.class);

    assertThatASecondJoinCostsHerNoPost(chat, ada);
  }

  /**
   * She was a member long ago, and the replica that her user reads has yet to hear of her leave.
   */
  @Test
  void orIfARepeatedJoinIsTidiedUpByAReplicaThatIsBehind() {
    Detour.Change behind =
        real ->
            ((CompletableFuture<?>) real.call())
                .thenApply(
                    joins -> {
                      var all = new HashSet<Object>((Set<?>) joins);
                      all.add(Joins.LONG_AGO);
                      return all;
                    });
    Chat chat = changingJoins("read", behind);

    assertThatASecondJoinCostsHerNoPost(chat, new Person(chat, "ada", "attic"));
  }

  /** W13. She joined in an epoch that began on a node whose clock was ahead. */
  @Test
  void orIfTheRoomsNumbersHaveFallenSinceSheJoined() {
    var chat = new Chat(node, RestartLimit.DEFAULT);
    long ahead = chat.rooms().get("attic").head().join().offset() + 300_000_000;
    rooms.at("attic").add(new Position(1, ahead)).join();
    var ada = new Person(chat, "ada");
    await().atMost(PATIENCE).until(() -> ada.events.poll() instanceof Event.Live);

    assertThatASecondJoinCostsHerNoPost(chat, ada);
  }

  private void assertThatASecondJoinCostsHerNoPost(Chat chat, Person ada) {
    ada.send(new Request.Close());
    node.whenDown(ada.session()).join();
    var host = new Person(chat, "host", "attic");
    host.say("attic", "meanwhile");
    var _ = new Person(chat, "ada", "attic");
    // Whatever that join leads to has happened once a later one has taken effect.
    var _ = new Person(chat, "ada", "cellar", "garden");

    ada.signIn(chat);
    host.say("attic", "last");

    assertThat(ada.hearUpTo("last")).containsExactly("meanwhile", "last");
  }

  private void assertThatAnotherJoinDoesNotPassTheLimit(Person ada) {
    ask(ada, new Request.Join(2, "cellar"));
    if (firstJoin.isDone()) {
      ((Write) firstJoin.join().call()).join();
    }

    assertThat(rooms.readAgreed().join().value().size())
        .isLessThanOrEqualTo(Chat.MAX_ROOMS_OF_USER);
  }

  private void restartHerUser(Chat chat) {
    Pid<?> user = chat.user("ada").reach().join();
    node.kill(user);
    node.whenDown(user).join();
  }

  private void fillAllPlacesButOne() {
    fill(Chat.MAX_ROOMS_OF_USER - 1);
  }

  private void fill(int places) {
    IntStream.rangeClosed(1, places)
        .mapToObj(room -> rooms.at("room " + room).add(Joins.LONG_AGO).retrying(PATIENCE))
        .toList()
        .forEach(Write::join);
  }

  private Person withHerLastJoinUnconfirmed(Chat chat) {
    fillAllPlacesButOne();
    var ada = new Person(chat, "ada");
    ask(ada, new Request.Join(1, "attic"));
    return ada;
  }

  private static Notice.Answer ask(Person person, Request request) {
    person.send(request);
    return person.next(Notice.Answer.class);
  }

  private Chat delayingTheFirstJoin() {
    var outcome = CompletableFuture.completedFuture(UNKNOWN);
    return changingJoins(
        "add", real -> firstJoin.complete(real) ? new StagedWrite(outcome) : real.call());
  }

  private Chat changingJoins(String method, Detour.Change change) {
    Detour.Change at = real -> Detour.of(SharedSet.class, real.call(), method, change);
    Detour.Change map = real -> Detour.of(SharedMap.class, real.call(), "at", at);
    State state = Detour.of(State.class, node.state(), "map", map);
    return new Chat(Detour.of(Node.class, node, "state", _ -> state), RestartLimit.DEFAULT);
  }
}
