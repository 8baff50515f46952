package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.disk.MemoryStorage.Condition;
import dev.troupe.state.simulation.SimulatedStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A node starts on a disk that has no room for what its store must write as it opens, and no
 * ballast.
 */
class FullDiskStoriesTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, _ -> {});
  private final Simulation simulation = cluster.simulation();
  private final Machine full = cluster.machine(2);

  @BeforeEach
  void restart() {
    SimulatedStorage.of(full).become(Condition.NOT_SYNCING);
    var _ = cluster.node(0).state().flag("unsynced").enable();
    simulation.runFor(ofSeconds(1));
    full.kill();
    SimulatedStorage.of(full).become(Condition.FULL);
    full.start();
    simulation.runFor(ofMinutes(1));
  }

  /** D1081. That would let a rolling replacement take the next disk. */
  @Test
  void itIsNotReadyWithoutItsStore() {
    assertThat(WholeNode.of(full.node()).isReady()).isFalse();
  }

  @Test
  void itDoesOnceThereIsRoom() {
    SimulatedStorage.of(full).become(Condition.SOUND);

    simulation.runUntil(ofSeconds(30), () -> WholeNode.of(full.node()).isReady());
  }
}
