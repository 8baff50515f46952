package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedMap;
import dev.troupe.state.State;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.tidewire.lease.Lapses;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W957. Ada's laptop stays connected, and no list of its session has her stay in a room. */
class StayBetweenListsTest {
  private static final String ROOM = "attic";

  private final AtomicBoolean isNextMute = new AtomicBoolean();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(
          withAMuteReplica(),
          new RestartLimit(3, Duration.ofSeconds(1)),
          Chat.KEEP_POSTS,
          Hooks.none());
  private final Person laptop;

  StayBetweenListsTest() {
    chat.whenMembersAreListed().join();
    isNextMute.set(true);
    laptop = new Person(chat, "ada", Map.of());
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void itIsToldWhenOnlyItsEndIsHeard() {
    join();
    post("first");
    leave();
    post("secret");

    laptop.next(Notice.Left.class);
    assertThat(heard()).containsExactly("first");
  }

  @Test
  void itComesOnceAndBeforeALaterStay() {
    for (String text : List.of("first", "second")) {
      join();
      post(text);
      leave();
      post("secret");
    }
    laptop.insist(List.of(ROOM), Request.Join::new);
    post("third");

    await().atMost(PATIENCE).until(() -> heard().contains("third"));
    assertThat(heard()).containsExactly("first", "second", "third");
  }

  @Test
  void itIsToldAfterACut() {
    assertThatAnUnheardStayIsToldAfter(
        () -> chat.forwarders().start("ada").send(new KnownRooms.CutOff()));
  }

  @Test
  void andAfterACrashOfTheForwarder() {
    assertThatAnUnheardStayIsToldAfter(() -> node.kill(chat.forwarders().start("ada")));
  }

  @Test
  void andWhenTheNodeHasMissedTheEndsOfMemberships() {
    assertThatAnUnheardStayIsToldAfter(() -> Lapses.beginAnew(chat.leases(), "ada"));
  }

  /** W1010. */
  @Test
  void oneWithoutAnEndThatBeganWhereTheClientHadLeftGetsAGap() {
    join();
    Position last = post("first");
    leave();
    laptop.next(Notice.Left.class);

    chat.pastMemberships().add("ada", Span.endingNow(ROOM, last, null, false)).join();
    Lapses.beginAnew(chat.leases(), "ada");

    laptop.next(Notice.Left.class);
    assertThat(heard()).startsWith("first", "gap");
  }

  /** A stay that had ended before the laptop was new is not told. */
  private void assertThatAnUnheardStayIsToldAfter(Runnable interruption) {
    var old =
        new Span(
            ROOM, post("secret"), post("old"), System.currentTimeMillis() - 600_000, false, false);
    chat.pastMemberships().add("ada", old).join();
    Span stay = Span.endingNow(ROOM, post("secret"), post("first"), false);
    chat.pastMemberships().add("ada", stay).join();

    interruption.run();

    laptop.next(Notice.Left.class);
    assertThat(heard()).containsExactly("first");
  }

  private List<String> heard() {
    return laptop.events.stream()
        .filter(it -> it instanceof Event.Published || it instanceof Event.Gap)
        .map(it -> it instanceof Event.Published<Post> post ? post.message().text() : "gap")
        .toList();
  }

  private void join() {
    chat.backend().addMember("ada", ROOM, PATIENCE).join();
  }

  private Position post(String text) {
    chat.backend().publish(ROOM, new Post("host", text, 0), null).join();
    return chat.rooms().get(ROOM).head().join();
  }

  /** As by a session on another node. */
  private void leave() {
    Position end = chat.rooms().get(ROOM).head().join();
    CompletableFuture<Notice.Answer> answer =
        chat.users()
            .get("ada")
            .ask(
                reply -> new UserMessage.Save(laptop.session(), 1, ROOM, null, end, false, reply),
                PATIENCE);
    assertThat(answer.join()).isNotInstanceOf(Notice.Refused.class);
  }

  private Node withAMuteReplica() {
    Detour.Change subscribe =
        real ->
            isNextMute.getAndSet(false)
                ? new ForwarderTest.Mute(new CompletableFuture<>())
                : real.call();
    Detour.Change map = real -> Detour.of(SharedMap.class, real.call(), "subscribe", subscribe);
    State state = Detour.of(State.class, node.state(), "map", map);
    return Detour.of(Node.class, node, "state", _ -> state);
  }
}
