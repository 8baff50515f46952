package dev.troupe.state.simulation;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Shards;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.state.State;
import dev.troupe.state.author.Author;
import dev.troupe.state.service.StateService;
import dev.troupe.state.simulation.TimedCluster.Costs;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that restarts becomes ready, although disks take time. */
class ComingBackTest {
  private final Simulation simulation = new Simulation(1);
  private int lastElement;

  /** S4. It pulls the homes' ever new offers, and never gets to the hints or to a second census. */
  @Test
  void aNodeWithASlowDiskCatchesUpWhileTheOthersGoOnWriting() {
    assertThat(shardsBehindAfterAMinute(true)).isZero();
  }

  @Test
  void control_itDoesIfTheyStop() {
    assertThat(shardsBehindAfterAMinute(false)).isZero();
  }

  /**
   * S5. The first turn looks at every fence, is taken for a hang, and the store is opened again.
   * Here 4,000 fences and 2 ms for a look-up stand for 2.5 million and RocksDB's few microseconds.
   */
  @Test
  void aStoreOpensHoweverManyFencesHavePiledUpWhileANodeWasAway() {
    assertThat(isReadyAfterRemovals(true)).isTrue();
  }

  @Test
  void control_itOpensIfNoKeptProcessMadeTheRemovals() {
    assertThat(isReadyAfterRemovals(false)).isTrue();
  }

  /** S12. Nothing watches a store's first opening, and the others wait for its answer. */
  @Test
  void aDiskThatHangsWhileItIsOpenedKeepsNoOtherNodeFromCatchingUp() {
    var cluster = new TimedCluster(simulation, StateCluster.SHARDS);
    cluster.start(7);
    Machine hung = simulation.machine(0);
    Machine sound = simulation.machine(1);
    cluster.costs.put(hung.name(), new Costs(Duration.ofHours(1), ZERO, ZERO));

    restart(hung);
    simulation.runFor(ofSeconds(5));
    restart(sound);
    simulation.runFor(ofSeconds(120));

    assertThat(state(sound).metrics().shardsCatchingUp()).as("on the sound node").isZero();
    assertThat(state(hung).metrics().diskHealthy()).as("the hung disk is healthy").isFalse();
  }

  /** Nine nodes take 500 small writes a second between them, and one needs 100 ms for a sync. */
  private int shardsBehindAfterAMinute(boolean goOnWriting) {
    var cluster = new TimedCluster(simulation, Shards.DEFAULT_COUNT);
    cluster.start(9);
    Machine slow = simulation.machine(0);
    cluster.costs.put(slow.name(), new Costs(ZERO, ofMillis(100), ZERO));
    simulation.every(
        ofMillis(20),
        () -> {
          State state = state(simulation.machine(1 + simulation.random().nextInt(8)));
          for (int i = 0; i < 10 && (goOnWriting || slow.starts() == 1); i++) {
            String key = "key" + simulation.random().nextInt(5_000);
            var _ = state.set(key, Integer.class).add(++lastElement);
          }
        });
    simulation.runFor(ofSeconds(1));

    restart(slow);
    runUntilReady(slow, 60);
    return state(slow).metrics().shardsCatchingUp();
  }

  private boolean isReadyAfterRemovals(boolean byKeptProcess) {
    var cluster = new TimedCluster(simulation, 1);
    cluster.start(7);
    State writer = state(simulation.machine(0));
    Machine away =
        simulation.machines().stream()
            .filter(
                it -> it.index() > 0 && !cluster.seats.view().group(0).seats().contains(it.name()))
            .findFirst()
            .orElseThrow();
    simulation.network().isolate(away);
    simulation.runFor(ofSeconds(5));
    cluster.author = byKeptProcess ? new User() : null;
    var removals =
        IntStream.range(0, 4_000)
            .mapToObj(room -> writer.set("rooms", Integer.class).remove(room))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture<?> all = CompletableFuture.allOf(removals);
    simulation.runUntil(ofSeconds(10), all::isDone);
    all.join();
    simulation.runFor(ofSeconds(10));

    // The others' memory is too small to hold these fences.
    Machine home =
        writer.homes("rooms").stream()
            .map(simulation::machine)
            .filter(it -> it.index() % 3 > 0)
            .findFirst()
            .orElseThrow();
    cluster.costs.put(home.name(), new Costs(ZERO, ZERO, ofMillis(2)));
    restart(home);
    return runUntilReady(home, 600);
  }

  private boolean runUntilReady(Machine machine, int seconds) {
    var ready = machine.node().part(StateService.class).whenReady();
    for (int second = 0; second < seconds && !ready.isDone(); second++) {
      simulation.runFor(ofSeconds(1));
    }
    simulation.runFor(ofMillis(200));
    return ready.isDone();
  }

  private void restart(Machine machine) {
    machine.kill();
    simulation.runFor(ofSeconds(1));
    machine.start();
  }

  private static State state(Machine machine) {
    return StateCluster.state(machine.node());
  }

  /** A kept process that never moves. */
  private static final class User implements Author {
    @Override
    public String name() {
      return "user/ada";
    }

    @Override
    public boolean beginWrite() {
      return true;
    }

    @Override
    public void endWrite() {}

    @Override
    public long token() {
      return 1;
    }

    @Override
    public void drawToken(Runnable then) {
      then.run();
    }

    @Override
    public boolean holdsName() {
      return true;
    }
  }
}
