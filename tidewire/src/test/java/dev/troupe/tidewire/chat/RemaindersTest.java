package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedMap;
import dev.troupe.state.State;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A client that was behind when its user left a room gets the posts up to that leave. */
class RemaindersTest {
  private static final String ROOM = "attic";

  private volatile CompletableFuture<Boolean> homesAgree = CompletableFuture.completedFuture(true);
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(
          withSlowAgreement(),
          new RestartLimit(3, Duration.ofSeconds(1)),
          Chat.KEEP_POSTS,
          Hooks.none());
  private final Person host = new Person(chat, "host", ROOM);
  private final Person phone = new Person(chat, "ada", ROOM);
  private final Person desk = new Person(chat, "ada", ROOM);

  RemaindersTest() {
    host.say(ROOM, "seen");
    phone.hearUpTo("seen");
    phone.send(new Request.Close());
    node.whenDown(phone.session()).join();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void theyComeBeforeLeftAlsoIfTheyTakeManyPages() {
    List<String> missed = IntStream.range(0, 150).mapToObj(i -> i + "x".repeat(3000)).toList();
    missed.forEach(text -> host.say(ROOM, text));
    change(new Request.Leave(1, ROOM));
    host.say(ROOM, "secret");

    phone.signIn(chat);
    phone.next(Notice.Left.class);

    assertThat(phone.events).hasSameSizeAs(missed);
    assertThat(phone.hearUpTo(missed.getLast())).isEqualTo(missed);
  }

  @Test
  void ofSeveralMembershipsItGetsAllButWhatWasSaidBetweenThem() {
    var joins = new ArrayList<Position>();
    for (String text : List.of("first", "second")) {
      host.say(ROOM, text);
      change(new Request.Leave(1, ROOM));
      joins.add(((Notice.Accepted) host.say(ROOM, "secret")).position());
      change(new Request.Join(2, ROOM));
    }
    host.say(ROOM, "third");

    phone.signIn(chat);

    assertThat(phone.hearUpTo("third")).containsExactly("first", "second", "third");
    for (Position join : joins) {
      assertThat(phone.next(Notice.Rejoined.class)).isEqualTo(new Notice.Rejoined(ROOM, join));
    }
  }

  @Test
  void itIsToldOfAGapIfNothingShowsThatItHasReadUpToALeave() {
    host.say(ROOM, "missed");
    chat.storedRoomsOf("ada").remove(ROOM).join();
    desk.next(Notice.Left.class);
    change(new Request.Join(2, ROOM));
    host.say(ROOM, "next");

    phone.signIn(chat);

    assertThat(phone.hearUpTo("next")).containsExactly("Gap", "next");
  }

  @Test
  void thereIsNoGapIfNothingWasSaidBetweenThem() {
    host.say(ROOM, "first");
    change(new Request.Leave(1, ROOM));
    change(new Request.Join(2, ROOM));
    host.say(ROOM, "second");

    phone.signIn(chat);

    assertThat(phone.hearUpTo("second")).containsExactly("first", "second");
  }

  @Test
  void aUserWhoWasRemovedGetsOnlyAGap() {
    host.say(ROOM, "secret");
    chat.storedRoomsOf("ada").remove(ROOM).join();
    desk.next(Notice.Left.class);

    phone.signIn(chat);
    phone.next(Notice.Left.class);

    assertThat(phone.events).singleElement().isInstanceOf(Event.Gap.class);
  }

  /** W411. */
  @Test
  void noneComesAfterTheClientsOwnLeaveIsDone() {
    host.say(ROOM, "late");
    change(new Request.Leave(1, ROOM));
    homesAgree = new CompletableFuture<>();

    phone.signIn(chat);
    phone.send(new Request.Leave(2, ROOM));
    phone.next(Notice.Left.class);
    assertThat(phone.events).hasSize(1);
    assertThat(phone.hearUpTo("late")).containsExactly("late");
    phone.next(Notice.Done.class);
    homesAgree.complete(true);

    assertThat(phone.say(ROOM, "hello?")).isInstanceOf(Notice.Refused.class);
    assertThat(phone.events).isEmpty();
  }

  private Node withSlowAgreement() {
    Detour.Change late =
        read -> ((CompletableFuture<?>) read.call()).thenCombine(homesAgree, (agreed, _) -> agreed);
    State state =
        Detour.of(
            State.class,
            node.state(),
            "map",
            map -> Detour.of(SharedMap.class, map.call(), "readAgreed", late));
    return Detour.of(Node.class, node, "state", _ -> state);
  }

  private void change(Request request) {
    desk.send(request);
    desk.next(Notice.Done.class);
  }
}
