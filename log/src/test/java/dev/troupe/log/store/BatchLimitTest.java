package dev.troupe.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class BatchLimitTest {
  private static final long MILLI = 1_000_000;

  private final BatchLimit limit = new BatchLimit();

  @Test
  void aDiskThatBeginsToWriteSlowlyGetsSmallBatches() {
    runFullBatches(bytes -> bytes);
    assertThat(limit.bytes()).isEqualTo(4 << 20);

    runFullBatches(bytes -> bytes * 2_500);
    assertThat(limit.bytes()).isLessThanOrEqualTo(256 << 10);
  }

  @Test
  void oneThatBeginsToSyncSlowlyKeepsLargeOnes() {
    runFullBatches(bytes -> bytes);
    runFullBatches(bytes -> bytes + 450 * MILLI);

    assertThat(limit.bytes()).isEqualTo(4 << 20);
  }

  private void runFullBatches(LongUnaryOperator nanosFor) {
    for (int batch = 0; batch < 12; batch++) {
      limit.onBatch(nanosFor.applyAsLong(limit.bytes()), true);
    }
  }
}
