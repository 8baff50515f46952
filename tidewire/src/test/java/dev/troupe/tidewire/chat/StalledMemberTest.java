package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A membership ends while a client does not read, or is away. No node fails. */
class StalledMemberTest {
  private static final String ROOM = "board";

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

  /** W690. So many posts make the forwarder hold back the news of the removal. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3600})
  void nothingThatItSendsAfterItsRemovalIsAccepted(int keepPosts) {
    Chat chat = chat(keepPosts);
    var host = new Person(chat, "host", ROOM);
    var eve = new Person(chat, "eve", ROOM);
    var stall = new CompletableFuture<Boolean>();
    eve.reading = stall;
    for (int i = 0; i < 2000; i++) {
      host.say(ROOM, "chatter");
    }

    chat.backend().removeMember("eve", ROOM, PATIENCE).join();
    host.say(ROOM, "secret");
    long neverTooLate = System.nanoTime() + PATIENCE.toNanos();
    List<Request> requests =
        List.of(
            new Request.Say(1, ROOM, "still here", null, neverTooLate),
            new Request.History(2, ROOM, null, 1),
            new Request.ListMembers(3, ROOM),
            new Request.Signal(4, ROOM, "1"),
            new Request.Listen(5, ROOM));
    requests.forEach(eve::send);
    stall.complete(true);

    assertThat(requests.stream().map(_ -> eve.next(Notice.Answer.class)))
        .hasOnlyElementsOfType(Notice.Refused.class);
  }

  /** W690. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3600})
  void aLeaveThatWasSentBeforeItsRemovalEarnsItNoLaterPost(int keepPosts) {
    Chat chat = chat(keepPosts);
    var host = new Person(chat, "host", ROOM);
    var eve = new Person(chat, "eve", ROOM);
    var atFirst = Map.copyOf(eve.positions);
    var stall = new CompletableFuture<Boolean>();
    eve.reading = stall;
    host.say(ROOM, "hello");
    host.hearUpTo("hello");
    host.say(ROOM, "again");
    eve.send(new Request.Leave(1, ROOM));

    chat.backend().removeMember("eve", ROOM, PATIENCE).join();
    host.say(ROOM, "secret");
    stall.complete(true);
    eve.next(Notice.Answer.class);
    close(eve);
    eve.positions.putAll(atFirst);
    eve.signIn(chat);
    eve.next(Notice.Left.class);

    assertThat(texts(eve)).doesNotContain("secret");
  }

  /** W693. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3600})
  void aClientThatWasAwayGetsItsPostsOrAGapIfTheEndIsForgotten(int keepPosts) {
    Chat chat = chat(keepPosts);
    var phone = new Person(chat, "ada", ROOM);
    var laptop = new Person(chat, "ada", ROOM);
    var tablet = new Person(chat, "ada", ROOM);
    close(laptop);
    close(tablet);
    phone.say(ROOM, "goodbye");
    phone.send(new Request.Leave(1, ROOM));
    phone.next(Notice.Done.class);

    laptop.signIn(chat);
    laptop.next(Notice.Left.class);
    List<String> others = IntStream.range(0, Stays.MAX_ENDED).mapToObj(it -> "r" + it).toList();
    close(laptop);
    phone.insist(others, Request.Join::new);
    phone.insist(others, Request.Leave::new);
    tablet.signIn(chat);
    tablet.next(Notice.Left.class);

    assertThat(texts(laptop)).containsExactly("goodbye");
    assertThat(laptop.events).noneMatch(Event.Gap.class::isInstance);
    assertThat(tablet.events).anyMatch(Event.Gap.class::isInstance);
  }

  private Chat chat(int keepPosts) {
    var limit = new RestartLimit(3, Duration.ofSeconds(1));
    return new Chat(node, limit, Duration.ofSeconds(keepPosts), Hooks.none());
  }

  private void close(Person person) {
    person.send(new Request.Close());
    node.whenDown(person.session()).join();
  }

  private static List<String> texts(Person person) {
    return person.events.stream()
        .filter(Event.Published.class::isInstance)
        .map(it -> ((Event.Published<Post>) it).message().text())
        .toList();
  }
}
