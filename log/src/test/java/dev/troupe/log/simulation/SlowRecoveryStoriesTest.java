package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.Saved;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of five dies, and its entities' values are loaded elsewhere over slow links. */
class SlowRecoveryStoriesTest {
  private static final int ENTITIES = 200;
  private static final int BYTES_A_SECOND = 1_000_000;

  private Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster = newCluster();
  private final List<SlowLink> links = new ArrayList<>();
  private int confirmed;
  private int started;

  /** S768. */
  @Test
  void newEntitiesStartAndSaveWhileLargeValuesAreLoaded() {
    startNewEntitiesAfterADeath(200_000);
  }

  @Test
  void theyDoWhileSmallOnesAre() {
    startNewEntitiesAfterADeath(100);
  }

  /** S768. Openings that were given up again and again would not end in that time. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6})
  void theLargeValuesAreAllLoadedWithinAMinute(int seed) {
    simulation = new Simulation(seed);
    cluster = newCluster();
    dieAfterSaving(200_000);
    started = 0;

    simulation.runFor(ofSeconds(60));

    assertThat(started).isGreaterThanOrEqualTo(ENTITIES);
  }

  @Test
  @KnownBug("L3161")
  void soTheyAreInTheFirstSeed() {
    theLargeValuesAreAllLoadedWithinAMinute(1);
  }

  private SimulatedCluster newCluster() {
    return new SimulatedCluster(simulation, ofMinutes(10), this::declare);
  }

  private void dieAfterSaving(int valueBytes) {
    simulation.start(cluster, 5);
    cluster.awaitReady();
    for (int id = 0; id < ENTITIES; id++) {
      cluster.await(document("old" + id).start());
      cluster.await(document("old" + id).moveTo("n4"));
      cluster.await(document("old" + id).sendTracked(valueBytes));
    }
    simulation.runFor(ofSeconds(5));
    assertThat(confirmed).isEqualTo(ENTITIES);
    links.forEach(link -> link.limit(BYTES_A_SECOND));

    cluster.machine(4).crash();
  }

  private void startNewEntitiesAfterADeath(int valueBytes) {
    dieAfterSaving(valueBytes);
    confirmed = 0;
    int added = 40;
    for (int id = 0; id < added; id++) {
      simulation.runFor(ofMillis(500));
      document("new" + id).send(10);
    }
    simulation.runFor(ofSeconds(90));

    assertThat(confirmed).isEqualTo(added);
  }

  private Kept<Integer> document(String id) {
    return cluster.node(0).kept("document", id);
  }

  private void declare(WholeNode node) {
    var link = new SlowLink(simulation, Lane.LIVE);
    links.add(link);
    SavingNode.install(
            simulation,
            node,
            SavingNode.SETTINGS,
            () -> Duration.ZERO,
            link.under(node.simulated()))
        .keepSaved("document", Bytes.class, Bytes.EMPTY, this::run);
  }

  /** It saves as many bytes as it is told. */
  private Behavior<Integer> run(Saved<Bytes> value) {
    started++;
    return (self, size) ->
        self.onComplete(value.save(Bytes.copyOf(new byte[size])), _ -> confirmed++);
  }
}
