package dev.troupe.log.holder;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.NodeId;
import org.junit.jupiter.api.Test;

/** A crowd of openings whose rounds are never answered. */
class OpeningsTest implements Scenario {
  private int begun;

  @Override
  public void boot(SimulatedNode node) {
    node.install(
        "openings",
        String.class,
        host ->
            new Protocol<String>() {
              @Override
              public void onStart() {
                var openings = new Openings(host);
                for (int i = 0; i < 50_000; i++) {
                  openings.toPromise(() -> begun++);
                }
                nudge(openings);
              }

              /** Stands for the rounds that do end. */
              private void nudge(Openings openings) {
                openings.toPromise(() -> {}).end();
                for (int i = 0; i < 300; i++) {
                  openings.toCommit(0, () -> {}).end();
                }
                host.schedule(ofMillis(100), () -> nudge(openings));
              }

              @Override
              public void onMessage(NodeId from, String message) {}
            });
  }

  @Override
  public void checkSafety() {}

  @Override
  public void checkProgress() {}

  @Test
  void aLineThatLastsGetsUpToFourTimesTheRoom() {
    var simulation = new Simulation(1);
    simulation.start(this, 1);

    simulation.runFor(ofMillis(1500));
    int atFirst = begun;
    assertThat(atFirst).isBetween(1000, 5000);
    simulation.runFor(ofMillis(2000));
    assertThat(begun).isCloseTo(2 * atFirst, within(4));
    simulation.runFor(ofMillis(20_000));
    assertThat(begun).isCloseTo(4 * atFirst, within(4));
  }
}
