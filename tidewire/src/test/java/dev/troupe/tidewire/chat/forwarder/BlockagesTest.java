package dev.troupe.tidewire.chat.forwarder;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.SessionMessage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** W18. Each look finds the session inside a call of its client. */
class BlockagesTest {
  @Test
  void aClientThatTakesThousandsOfPostsASecondIsNotBlamed() throws InterruptedException {
    assertThat(isBlamed(100)).isFalse();
  }

  @Test
  void oneThatTakesAFewIs() throws InterruptedException {
    assertThat(isBlamed(1)).isTrue();
  }

  private static boolean isBlamed(int callsInFiftyMillis) throws InterruptedException {
    try (Node node =
        Node.builder()
            .unsafeSingleCopy()
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .start()
            .awaitReady(PATIENCE)) {

      Pid<SessionMessage> session = node.spawn((_, _) -> {});
      var edges = new AtomicInteger(1);
      var blockages = new Blockages(node, Map.of(session, edges)::get);
      var blamed = new CompletableFuture<ForwarderMessage>();
      Pid<ForwarderMessage> user = node.spawn((_, message) -> blamed.complete(message));

      blockages.inquire(session, user);
      for (int step = 0; step < 60 && !blamed.isDone(); step++) {
        Thread.sleep(Duration.ofMillis(50));
        edges.addAndGet(2 * callsInFiftyMillis);
      }
      return blamed.isDone();
    }
  }
}
