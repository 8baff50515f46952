package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * W4. {@link Client}: "If one blocks for long the session's mailbox overflows, and if it throws the
 * session crashes. Neither harms anyone else." A socket's client blocks while it leaves a replay
 * unread.
 */
class SlowCrowdTest {
  private static final String ROOM = "stadium";
  private static final int DEVICES = 32;

  /** As long as one post may wait for its receipt. A relay queues about a quarter of a second. */
  private static final Duration TO_CATCH_UP = Duration.ofSeconds(3);

  private final CompletableFuture<Throwable> nodeFailure = new CompletableFuture<>();
  private final AtomicInteger live = new AtomicInteger();
  private final AtomicInteger overflowed = new AtomicInteger();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .set("mailbox-budget-mb", "128") // As with a heap of 512 MiB.
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .onFailure(nodeFailure::complete)
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat = new Chat(node, new RestartLimit(5, Duration.ofSeconds(10)));

  /** It takes no post until its session has died. Then it goes, as a socket's client does. */
  private final class SlowClient implements Client {
    private final String user;
    private final CompletableFuture<Reason> end = new CompletableFuture<>();

    SlowClient(String user) {
      this.user = user;
    }

    @Override
    public String user() {
      return user;
    }

    @Override
    public void onStart(Pid<SessionMessage> session) {
      if (end.isDone()) {
        session.send(new Request.Close());
      }
    }

    @Override
    public void onEvent(Event<Post> event) throws Exception {
      if (event instanceof Event.Published) {
        end.get();
      } else {
        live.incrementAndGet();
      }
    }

    @Override
    public void onNotice(Notice notice) {}

    @Override
    public void onFailure(Reason reason, boolean restarting) {
      overflowed.incrementAndGet();
      end.complete(reason);
    }
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  @KnownBug("W4")
  void twelveThousandSlowClientsLoseOnlyTheirOwnSessions() {
    postBeside(375);
  }

  /** The control. */
  @Test
  void asDoNineThousand() {
    postBeside(280);
  }

  private void postBeside(int users) {
    IntStream.range(0, users)
        .mapToObj(user -> chat.enroll("user " + user, ROOM))
        .toList()
        .forEach(write -> write.join());
    for (int client = 0; client < users * DEVICES; client++) {
      chat.open(new SlowClient("user " + client / DEVICES)).join();
    }
    await().atMost(PATIENCE).until(() -> live.get() >= users * DEVICES);
    var host = new Person(chat, "host", ROOM);

    long end = System.nanoTime() + PATIENCE.toNanos();
    while (overflowed.get() < users * DEVICES && !nodeFailure.isDone() && System.nanoTime() < end) {
      for (int post = 0; post < 50; post++) {
        host.send(new Request.Say(0, ROOM, "goal", null, System.nanoTime()));
      }
      await()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> host.notices.size() >= 50 || hasEnded(host));
      host.notices.clear();
    }

    assertThat(nodeFailure)
        .as("the node's failure, after %s sessions have overflowed", overflowed)
        .isNotDone();
    assertThat(overflowed).as("overflowed sessions").hasValueGreaterThanOrEqualTo(users * DEVICES);
    // The host has posted faster than the room fans out, so it may be refused for a moment more.
    var answer =
        await()
            .pollDelay(Duration.ZERO)
            .pollInterval(Duration.ofMillis(10))
            .atMost(TO_CATCH_UP)
            .until(() -> host.say(ROOM, "still here"), said -> !isOverloaded(said));
    assertThat(answer).isInstanceOf(Notice.Accepted.class);
    assertThat(nodeFailure).as("the node's failure, after the burst").isNotDone();
    assertThat(host.failure).as("the failure of the host's session").isNotDone();
  }

  private static boolean isOverloaded(Notice answer) {
    return answer instanceof Notice.Refused refused && refused.why() == Notice.Refusal.OVERLOADED;
  }

  private boolean hasEnded(Person host) {
    return nodeFailure.isDone() || host.failure.isDone();
  }
}
