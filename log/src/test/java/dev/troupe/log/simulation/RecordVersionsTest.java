package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordStore;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.TypeName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D2587. Two versions of an application write one record. */
@SuppressWarnings("NullAway.Init")
class RecordVersionsTest {
  @TypeName("Account")
  record Old(int credits) {}

  @TypeName("Account")
  record New(int credits, String plan) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), node -> SavingNode.install(simulation, node));
  private RecordStore<Old> older;
  private RecordStore<New> newer;

  @BeforeEach
  void start() {
    simulation.start(cluster, 3);
    cluster.awaitReady();
    simulation.runFor(ofSeconds(2));
    older = logsOf(0).recordStore("account", Old.class, new Old(0));
    newer = logsOf(1).recordStore("account", New.class, new New(0, ""));
  }

  @Test
  void theInitialValueKeepsANewerVersionsFields() {
    cluster.await(promise(newer).commit(new New(5, "gold")));

    cluster.await(promise(older).commit(new Old(0)));

    assertThat(promise(newer).value()).isEqualTo(new New(0, "gold"));
  }

  @Test
  void itStillDeletesARecordWithoutSuchFields() {
    cluster.await(promise(older).commit(new Old(5)));

    cluster.await(promise(newer).commit(new New(0, "")));

    simulation.runFor(ofSeconds(1));
    assertThat(cluster.await(newer.ids(newer.shardOf("ada")))).isEmpty();
  }

  @Test
  void aDeletionErasesThemAlsoForTheNextCommit() {
    cluster.await(promise(newer).commit(new New(5, "gold")));
    RecordPromise<Old> promise = promise(older);

    cluster.await(promise.delete());
    cluster.await(promise.commit(new Old(1)));

    assertThat(promise(newer).value())
        .matches(it -> it.credits() == 1 && !"gold".equals(it.plan()));
  }

  private <S> RecordPromise<S> promise(RecordStore<S> store) {
    return cluster.await(store.promise("ada"));
  }

  private LogService logsOf(int node) {
    return cluster.machine(node).node().part(LogService.class);
  }
}
