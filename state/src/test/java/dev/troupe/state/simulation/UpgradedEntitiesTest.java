package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.simulation.HiddenWritesTest.User;
import dev.troupe.state.simulation.Release.Device;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S22. An entity runs on a node of the new version, which is even, and then on one of the old. */
class UpgradedEntitiesTest {
  private static final List<String> NOVELTIES = Release.NEW.create().novelties();
  private static final List<Integer> WITHOUT_HOMES = List.of(0, 1, 2);

  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster =
      new TimedCluster(simulation, 64) {
        @Override
        Codec codecForValues() {
          return new Codec();
        }
      };
  private String key = "twin";

  @BeforeEach
  void start() {
    cluster.start(7);
    var state = StateCluster.state(simulation.machine(0).node());
    var side = WITHOUT_HOMES.stream().map(index -> simulation.machine(index).name()).toList();
    for (int next = 0; state.homes(key).stream().anyMatch(side::contains); next++) {
      key = "twin/" + next;
    }
    cluster.author = new User(1);
  }

  @Test
  void aRunsFirstSetIsRefusedWhileItCannotSeeWhatItWouldErase() {
    await(on(0).set(Release.NEW.create()));
    Device device = read(1).iterator().next();
    cluster.author = new User(2);

    Runnable heal = cutOffFromTheHomes();
    Write save = on(1).set(device.withCount(2));
    WriteOutcome outcome = await(save.outcome());
    heal.run();

    assertThat(read(0)).singleElement().extracting(Device::novelties).isEqualTo(NOVELTIES);
    assertThat(outcome).isInstanceOf(WriteOutcome.Refused.class);
    await(save.retry());
    assertKept(2);
  }

  @Test
  void itsLaterOnesNeedNoHome() {
    await(on(1).set(Release.OLD.create()));
    Device device = read(1).iterator().next();

    Runnable heal = cutOffFromTheHomes();
    await(on(1).set(device.withCount(2)));
    heal.run();

    assertThat(read(1)).singleElement().returns(2, Device::count);
  }

  /** S48. The homes may have cleared those fields. */
  @Test
  void unlessTheyCarryFieldsOfAnotherVersion() {
    await(on(0).set(Release.NEW.create()));
    Device device = read(1).iterator().next();
    cluster.author = new User(2);
    await(on(1).set(device.withCount(1)));

    Runnable heal = cutOffFromTheHomes();
    Write save = on(1).set(device.withCount(2));
    assertThat(await(save.outcome())).isInstanceOf(WriteOutcome.Refused.class);
    heal.run();

    assertKept(1);
    await(save.retry());
    assertKept(2);
  }

  /**
   * The homes answer, but the earlier run's last value is only on stand-ins beyond the cut. The
   * spare there has a new field, for which the later value has no place.
   */
  @Test
  void fieldsThatOnlyStandInsHaveAreKeptToo() {
    await(on(3).set(Release.OLD.create()));
    cluster.author = new User(2);
    Device device = read(3).iterator().next();
    Runnable heal = cutOffFromTheHomes();
    await(on(0).overwrite(Release.NEW.create()));

    cluster.author = new User(3);
    WriteOutcome outcome = await(on(3).set(device.withCount(2)).outcome());
    heal.run();

    assertThat(outcome)
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class,
            it -> assertThat(it.why()).isEqualTo(WriteOutcome.Why.UNKNOWN_PARTS));
    assertKept(0);
    await(on(3).set(read(3).iterator().next().withCount(2)));
    assertKept(2);
  }

  private void assertKept(int count) {
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(read(0))
        .singleElement()
        .returns(count, Device::count)
        .returns(NOVELTIES, Device::novelties);
  }

  /** Returns what heals the cut, and waits for the repair. */
  private Runnable cutOffFromTheHomes() {
    simulation.runFor(Duration.ofSeconds(5));
    Machine[] side = WITHOUT_HOMES.stream().map(simulation::machine).toArray(Machine[]::new);
    var cut = simulation.network().isolate(side);
    simulation.runFor(Duration.ofSeconds(5));
    return () -> {
      cut.heal();
      simulation.runFor(Duration.ofSeconds(5));
    };
  }

  private SharedRegister<Device> on(int machine) {
    return UpgradeScenario.register(simulation.machine(machine).node(), key);
  }

  private Set<Device> read(int machine) {
    return await(on(machine).read());
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
