package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.Backoff;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A protocol that throws stops its node, so no argument may get far enough to make it throw. */
class OddArgumentsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

  private final Node node = Node.builder().onFailure(_ -> {}).start().awaitReady(PATIENCE);

  @AfterEach
  void theNodeStillRuns() {
    try (node) {
      assertThat(node.isReady()).isTrue();
    }
  }

  @Test
  @SuppressWarnings("NullAway")
  void aMissingPlacementOrLimitFailsInTheCaller() {
    Kept<String> kept = node.<String>keepAlive("kind", _ -> (_, _) -> {}).get("id");
    KeepAliveOptions options = KeepAliveOptions.DEFAULT;

    assertThatNullPointerException().isThrownBy(() -> kept.start(null));
    assertThatNullPointerException().isThrownBy(() -> options.withPlacement(null));
    assertThatNullPointerException().isThrownBy(() -> options.withRestartLimit(null));
    assertThatNullPointerException().isThrownBy(() -> options.withLimitForAll(null));
    assertThatNullPointerException().isThrownBy(() -> options.withBackoff(null));
  }

  @Test
  void aBackoffMayGrowForEver() {
    var options =
        KeepAliveOptions.DEFAULT.withBackoff(Backoff.between(Duration.ofMillis(1), FOREVER));
    Kept<String> kept = node.<String>keepAlive("kind", _ -> (_, _) -> {}, options).get("id");
    Pid<String> first = kept.start().join();

    node.kill(first);

    await().atMost(PATIENCE).until(() -> !kept.start().join().equals(first));
  }

  @Test
  void readinessMayBeAwaitedForEver() {
    node.awaitReady(FOREVER);
  }
}
