package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Subscription;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A forwarder does without its user, and still misses none of its changes. */
class ForwarderTest {
  /** Whether the next subscription is to a replica that never says anything. */
  private final AtomicBoolean isNextMute = new AtomicBoolean();

  private volatile boolean isAHomeBehind;
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(withMuteReplicas(), new RestartLimit(0, Duration.ofSeconds(9)));

  record Mute(CompletableFuture<Subscription> ended) implements Subscription {
    @Override
    public CompletableFuture<Subscription> catchUp() {
      return CompletableFuture.failedFuture(new IllegalStateException("mute"));
    }

    @Override
    public void close() {}
  }

  ForwarderTest() {
    chat.whenMembersAreListed().join();
    chat.preload("ada", "hall").join();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aSignInStartsNoUserAndTheForwarderEndsAfterTheLastSession() {
    var ada = new Person(chat, "ada");
    await().atMost(PATIENCE).until(() -> ada.positions.containsKey("hall"));
    assertThat(chat.user("ada").whereIs().join()).isEmpty();

    ada.send(new Request.Close());

    await().atMost(PATIENCE).until(() -> chat.forwarder("ada").isEmpty());
  }

  @Test
  void aUserHasNotesForAWhileAfterItsChangeAndThenStops() {
    long began = System.nanoTime();
    var _ = new Person(chat, "ada", "attic");

    await().atMost(PATIENCE).until(() -> chat.hasNoNotes("ada").join());

    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(User.LINGER);
    await().atMost(PATIENCE).until(() -> chat.user("ada").whereIs().join().isEmpty());
  }

  @Test
  void aSignInHasALeaveOfWhichTheForwarderHasNotHeard() {
    isNextMute.set(true);
    var _ = new Person(chat, "ada");
    chat.backend().removeMember("ada", "hall", PATIENCE).join();

    var first = new CompletableFuture<SessionMessage>();
    Pid<SessionMessage> session = node.spawn((_, message) -> first.complete(message));
    chat.forwarders()
        .start("ada")
        .send(new ForwarderMessage.Open(session, Set.of(), node.nanoTime()));

    assertThat(first).succeedsWithin(PATIENCE).isEqualTo(new FromUser.Rooms(Map.of()));
  }

  @Test
  void aLeaveThatItsReplicaLacksIsAnnounced() {
    isNextMute.set(true);
    var ada = new Person(chat, "ada");
    isAHomeBehind = true;

    chat.backend().removeMember("ada", "hall", PATIENCE).join();

    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Left("hall"));
  }

  @Test
  void aChangeThatTheUserCannotConfirmInterruptsUntilItCan() {
    var ada = new Person(chat, "ada");
    Pid<?> user = chat.user("ada").reach().join();
    node.kill(user);
    node.whenDown(user).join();

    chat.storedRoomsOf("ada").remove("hall").join();

    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Interrupted(Reason.TIMEOUT));
    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.SignedIn(List.of()));
    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Left("hall"));
  }

  private Node withMuteReplicas() {
    Detour.Change subscribe =
        real -> isNextMute.getAndSet(false) ? new Mute(new CompletableFuture<>()) : real.call();
    Detour.Change read =
        real ->
            ((CompletableFuture<?>) real.call())
                .thenApply(it -> new Agreed<>(((Agreed<?>) it).value(), !isAHomeBehind));
    Detour.Change at = real -> Detour.of(SharedSet.class, real.call(), "readAgreed", read);
    Detour.Change map =
        real ->
            Detour.of(
                SharedMap.class,
                Detour.of(SharedMap.class, real.call(), "at", at),
                "subscribe",
                subscribe);
    State state = Detour.of(State.class, node.state(), "map", map);
    return Detour.of(Node.class, node, "state", _ -> state);
  }
}
