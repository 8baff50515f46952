package dev.troupe.process.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogThrottleTest {
  private final LogThrottle throttle = new LogThrottle(Duration.ofNanos(10), 2);

  @ParameterizedTest
  @ValueSource(longs = {0, -1000, Long.MAX_VALUE - 5})
  void aSubjectGetsItsFirstLineAtOnceAndThenOneInEachPeriod(long start) {
    assertThat(throttle.admits("a", start)).isTrue();
    assertThat(throttle.admits("a", start + 9)).isFalse();
    assertThat(throttle.admits("a", start + 10)).isTrue();
    assertThat(throttle.admits("a", start + 11)).isFalse();
  }

  @Test
  void aSubjectTooManyWaitsUntilTheOldestIsForgotten() {
    assertThat(throttle.admits("a", 0)).isTrue();
    assertThat(throttle.admits("b", 5)).isTrue();
    assertThat(throttle.admits("c", 9)).isFalse();
    assertThat(throttle.admits("c", 10)).isTrue();
    assertThat(throttle.admits("a", 10)).isFalse();
  }
}
