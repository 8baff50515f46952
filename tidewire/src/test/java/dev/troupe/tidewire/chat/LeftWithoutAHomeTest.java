package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedMap;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W697. Ada has left a room while her phone was away, and it returns while a home is down. */
class LeftWithoutAHomeTest {
  private static final String ROOM = "attic";

  private volatile boolean allHomesAnswer = true;
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(
          withAHomeThatMayBeDown(),
          new RestartLimit(3, Duration.ofSeconds(1)),
          Chat.KEEP_POSTS,
          Hooks.none());
  private final Person host = new Person(chat, "host", ROOM);
  private final Person phone = new Person(chat, "ada", ROOM);

  LeftWithoutAHomeTest() {
    host.say(ROOM, "seen");
    phone.hearUpTo("seen");
    phone.send(new Request.Close());
    node.whenDown(phone.session()).join();
    var desk = new Person(chat, "ada", ROOM);
    desk.send(new Request.Leave(1, ROOM));
    desk.next(Notice.Done.class);
    allHomesAnswer = false;
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void itIsToldIfTheSpanReachesToItsPosition() {
    returnAndAwaitLeft();
  }

  @Test
  void andIfTheSpanIsGone() {
    var spans = node.state().set("left/ada", PastMemberships.Span.class);
    spans.read().join().forEach(span -> spans.remove(span).join());

    returnAndAwaitLeft();
  }

  /** As if it had got a post that was made after the leave had read the room's head. */
  @Test
  void andIfItHasReadBeyondTheSpan() {
    phone.positions.put(ROOM, ((Notice.Accepted) host.say(ROOM, "meanwhile")).position());

    returnAndAwaitLeft();
  }

  private void returnAndAwaitLeft() {
    phone.signIn(chat);
    await("left").atMost(PATIENCE).until(() -> phone.notices.contains(new Notice.Left(ROOM)));
  }

  private Node withAHomeThatMayBeDown() {
    Detour.Change unvouched =
        read ->
            ((CompletableFuture<?>) read.call())
                .thenApply(agreed -> new Agreed<>(((Agreed<?>) agreed).value(), allHomesAnswer));
    State state =
        Detour.of(
            State.class,
            node.state(),
            "map",
            map -> Detour.of(SharedMap.class, map.call(), "readAgreed", unvouched));
    return Detour.of(Node.class, node, "state", _ -> state);
  }
}
