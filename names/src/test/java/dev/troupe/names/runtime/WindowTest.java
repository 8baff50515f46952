package dev.troupe.names.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WindowTest {
  private final Window window = new Window();

  @Test
  void itGrowsWhileOthersWaitAndTheWorkersKeepUp() {
    assertThat(sizeAfterRounds(true)).isEqualTo(8192);
    assertThat(sizeAfterRounds(false)).isEqualTo(1024);
  }

  @Test
  void itShrinksWhenTheWorkersFallBehind() {
    window.onQueued(Duration.ofSeconds(1).toNanos());
    assertThat(sizeAfterRounds(true)).isEqualTo(256);
  }

  @Test
  void theSlowKeepTheirPlacesOnlyWhileThereIsABacklog() {
    window.free().set(0);
    window.adjust(true, true);
    assertThat(window.free()).hasValue(0);
    window.adjust(true, false);
    assertThat(window.free()).hasPositiveValue();
  }

  private int sizeAfterRounds(boolean othersWait) {
    IntStream.range(0, 10).forEach(_ -> window.adjust(othersWait, false));
    return window.free().get();
  }
}
