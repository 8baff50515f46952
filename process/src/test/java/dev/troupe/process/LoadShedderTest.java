package dev.troupe.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private static final long MILLISECOND = 1_000_000;

  private final LoadShedder shedder = new LoadShedder();
  private long now;

  @Test
  void theBacklogOfAPauseIsLetIn() {
    assertThat(admitted(1000, 1)).isEqualTo(1000);
    now += 700 * MILLISECOND;
    assertThat(admitted(400, 700)).isEqualTo(400);
  }

  @Test
  void aStandingQueueIsShedUntilItHasGone() {
    assertThat(admitted(2000, 50)).isBetween(490, 510);
    assertThat(admitted(10, 1)).isEqualTo(10);
    assertThat(admitted(10, 50)).isZero();
    assertThat(admitted(600, 1)).isEqualTo(600);
    assertThat(admitted(10, 50)).isEqualTo(10);
  }

  @Test
  void oneLateRequestNowAndThenDoesNotKeepItShedding() {
    admitted(2000, 50);
    for (int round = 0; round < 4; round++) {
      admitted(400, 1);
      admitted(1, 50);
    }
    assertThat(shedder.isShedding(now)).isFalse();
  }

  @Test
  void itGoesOnWhileOneRequestInFiveIsLate() {
    admitted(2000, 50);
    for (int round = 0; round < 1000; round++) {
      assertThat(admitted(4, 1)).isEqualTo(4);
      assertThat(admitted(1, 50)).isZero();
    }
  }

  @Test
  void aFewLatePostsOnAQuietNodeAreLetInUnlessStale() {
    for (int i = 0; i < 20; i++) {
      now += 1000 * MILLISECOND;
      assertThat(admitted(1, 50)).isOne();
    }
    assertThat(admitted(1, 1500)).isZero();
  }

  /** Offers one post a millisecond. */
  private int admitted(int posts, long waitedMillis) {
    int admitted = 0;
    for (int i = 0; i < posts; i++) {
      now += MILLISECOND;
      admitted += shedder.isTooLate(now - waitedMillis * MILLISECOND, now) ? 0 : 1;
    }
    return admitted;
  }
}
