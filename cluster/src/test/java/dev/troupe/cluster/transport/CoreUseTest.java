package dev.troupe.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoreUseTest {
  private static final long SECOND = 1_000_000_000;

  private long now;
  private double cpu;
  private final CoreUse use = new CoreUse(() -> cpu, now);

  @Test
  void theSavingThatItBeginsDoesNotEndIt() {
    assertThat(isHighAfterASecondAt(0.55)).isFalse();
    assertThat(isHighAfterASecondAt(0.65)).isTrue();
    assertThat(isHighAfterASecondAt(0.55)).isTrue();
    assertThat(isHighAfterASecondAt(0.45)).isFalse();
  }

  private boolean isHighAfterASecondAt(double share) {
    now += SECOND;
    cpu += share * SECOND;
    return use.isHigh(now);
  }
}
