package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * W1011. Ada's laptop has read past the end that her leave has stored, and returns while a home of
 * her spans is away.
 */
class DoubtedSpansTest {
  private static final String ROOM = "attic";

  private final AtomicInteger readsWithoutAHome = new AtomicInteger(3);
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(
          withAHomeAway(),
          new RestartLimit(3, Duration.ofSeconds(1)),
          Chat.KEEP_POSTS,
          Hooks.none());
  private final Person host = new Person(chat, "host", ROOM);
  private final Person laptop = new Person(chat, "ada");

  DoubtedSpansTest() {
    laptop.send(new Request.Close());
    node.whenDown(laptop.session()).join();
    storeAStayWith("first");
    laptop.positions.put(ROOM, post("during the leave"));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void itGetsNoGapIfTheHomeComesBack() {
    laptop.signIn(chat);

    laptop.next(Notice.Left.class);
    assertThat(laptop.events).isEmpty();
  }

  @Test
  void norIfItStaysAway() {
    readsWithoutAHome.set(Integer.MAX_VALUE);

    itGetsNoGapIfTheHomeComesBack();
  }

  @Test
  void norBeforeALaterStay() {
    storeAStayWith("second");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("second");
  }

  @Test
  void norBeforeThePresentOne() {
    post("secret");
    chat.backend().addMember("ada", ROOM, PATIENCE).join();
    post("second");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsExactly("second");
  }

  private void storeAStayWith(String text) {
    chat.pastMemberships()
        .add("ada", Span.endingNow(ROOM, post("secret"), post(text), false))
        .join();
  }

  private Position post(String text) {
    return ((Notice.Accepted) host.say(ROOM, text)).position();
  }

  private Node withAHomeAway() {
    Detour.Change read =
        real ->
            ((CompletableFuture<?>) real.call())
                .thenApply(
                    it ->
                        new Agreed<>(
                            ((Agreed<?>) it).value(), readsWithoutAHome.getAndDecrement() <= 0));
    Detour.Change set = real -> Detour.of(SharedSet.class, real.call(), "readAgreed", read);
    State state = Detour.of(State.class, node.state(), "set", set);
    return Detour.of(Node.class, node, "state", _ -> state);
  }
}
