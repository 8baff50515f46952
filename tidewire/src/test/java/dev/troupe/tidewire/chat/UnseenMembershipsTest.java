package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ada's stays in a room begin and end while her laptop is away. */
class UnseenMembershipsTest {
  private static final String ROOM = "attic";

  private final CompletableFuture<Boolean> spansAreRead = new CompletableFuture<>();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(
          withSlowSpans(),
          new RestartLimit(3, Duration.ofSeconds(1)),
          Chat.KEEP_POSTS,
          Hooks.none());
  private final Person host = new Person(chat, "host", ROOM);
  private final Person phone = new Person(chat, "ada");
  private final Person laptop = new Person(chat, "ada");

  UnseenMembershipsTest() {
    laptop.send(new Request.Close());
    node.whenDown(laptop.session()).join();
    laptop.left = Map.of();
  }

  @AfterEach
  void stop() {
    spansAreRead.complete(true);
    node.close();
  }

  /** W703. */
  @Test
  void aGapStandsForThePostsOfAnImportedStay() {
    returnAfterAnImportedStay();

    assertThat(laptop.events).singleElement().isInstanceOf(Event.Gap.class);
  }

  @Test
  @KnownBug("W813")
  void thePostsOfAnImportedStayAreReplayed() {
    returnAfterAnImportedStay();

    assertThat(laptop.events).singleElement().isInstanceOf(Event.Published.class);
  }

  /** W704. */
  @Test
  void aJoinDuringTheSearchHidesNoEarlierStay() {
    join();
    postAndLeave();

    laptop.signIn(chat);
    join();
    spansAreRead.complete(true);
    host.say(ROOM, "second");

    assertThat(laptop.hearUpTo("second")).containsExactly("first", "second");
  }

  @Test
  @KnownBug("W705")
  void norDoesASlowSearch() {
    join();
    postAndLeave();
    join();
    host.say(ROOM, "second");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("second")).containsAnyOf("first", "Gap");
  }

  @Test
  @KnownBug(value = "W769", failsWith = ConditionTimeoutException.class, race = true)
  void aStayThatEndsDuringTheSearchIsTold() {
    laptop.signIn(chat);
    join();
    postAndLeave();
    spansAreRead.complete(true);

    await().atMost(Duration.ofSeconds(5)).until(() -> !laptop.events.isEmpty());
  }

  private Node withSlowSpans() {
    Detour.Change late =
        read -> ((CompletableFuture<?>) read.call()).thenCombine(spansAreRead, (spans, _) -> spans);
    State state =
        Detour.of(
            State.class,
            node.state(),
            "set",
            set -> Detour.of(SharedSet.class, set.call(), "readAgreed", late));
    return Detour.of(Node.class, node, "state", _ -> state);
  }

  private void returnAfterAnImportedStay() {
    chat.enroll("ada", ROOM).join();
    postAndLeave();
    spansAreRead.complete(true);
    laptop.signIn(chat);
    laptop.next(Notice.Left.class);
  }

  private void join() {
    phone.send(new Request.Join(1, ROOM));
    phone.next(Notice.Done.class);
  }

  private void postAndLeave() {
    host.say(ROOM, "first");
    phone.hearUpTo("first");
    phone.send(new Request.Leave(2, ROOM));
    phone.next(Notice.Done.class);
  }
}
