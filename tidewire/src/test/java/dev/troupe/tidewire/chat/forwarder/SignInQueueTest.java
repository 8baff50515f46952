package dev.troupe.tidewire.chat.forwarder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SignInQueueTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void aCrowdBeginsAsRecoveryThoughNoSignInEverEndsAndLastsWhileTheNodeIsOverloaded() {
    try (Node node = Node.start()) {
      var overloadedLooks = new AtomicInteger(6);
      var queue = new SignInQueue(node, () -> overloadedLooks.decrementAndGet() > 0);

      List<CompletableFuture<WorkClass>> crowd =
          IntStream.range(0, SignInQueue.MOST_OPEN + 5000)
              .mapToObj(
                  _ -> queue.add(() -> CompletableFuture.completedFuture(WorkClass.current())))
              .toList();

      assertThat(crowd.getFirst()).isCompletedWithValue(WorkClass.LIVE);
      assertThat(crowd.getLast()).succeedsWithin(PATIENCE).isEqualTo(WorkClass.RECOVERY);
      assertThat(crowd).allMatch(CompletableFuture::isDone);
      await().atMost(PATIENCE).until(() -> overloadedLooks.get() <= 0);
    }
  }
}
