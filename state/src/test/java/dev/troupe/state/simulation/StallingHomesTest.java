package dev.troupe.state.simulation;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.state.Write;
import dev.troupe.state.simulation.TimedCluster.Costs;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five nodes with slow disks take writes to many shards, and now and then one of them stalls. */
class StallingHomesTest {
  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster = new TimedCluster(simulation, 512);
  private int written;

  /** S413. Each shard's hints took a sync of their own to forget, so the next stall came first. */
  @Test
  void theHintsOfOneStallHaveGoneBeforeTheNext() {
    cluster.start(5);
    simulation.machines().forEach(machine -> setSync(machine.name(), 40));

    for (var machine : simulation.machines().subList(0, 2)) {
      setSync(machine.name(), 1_000);
      writeFor(1_500);
      assertThat(shardsToHandOver()).isGreaterThan(50);
      setSync(machine.name(), 40);

      writeFor(4_000);

      assertThat(shardsToHandOver()).isZero();
    }
  }

  /** So it is on starved cores. A backup by the guide waits for such a moment. */
  @Test
  void thereIsAMomentWithoutHintsAlthoughOneNodeAfterAnotherStalls() {
    assertThat(fewestHintsAmongStallsOf(400)).isZero();
  }

  @Test
  @KnownBug("S413")
  void soThereIsIfEachStallsForOverASecond() {
    assertThat(fewestHintsAmongStallsOf(1_500)).isZero();
  }

  private int fewestHintsAmongStallsOf(int millis) {
    cluster.start(5);
    simulation.machines().forEach(machine -> setSync(machine.name(), 40));
    int fewest = Integer.MAX_VALUE;

    for (int stall = 0; stall < 8; stall++) {
      setSync("n" + stall % 5, millis);
      writeFor(millis + 100);
      setSync("n" + stall % 5, 40);
      writeFor(500);
      fewest = stall < 3 ? fewest : Math.min(fewest, shardsToHandOver());
    }
    return fewest;
  }

  /** S430. It took only 2,048 rows a sync, and its readers waited behind the rest. */
  @Test
  void aHomeWithSlowSyncsKeepsUpWithABurst() {
    cluster.start(5);
    var homes = StateCluster.state(simulation.machine(0).node()).homes("set");
    var state = StateCluster.state(simulation.machine(homes.getLast()).node());
    setSync(homes.getFirst(), 450);
    for (int first = 0; first < 40_000; first += 500) {
      var elements = IntStream.range(first, first + 500).boxed().toList();
      simulation.runUntil(
          ofMillis(5_000), state.set("set", Integer.class).addAll(elements)::isDone);
    }

    var page = state.replica(homes.getFirst()).set("set", Integer.class).page(1);
    simulation.runFor(ofMillis(3_000));

    assertThat(page).isCompleted();
  }

  /** S1520. Each write that it kept waiting for a second went to a stand-in too. */
  @Test
  void aHomeThatAnswersLateAddsAboutATenthOfTheWritesAsCopies() {
    cluster.start(5);
    var homes = StateCluster.state(simulation.machine(0).node()).homes("set");
    var set =
        StateCluster.state(simulation.machine(homes.getLast()).node()).set("set", Integer.class);
    cluster.lags.put(homes.getFirst(), ofMillis(1_500));
    var writes = new ArrayList<Write>();
    for (int element = 0; element < 6_000; element++) {
      if (element == 4_000) {
        cluster.copiesSent.clear();
      }
      writes.add(set.add(element));
      simulation.runFor(ofMillis(2));
    }

    homes.forEach(cluster.copiesSent::remove);
    assertThat(cluster.copiesSent.values().stream().mapToInt(it -> it).sum()).isLessThan(250);
    simulation.runFor(ofMillis(3_000));
    assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
  }

  private void setSync(String machine, int millis) {
    cluster.costs.put(machine, new Costs(ZERO, ofMillis(millis), ZERO));
  }

  private void writeFor(int millis) {
    for (int passed = 0; passed < millis; passed += 2) {
      var state = StateCluster.state(simulation.machine(written % 5).node());
      state.set("key" + written++, Integer.class).add(1);
      simulation.runFor(ofMillis(2));
    }
  }

  private int shardsToHandOver() {
    return simulation.nodes().stream()
        .mapToInt(node -> StateCluster.state(node).metrics().shardsToHandOver())
        .sum();
  }
}
