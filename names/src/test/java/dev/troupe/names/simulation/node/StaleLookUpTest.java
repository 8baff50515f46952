package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Name;
import dev.troupe.names.Registration;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * N10. A node comes back from a cut with an old view, in which it still has a seat. One other seat
 * has a leftover grant for a node that has let the name go. Those two are no majority any more.
 */
class StaleLookUpTest {
  private static final int FORMER_HOLDER = 0;
  private static final int HOLDER = 1;
  private static final int LEFTOVER = 2;
  private static final int STALE = 3;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, ofSeconds(5), _ -> {});
  private String text = "";

  @Test
  void withoutALeftoverGrantAHeldNameIsNotCalledVacant() {
    assertNotCalledVacant(false);
  }

  @Test
  @KnownBug("N10")
  void norIsItWithOne() {
    assertNotCalledVacant(true);
  }

  private void assertNotCalledVacant(boolean leftover) {
    simulation.start(cluster, 4);
    cluster.awaitReady();
    text = aNameWithoutASeatOn("n" + FORMER_HOLDER);
    Network.Damage isolation = simulation.network().isolate(cluster.machine(STALE));
    simulation.runUntil(ofSeconds(60), () -> !name(HOLDER).replicaGroup().contains("n" + STALE));
    simulation.runFor(ofSeconds(10));

    Pid<String> former = registerOn(FORMER_HOLDER);
    simulation.runFor(ofSeconds(1));
    if (leftover) {
      cut(FORMER_HOLDER, LEFTOVER);
    }
    cluster.await(name(FORMER_HOLDER).unregister(former));
    Pid<String> holder = registerOn(HOLDER);

    // It is in touch with the others a second before it has worked through the news.
    cut(STALE, HOLDER);
    cluster.node(STALE).simulated().holdUp("membership", ofSeconds(1));
    isolation.heal();
    CompletableFuture<Optional<Pid<String>>> found = name(STALE).whereIs();
    CompletableFuture<Reason> down = cluster.node(STALE).processes().whenDown(name(STALE));
    simulation.runFor(ofMillis(900));

    assertThat(cluster.await(name(HOLDER).whereIs())).contains(holder);
    assertThat(found.exceptionally(_ -> null).getNow(null)).isNotEqualTo(Optional.empty());
    assertThat(down.getNow(null)).isNotEqualTo(Reason.NO_PROCESS);
  }

  private String aNameWithoutASeatOn(String node) {
    return IntStream.range(0, 1000)
        .mapToObj(number -> "leader-" + number)
        .filter(it -> !cluster.node(0).names().name(it, String.class).replicaGroup().contains(node))
        .findFirst()
        .orElseThrow();
  }

  private Pid<String> registerOn(int node) {
    Pid<String> pid = cluster.node(node).processes().spawn((_, _) -> {});
    assertThat(cluster.await(name(node).register(pid))).isInstanceOf(Registration.Held.class);
    return pid;
  }

  private void cut(int one, int other) {
    var _ =
        simulation
            .network()
            .cut(List.of(List.of(cluster.machine(one)), List.of(cluster.machine(other))));
  }

  private Name<String> name(int seenFrom) {
    return cluster.node(seenFrom).names().name(text, String.class);
  }
}
