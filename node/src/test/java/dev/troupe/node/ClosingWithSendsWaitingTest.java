package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.Backoff;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** A node is closed while something waits for a holder. No future may stay open for ever. */
class ClosingWithSendsWaitingTest {
  private static final Duration PATIENCE = Duration.ofSeconds(12);

  @Test
  void aCallFails() {
    assertItEnds((_, kept) -> kept.ask(_ -> "question", Duration.ofMinutes(1)));
  }

  /** N16. */
  @Test
  @KnownBug("N16")
  void aTrackedSendFails() {
    assertItEnds((_, kept) -> kept.sendTracked("message"));
  }

  /** N16. */
  @Test
  @KnownBug("N16")
  void aMonitorFires() {
    assertItEnds(Node::whenDown);
  }

  private static void assertItEnds(BiFunction<Node, Kept<String>, CompletableFuture<?>> request) {
    CompletableFuture<?> result;
    try (Node node = Node.start().awaitReady(PATIENCE)) {
      Behavior<String> failing = (self, _) -> self.stop(new Reason.Failed("as ordered"));
      var slowly = new Backoff(Duration.ofMinutes(1), Duration.ofMinutes(1), 0);
      Kept<String> kept =
          node.keepAlive("job", _ -> failing, KeepAliveOptions.DEFAULT.withBackoff(slowly))
              .get("a");
      Pid<String> first = kept.start().join();
      CompletableFuture<Reason> down = node.whenDown(first);
      first.send("fail");
      down.join();

      result = request.apply(node, kept);
    }
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(result).isDone());
  }
}
