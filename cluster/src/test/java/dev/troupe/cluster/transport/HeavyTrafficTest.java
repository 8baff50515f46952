package dev.troupe.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HeavyTrafficTest {
  private static final long STEP = 10_000_000;

  private long now;
  private long cpu;
  private final HeavyTraffic traffic = new HeavyTraffic(() -> now, () -> cpu);

  @Test
  void manyBytesAreHeavyUntilTheyHaveHalved() {
    assertThat(isHeavyAfter(2000, 100, 0.2)).isFalse();
    assertThat(isHeavyAfter(500, 400, 0.2)).isTrue();
    assertThat(isHeavyAfter(2000, 70, 0.2)).isTrue();
    assertThat(isHeavyAfter(500, 50, 0.2)).isFalse();
  }

  /** O1521. */
  @Test
  void soAreFewThatFillTheThreadForASecond() {
    assertThat(isHeavyAfter(2000, 40, 0.5)).isFalse();
    assertThat(isHeavyAfter(500, 40, 0.9)).isFalse();
    assertThat(isHeavyAfter(1000, 40, 0.9)).isTrue();
    assertThat(isHeavyAfter(2000, 30, 0.4)).isTrue();
    assertThat(isHeavyAfter(1500, 30, 0.1)).isFalse();
  }

  @Test
  void aWorkerCanAskToo() {
    var real = new HeavyTraffic();
    var isHeavy = new CompletableFuture<Boolean>();
    Executor later =
        CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

    assertThat(isHeavy.completeAsync(() -> real.test(1), later).join()).isFalse();
  }

  private boolean isHeavyAfter(int millis, int mebibytesASecond, double cores) {
    boolean isHeavy = false;
    for (int step = 0; step < millis / 10; step++) {
      now += STEP;
      cpu += (long) (cores * STEP);
      isHeavy = traffic.test((mebibytesASecond << 20) / 100);
    }
    return isHeavy;
  }
}
