package dev.troupe.process.schedule;

import static dev.troupe.process.schedule.Shares.Source.ARRIVALS;
import static dev.troupe.process.schedule.Shares.Source.DEFERRED;
import static dev.troupe.process.schedule.Shares.Source.FAN_OUTS;
import static dev.troupe.process.schedule.Shares.Source.OWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.troupe.process.schedule.Shares.Source;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A slot's time is divided by the weights, whichever source has the long tasks. */
class SharesTest {
  private static final long SHORT = 50_000;
  private static final long LONG = 9_000_000;
  private static final long SECOND = 1_000_000_000;

  private final Shares shares = new Shares(0);
  private long now;

  @Test
  void eachSourceGetsItsPartOfTheTime() {
    for (Source slow : Source.values()) {
      assertThat(partsOf(10 * SECOND, slow, false, OWN, ARRIVALS, FAN_OUTS, DEFERRED))
          .containsExactly(new double[] {0, 4 / 12.0, 1 / 12.0, 1 / 12.0, 0.5}, within(0.01));
      assertThat(partsOf(10 * SECOND, slow, false, Source.values()))
          .containsExactly(
              new double[] {1 / 14.0, 4 / 14.0, 1 / 14.0, 1 / 14.0, 0.5}, within(0.01));
    }
  }

  @Test
  void overdueSignalsGetSevenEighthsBesideAnyLiveSource() {
    for (Source live : new Source[] {OWN, ARRIVALS, FAN_OUTS}) {
      assertThat(partsOf(10 * SECOND, live, true, live, DEFERRED)[DEFERRED.ordinal()])
          .isCloseTo(7 / 8.0, within(0.01));
    }
  }

  @Test
  void aSourceSavesUpNothingWhileItHasNoTasks() {
    partsOf(10 * SECOND, FAN_OUTS, false, OWN);

    assertThat(partsOf(SECOND / 100, FAN_OUTS, false, OWN, DEFERRED)[OWN.ordinal()])
        .isCloseTo(0.5, within(0.02));
  }

  /** Serves these sources for so long, and returns the part of the time that each source had. */
  private double[] partsOf(long nanos, Source slow, boolean overdue, Source... waiting) {
    int bits = Arrays.stream(waiting).mapToInt(source -> source.bit).sum();
    double[] parts = new double[Source.values().length];
    for (long end = now + nanos; now < end; ) {
      shares.turn(now, bits, overdue ? DeferredTasks.OVERDUE_TO_LIVE : 1);
      long stint = shares.serving() == slow ? LONG : SHORT;
      parts[shares.serving().ordinal()] += (double) stint / nanos;
      now += stint;
    }
    return parts;
  }
}
