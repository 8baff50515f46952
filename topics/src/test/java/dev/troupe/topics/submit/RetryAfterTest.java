package dev.troupe.topics.submit;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A request comes each millisecond. */
class RetryAfterTest {
  private static final long STEP = 1_000_000;

  private final RetryAfter retryAfter = new RetryAfter();

  @Test
  void aFewRefusalsNeverAddUp() {
    refuseOneIn(10, 60);

    assertThat(retryAfter.get()).isEqualTo(RetryAfter.SOONEST);
  }

  @Test
  void afterAShortOverloadRetriesComeSoon() {
    refuseOneIn(3, 5);

    assertThat(retryAfter.get()).isBetween(ofMillis(500), ofSeconds(1));
  }

  @Test
  void aLongOneSendsThemAwayForAboutAsLongAsItHasLasted() {
    refuseOneIn(3, 20);

    assertThat(retryAfter.get()).isBetween(ofSeconds(14), ofSeconds(20));
  }

  private void refuseOneIn(int requests, int seconds) {
    for (int i = 0; i < 1000 * seconds; i++) {
      if (i % requests == 0) {
        retryAfter.onRefused(STEP);
      } else {
        retryAfter.onAdmitted(STEP);
      }
    }
  }
}
