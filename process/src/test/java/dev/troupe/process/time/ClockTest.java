package dev.troupe.process.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockTest {
  @Test
  void alarmsRingAtTheirDeadlinesUnlessCancelled() {
    var clock = new ManualClock();
    var random = new Random(1);
    List<Long> expected = new ArrayList<>();
    List<Long> rung = new ArrayList<>();
    List<Alarm> unwanted = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      long delay = random.nextInt(5000);
      Alarm alarm = clock.after(delay, () -> rung.add(clock.now()));
      if (random.nextBoolean()) {
        unwanted.add(alarm);
      } else {
        expected.add(delay);
      }
    }
    Collections.shuffle(unwanted, random);
    unwanted.forEach(Alarm::cancel);
    clock.advance(Duration.ofSeconds(1), () -> {});
    assertThat(rung).isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void anEarlierAlarmWakesAClockThatSleepsForALaterOne() throws Exception {
    try (var clock = new SystemClock("clock")) {
      clock.after(Clock.nanos(ChronoUnit.FOREVER.getDuration()), () -> {});
      for (int i = 0; i < 1000; i++) {
        var rung = new CountDownLatch(1);
        clock.after(i, rung::countDown);
        assertThat(rung.await(30, TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  @Test
  void cancelledAlarmsAreForgottenLongBeforeTheirDeadlines() {
    var clock = new ManualClock();
    clock.after(1000, () -> {});
    var first = new WeakReference<>(clock.after(1000, () -> {}));
    Objects.requireNonNull(first.get()).cancel();
    for (int i = 0; i < 1000; i++) {
      clock.after(1000, () -> {}).cancel();
    }
    System.gc();
    assertThat(first.get()).isNull();
    assertThat(clock.nextDeadline()).isEqualTo(1000);
  }
}
