package dev.troupe.state.simulation;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.state.State;
import dev.troupe.state.simulation.TimedCluster.Costs;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A home that is slow comes back from a cut in which much was written. */
class LateRepairTest {
  private static final int ELEMENTS = 40_000;

  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster = new TimedCluster(simulation, 1);

  /** L4. The work that gives way to repair came back just when repair was late. */
  @Test
  void aNodeIsRepairingUntilItHasWhatItMissed() {
    State slow = healWithASlowHome(ofMillis(2_500));

    simulation.runFor(ofSeconds(5));
    assertThat(slow.metrics().rows()).isLessThan(ELEMENTS);
    assertThat(slow.isRepairing()).isTrue();

    simulation.runUntil(ofSeconds(10), () -> !slow.isRepairing());
    assertThat(slow.isConverging()).as("it has ended by itself, and not by time").isTrue();
    simulation.runFor(ofSeconds(2));
    assertThat(slow.metrics().rows()).isEqualTo(ELEMENTS);
  }

  /** L4. It took a sync for each 4,096 rows. */
  @Test
  void aSlowHomeHasWhatItMissedWithinThreeSeconds() {
    State slow = healWithASlowHome(ofMillis(500));

    simulation.runFor(ofSeconds(3));

    assertThat(slow.isRepairing()).isFalse();
  }

  /** A simulated step takes no time, so a thread that is held up stands in for a lack of CPU. */
  @Test
  @KnownBug("O4")
  void soHasOneWhoseThreadGetsACoreOnlyTwiceASecond() {
    assertThat(rowsAfterThreeSeconds(ofMillis(500))).isEqualTo(ELEMENTS);
  }

  @Test
  void control_itsThreadWaitsOnlyBriefly() {
    assertThat(rowsAfterThreeSeconds(ofMillis(10))).isEqualTo(ELEMENTS);
  }

  private long rowsAfterThreeSeconds(Duration wait) {
    State starved = healWithASlowHome(ofMillis(1));
    Machine home = simulation.machine(starved.homes("set").getFirst());
    for (long at = 0; at < 3_000; at += wait.toMillis() + 1) {
      simulation.after(ofMillis(at), () -> home.node().holdUp("state", wait));
    }
    simulation.runFor(ofSeconds(3));
    // The metric lags, so it is read once nothing more can come.
    simulation.network().isolate(home);
    simulation.runFor(ofSeconds(2));
    return starved.metrics().rows();
  }

  private State healWithASlowHome(Duration sync) {
    cluster.start(5);
    var homes = StateCluster.state(simulation.machine(0).node()).homes("set");
    Machine slow = simulation.machine(homes.getFirst());
    var set =
        StateCluster.state(simulation.machine(homes.getLast()).node()).set("set", Integer.class);
    var cut = simulation.network().isolate(slow);
    simulation.runFor(ofSeconds(4));
    for (int first = 0; first < ELEMENTS; first += 4_000) {
      var write = set.addAll(IntStream.range(first, first + 4_000).boxed().toList());
      simulation.runUntil(ofSeconds(5), write::isDone);
      write.join();
    }
    cluster.costs.put(slow.name(), new Costs(ZERO, sync, ZERO));
    cut.heal();
    return StateCluster.state(slow.node());
  }
}
