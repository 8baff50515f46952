package dev.troupe.cluster.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.streams.StreamScenario;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The link between two of four nodes is cut. Either of the others could bridge it. */
class NetworkTest {
  private final Simulation simulation = new Simulation(1);
  private Machine bridge;

  @BeforeEach
  void takeADetour() {
    simulation.takeDetours();
    simulation.start(new StreamScenario(simulation), 4);
    simulation.runFor(ofSeconds(2));
    cut(simulation.machine(0), simulation.machine(1));
    simulation.runFor(ofSeconds(15));
    var streams = simulation.machine(0).node().tcp.streamManager;
    var id = streams.bridgeTo(simulation.machine(1).node().id()).orElseThrow();
    bridge = simulation.machine(id.name());
    assertThat(connectedAt()).isEqualTo(simulation.now());
  }

  @Test
  void aDetourIsNoConnectionOnceItsBridgeHasCrashed() {
    assertThatItParts(bridge::crash);
  }

  @Test
  void norOnceItHasRestarted() {
    assertThatItParts(
        () -> {
          bridge.crash();
          bridge.start();
        });
  }

  @Test
  void norWhileItIsPaused() {
    assertThatItParts(() -> bridge.node().pause(ofSeconds(10)));
  }

  @Test
  void norWhileItIsCutFromOneEnd() {
    assertThatItParts(() -> cut(bridge, simulation.machine(1)));
  }

  private void assertThatItParts(Runnable fault) {
    long faultAt = simulation.now();

    fault.run();
    simulation.runFor(ofMillis(100));

    assertThat(connectedAt()).isEqualTo(faultAt);
  }

  private void cut(Machine one, Machine other) {
    simulation.network().cut(List.of(List.of(one), List.of(other)));
  }

  private long connectedAt() {
    return simulation.network().connectedAt(simulation.machine(0), simulation.machine(1));
  }
}
