package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W3. However {@link Hooks#mayJoin} fails, the join is unavailable, and nothing else happens. */
class FailingHookTest implements Hooks {
  /** More than a supervisor restarts by default. */
  private static final int SESSIONS = 12_000;

  private final CompletableFuture<Throwable> nodeFailure = new CompletableFuture<>();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .onFailure(nodeFailure::complete)
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat = new Chat(node, new RestartLimit(5, Duration.ofSeconds(10)), this);

  @Override
  @SuppressWarnings("NullAway") // A deployment's code is not checked.
  public CompletableFuture<Boolean> mayJoin(String user, String room) {
    return switch (room) {
      case "no future" -> null;
      case "no answer" -> CompletableFuture.completedFuture(null);
      case "error" -> throw new AssertionError(room);
      default -> throw new IllegalArgumentException(room);
    };
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"no future", "no answer", "error", "exception"})
  void theJoinIsUnavailable(String room) {
    var ada = new Person(chat, "ada");

    ada.send(new Request.Join(1, room));

    assertThat(ada.next(Notice.class)).isEqualTo(new Refused(1, Refusal.UNAVAILABLE));
  }

  /** All sessions are open beforehand, so this does not depend on how fast they can be opened. */
  @Test
  void aCrowdThatMakesItThrowAtOnceLosesNeitherASessionNorTheNode() {
    List<Person> crowd =
        IntStream.range(0, SESSIONS).mapToObj(it -> new Person(chat, "user " + it / 32)).toList();

    crowd.forEach(person -> person.send(new Request.Join(1, "exception")));

    for (Person person : crowd) {
      assertThat(person.next(Notice.class)).isEqualTo(new Refused(1, Refusal.UNAVAILABLE));
    }
    assertThat(crowd).noneMatch(person -> person.failure.isDone());
    assertThat(nodeFailure).isNotDone();
  }
}
