package dev.troupe.state.simulation;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Write;
import dev.troupe.state.service.StateService;
import dev.troupe.state.simulation.TimedCluster.Costs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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

  /** S413. There is then no such moment, and a backup needs none. */
  @Test
  void ifEachStallsForOverASecondTheHintsFromBeforeAnyMomentGetHome() {
    assertThat(fewestHintsAmongStallsOf(1_500)).isPositive();
    int before = written;
    int waited = 0;

    for (int stall = 8; oldestHint().toMillis() > waited; stall++) {
      assertThat(waited).isLessThan(15_000);
      waited += stall(stall, 1_500);
    }

    assertThat(shardsToHandOver()).isPositive();
    assertThat(areOnAllHomes(before)).isTrue();
  }

  @Test
  void aHintGrowsOlderForAsLongAsOneHomeLacksIt() {
    cluster.start(5);
    setSync("n0", 60_000);
    writeFor(500);

    simulation.runFor(ofMillis(10_000));

    assertThat(oldestHint()).isBetween(ofMillis(10_000), ofMillis(12_500));
  }

  private int fewestHintsAmongStallsOf(int millis) {
    cluster.start(5);
    simulation.machines().forEach(machine -> setSync(machine.name(), 40));
    int fewest = Integer.MAX_VALUE;

    for (int stall = 0; stall < 8; stall++) {
      stall(stall, millis);
      fewest = stall < 3 ? fewest : Math.min(fewest, shardsToHandOver());
    }
    return fewest;
  }

  /** Returns how many milliseconds have passed. */
  private int stall(int turn, int millis) {
    setSync("n" + turn % 5, millis);
    writeFor(millis + 100);
    setSync("n" + turn % 5, 40);
    writeFor(500);
    return millis + 600;
  }

  /** It cuts all nodes off first, so that nothing more is handed over. */
  private boolean areOnAllHomes(int keys) {
    simulation.machines().forEach(simulation.network()::isolate);
    var reads = new ArrayList<CompletableFuture<Boolean>>();
    for (int key = keys - 1_000; key < keys; key++) {
      for (String home : StateCluster.state(simulation.machine(0).node()).homes("key" + key)) {
        var own = StateCluster.state(simulation.machine(home).node()).replica(home);
        reads.add(own.set("key" + key, Integer.class).contains(1));
      }
    }
    simulation.runUntil(ofMillis(10_000), () -> reads.stream().allMatch(Future::isDone));
    return reads.stream().allMatch(CompletableFuture::join);
  }

  private Duration oldestHint() {
    return simulation.nodes().stream()
        .map(node -> node.part(StateService.class).ageOfHints())
        .max(Duration::compareTo)
        .orElseThrow();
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
