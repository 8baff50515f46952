package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.troupe.node.CoreGauge.Reading;
import dev.troupe.node.health.Examination.Cores;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One second of a node that started with two cores, on a machine that has four. */
class CoreGaugeTest {
  private static final long SECOND = 1_000_000_000;
  private static final String IDLE = "0 0 0 100 0 0 0 0 0 0";

  @Test
  void coresThatAreUsedOrIdleAreNotDenied() {
    assertShares(measure(0.8, "0-1", "30 0 10 55 5 0 0 0 0 0"), 0.4, 0);
  }

  @Test
  void whatAHostTakesIsDeniedEvenIfTheKernelCountsItAsUsed() {
    assertShares(measure(0.8, "0-1", "40 0 0 10 0 0 0 50 0 0"), 0.4, 0.5);
    assertShares(measure(1.8, "0-1", "40 0 0 10 0 0 0 50 0 0"), 0.4, 0.5);
  }

  @Test
  void soIsWhatANeighbourTakesThoughOtherCoresOfTheMachineAreIdle() {
    assertShares(measure(0.8, "0,1", "40 50 0 10 0 0 0 0 0 0"), 0.4, 0.5);
  }

  @Test
  void soIsACoreThatItMayNoLongerRunOn() {
    assertShares(measure(0.8, "1", "80 0 0 20 0 0 0 0 0 0"), 0.4, 0.5);
  }

  @Test
  void withAQuotaInPlaceOfItsOwnCoresAnyIdleOneWillDo() {
    assertShares(measure(0.8, "0-3", "100 0 0 0 0 0 0 0 0 0"), 0.4, 0);
  }

  @Test
  void nothingIsDeniedWhereTheSystemCountsNothing() {
    assertShares(measure(0.8, "0-1", "0 0 0 0 0 0 0 0 0 0"), 0.4, 0);
  }

  @Test
  void thisMachineCanBeRead() {
    Cores cores = new CoreGauge().measure();

    assertThat(cores.used() + cores.denied()).isBetween(0.0, 1.001);
  }

  /** The first two cores have these {@code ticks}, and the others are idle. */
  private static Cores measure(double usedCores, String allowed, String ticks) {
    List<String> status = List.of("Name:\tjava", "Cpus_allowed_list:\t" + allowed);
    List<String> times =
        List.of(
            "cpu  1 2 3 4 5 6 7 8 0 0",
            "cpu0 " + ticks,
            "cpu1 " + ticks,
            "cpu2 " + IDLE,
            "cpu3 " + IDLE,
            "ctxt 5");
    var readings = new ArrayList<Reading>();
    readings.add(Reading.of(0, 0, status, List.of()));
    readings.add(Reading.of(SECOND, (long) (usedCores * SECOND), status, times));
    return new CoreGauge(2, readings::removeFirst).measure();
  }

  private static void assertShares(Cores cores, double used, double denied) {
    assertThat(cores.used()).isCloseTo(used, within(0.001));
    assertThat(cores.denied()).isCloseTo(denied, within(0.001));
  }
}
