package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network;
import dev.troupe.names.Registration;
import dev.troupe.names.lock.Hold;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N950. A holder on n3 has a rival on n0, which is then cut off along with n1. */
class RivalsOfAHolderTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 5, _ -> {});
  private final Network network = cluster.simulation().network();
  private final Pid<Object> holder = spawn(3);

  @BeforeEach
  void openTheLeases() {
    cluster.await(register(0, "one", spawn(0)));
    cluster.await(register(3, "other", spawn(3)));
    cluster.simulation().runFor(ofSeconds(1));
  }

  @Test
  void theRivalTakesNoSeatThatTheHolderHasYetToClaim() {
    var apart = network.cut(List.of(List.of(cluster.machine(3)), List.of(cluster.machine(4))));
    assertThat(cluster.await(register(3, "prize", holder))).isInstanceOf(Registration.Held.class);
    applyAndVanish();
    apart.heal();

    assertThatTheHolderLives();
  }

  @Test
  void aClaimDoesNotWinBeforeASlowSeatHasToldOfAnyRival() {
    var slow = network.cutOneWay(List.of(cluster.machine(4)), List.of(cluster.machine(3)));
    var outcome = register(3, "prize", holder);
    cluster.simulation().runFor(ofMillis(500));

    assertThat(outcome).isNotDone();
    slow.heal();
    assertThat(cluster.await(outcome)).isInstanceOf(Registration.Held.class);
  }

  @Test
  void norWhileARivalThatHasBeenCutOffStillHasASeat() {
    network.cut(
        List.of(
            List.of(cluster.machine(0)),
            List.of(cluster.machine(1), cluster.machine(2), cluster.machine(3))));
    var rival = cluster.machine(0).node().part(NamesProtocol.class);
    rival.rpc.soon(() -> rival.holder.claim(new Claimant("/prize")));
    cluster.simulation().runFor(ofMillis(50));
    network.isolate(cluster.machine(0));

    var outcome = register(3, "prize", holder);
    cluster.simulation().runFor(ofMillis(2700));
    assertThat(outcome).isNotDone();
    assertThat(cluster.await(outcome)).isInstanceOf(Registration.Held.class);
  }

  /** The rival hears no answer, and so gives nothing back. */
  private void applyAndVanish() {
    network.cutOneWay(
        List.of(cluster.machine(1), cluster.machine(2), cluster.machine(3), cluster.machine(4)),
        List.of(cluster.machine(0)));
    var _ = register(0, "prize", spawn(0));
    cluster.simulation().runFor(ofMillis(50));
    network.isolate(cluster.machine(0), cluster.machine(1));
  }

  private void assertThatTheHolderLives() {
    var down = cluster.node(3).processes().whenDown(holder);
    cluster.simulation().runFor(ofSeconds(8));
    assertThat(down).isNotDone();
  }

  private Pid<Object> spawn(int node) {
    return cluster.node(node).processes().spawn((_, _) -> {});
  }

  private CompletableFuture<Registration<Object>> register(int node, String name, Pid<Object> pid) {
    return cluster.node(node).names().name(name, Object.class).register(pid);
  }

  private record Claimant(String name) implements Hold.Owner {
    @Override
    public void onWon(Memory memory, @Nullable NodeId previous) {}

    @Override
    public void onRefused() {}

    @Override
    public void onLost() {}
  }
}
