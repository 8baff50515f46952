package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.Trial;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.simulation.Release.Device;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two versions of an application share a register. */
class UpgradeTest {
  private static final List<String> NOVELTIES = Release.NEW.create().novelties();

  private final Simulation simulation = new Simulation(1);
  private final UpgradeScenario cluster = new UpgradeScenario(simulation);
  private String key = "twin";

  @BeforeEach
  void start() {
    simulation.start(cluster, 7);
    awaitRest();
  }

  @Test
  void anOldVersionKeepsTheFieldsAndConstantsOfANewOne() {
    await(on(0).set(Release.NEW.create()));

    await(on(1).set(read(1).withCount(7)));

    assertThat(read(0).count()).isEqualTo(7);
    assertThat(read(0).novelties()).isEqualTo(NOVELTIES);
  }

  @Test
  void aSaveThatCannotReachTheOneBeforeIsRefusedAndKeepsThemAfterTheHeal() {
    List<String> side = List.of(name(1), name(3), name(5));
    for (int next = 0; homes().stream().anyMatch(side::contains); next++) {
      key = "twin/" + next;
    }
    await(on(0).set(Release.NEW.create()));
    Device device = read(1);
    await(on(1).set(device.withCount(1)));
    awaitRest();

    var cut =
        simulation
            .network()
            .isolate(side.stream().map(simulation::machine).toArray(Machine[]::new));
    simulation.runFor(Duration.ofSeconds(5));
    Write save = on(1).set(device.withCount(2));
    assertThat(await(save.outcome())).isInstanceOf(WriteOutcome.Refused.class);
    cut.heal();
    awaitRest();
    await(save.retry());
    awaitRest();

    assertThat(read(0).count()).isEqualTo(2);
    assertThat(read(0).novelties()).isEqualTo(NOVELTIES);
  }

  @Test
  void aSaveThatHasNoPlaceForThemIsRefusedUnlessItOverwrites() {
    await(on(0).set(Release.NEW.create()));
    Device withAnotherSpare = Release.OLD.create();

    assertThat(await(on(1).set(withAnotherSpare).outcome()))
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class,
            refused -> {
              assertThat(refused.why()).isEqualTo(WriteOutcome.Why.UNKNOWN_PARTS);
              assertThat(refused.detail()).contains("Twin.spares");
            });
    assertThat(read(0)).isEqualTo(Release.NEW.create());

    await(on(1).overwrite(withAnotherSpare));
    assertThat(read(0).novelties()).containsExactly("", "null", "", "", "");
  }

  @Test
  void nothingIsErasedUnderRandomFaults() {
    new Trial(UpgradeScenario::new, 7, Duration.ofSeconds(30)).run(1);
  }

  private String name(int machine) {
    return simulation.machine(machine).name();
  }

  private List<String> homes() {
    return StateCluster.state(simulation.machine(0).node()).homes(key);
  }

  private SharedRegister<Device> on(int machine) {
    return UpgradeScenario.register(simulation.machine(machine).node(), key);
  }

  private Device read(int machine) {
    var devices = await(on(machine).read());
    assertThat(devices).hasSize(1);
    return devices.iterator().next();
  }

  private void awaitRest() {
    simulation.runFor(Duration.ofSeconds(5));
    simulation.runUntilPasses(Duration.ofSeconds(60), cluster::checkProgress);
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(60), future::isDone);
    return future.join();
  }
}
