package dev.troupe.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapShareTest {
  /** The manual asks for a heap of three times the live data. */
  @Test
  void allThatWaitsFitsBesideTheLiveData() {
    double sum = Arrays.stream(HeapShare.values()).mapToDouble(HeapShare::inAnOverload).sum();

    assertThat(sum).isLessThanOrEqualTo(2 / 3.0);
  }

  @Test
  void theQueuesAndTablesTogetherFitIntoTheHeap() {
    assertThat(Arrays.stream(HeapShare.values()).mapToDouble(HeapShare::atMost).sum())
        .isLessThan(1);
  }
}
