package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W3. However a hook fails, it harms only the join or the room that it was called for. */
class FailingHookTest implements Hooks {
  /** More than a supervisor restarts by default. */
  private static final int SESSIONS = 12_000;

  private final CompletableFuture<Throwable> nodeFailure = new CompletableFuture<>();
  private final AtomicInteger poisoned = new AtomicInteger();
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

  @Override
  public void onPublished(String room, Position position, Post post) {
    if (post.text().equals("poison")) {
      poisoned.incrementAndGet();
      throw new IllegalArgumentException(post.text());
    }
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

  /** W4 again, for rooms. */
  @Test
  void roomsThatAHookCrashesTakeNoOtherRoomWithThem() {
    Pid<?> bystander = chat.room("hall").start().join();

    for (int room = 0; room < SESSIONS; room++) {
      var _ =
          chat.parts()
              .rooms()
              .get("room " + room)
              .submit(
                  null, ticket -> Room.Publish.of(new Post("mallory", "poison", 0), null, ticket));
    }

    await().atMost(PATIENCE).until(() -> poisoned.get() >= SESSIONS || !node.isAlive(bystander));
    assertThat(node.isAlive(bystander)).isTrue();
  }
}
