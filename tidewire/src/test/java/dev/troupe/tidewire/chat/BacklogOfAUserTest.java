package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.State;
import dev.troupe.topics.Event;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * L2. Only a client that blocks for long may lose its session. Ada's never blocks, and takes 50,000
 * posts a second. But her user is held up for a moment, as it is on a busy node, and then passes on
 * all that has piled up.
 */
class BacklogOfAUserTest {
  private static final String ROOM = "hall";
  private static final int POSTS = 10_000;
  private static final long NANOS_FOR_A_POST = 20_000;

  private volatile CompletableFuture<Boolean> usersMayGoOn =
      CompletableFuture.completedFuture(true);
  private final Semaphore usersHeldUp = new Semaphore(0);

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat = new Chat(withHoldUps(), new RestartLimit(3, Duration.ofSeconds(1)));
  private final Person host = new Person(chat, "host", ROOM);
  private final Person ada = new Person(chat, "ada", ROOM);

  BacklogOfAUserTest() {
    ada.reading =
        new CompletableFuture<Boolean>() {
          @Override
          public Boolean get() {
            for (long end = System.nanoTime() + NANOS_FOR_A_POST; System.nanoTime() - end < 0; ) {
              Thread.onSpinWait();
            }
            return true;
          }
        };
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  @KnownBug("L2")
  void aQuickClientKeepsItsSessionWhenItsUserCatchesUp() throws InterruptedException {
    usersMayGoOn = new CompletableFuture<>();
    usersHeldUp.drainPermits();
    var user = chat.users().get("ada").reach().join();
    user.send(new UserMessage.Open(ada.session(), null));
    usersHeldUp.acquire();
    post();
    usersMayGoOn.complete(true);

    assertThatAdaGetsAllInOneSession();
  }

  @Test
  void control_itKeepsUpWithTheSamePostsAsTheyCome() {
    post();

    assertThatAdaGetsAllInOneSession();
  }

  private void post() {
    for (int post = 1; post <= POSTS; post++) {
      host.say(ROOM, "post " + post);
    }
  }

  private void assertThatAdaGetsAllInOneSession() {
    await().atMost(PATIENCE).until(() -> ada.failure.isDone() || postsOfAda() == POSTS);
    assertThat(ada.failure).as("the end of her session").isNotDone();
  }

  private long postsOfAda() {
    return ada.events.stream().filter(Event.Published.class::isInstance).count();
  }

  /** The node, on which a user that asks whether the state is converging waits for the test. */
  private Node withHoldUps() {
    State state =
        changing(
            State.class,
            node.state(),
            "isConverging",
            answer -> {
              usersHeldUp.release();
              usersMayGoOn.join();
              return answer;
            });
    return changing(Node.class, node, "state", _ -> state);
  }

  private static <T> T changing(
      Class<T> type, T real, String method, UnaryOperator<Object> change) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, called, arguments) -> {
              Object result = called.invoke(real, arguments);
              return called.getName().equals(method) ? change.apply(result) : result;
            }));
  }
}
