package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What it costs to wait for names through a fault, and how soon the wait ends. */
class WaitingTest {
  private static final int CROWD = 5_000;

  private int handled;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 5, node -> node.names().keepAlive("room", _ -> room()));
  private final Simulation simulation = cluster.simulation();

  @Test
  void aKilledNodeIsNoticedAtOnceButItsNamesWaitQuietlyForTheirLeases() {
    startCrowdOn(1);
    long death = simulation.now();
    cluster.machine(1).kill();
    simulation.runFor(ofSeconds(1));

    var reached = forAll(id -> room(0, id).reach());
    simulation.runFor(ofMillis(500));
    assertThat(bytesSentBy(0, ofSeconds(1))).isLessThan(2 * CROWD);
    assertThat(reached).noneMatch(CompletableFuture::isDone);

    reached.forEach(cluster::await);
    assertThat(since(death)).isBetween(ofMillis(2_700), ofMillis(3_800));
  }

  @Test
  void aWaitThroughACutEndsWithTheCut() {
    startCrowdOn(1);
    Damage cut = simulation.network().isolate(cluster.machine(0));
    simulation.runFor(ofSeconds(4));
    var reached = forAll(id -> room(0, id).reach());
    simulation.runFor(ofSeconds(20));
    room(0, 0).send(1);
    simulation.runFor(ofMillis(100));

    long heal = simulation.now();
    cut.heal();
    simulation.runUntil(ofSeconds(5), () -> handled == 1);
    reached.forEach(cluster::await);
    assertThat(since(heal)).isLessThan(ofMillis(1_200));
  }

  @Test
  void aLiveSendDoesNotStandBehindThoseOfARecovery() {
    startCrowdOn(1);
    cluster.await(room(2, -1).start(Placement.NEAR_CALLER));
    cluster.node(1).simulated().pause(ofSeconds(2));
    Runnable sendToAll = () -> IntStream.range(0, CROWD).forEach(id -> room(0, id).send(1));
    cluster.node(0).simulated().execute(() -> WorkClass.RECOVERY.run(sendToAll));
    simulation.runFor(ofMillis(50));

    room(0, -1).send(1);

    simulation.runUntil(ofMillis(150), () -> handled == 1);
  }

  @Test
  void lookUpsThatWaitForASilentNodeDoNotHoldUpOthers() {
    startCrowdOn(1);
    cluster.await(room(2, -1).start(Placement.NEAR_CALLER));
    cluster.node(1).simulated().pause(ofSeconds(2));
    var stuck = forAll(id -> room(0, id).reach());

    long asked = simulation.now();
    Pid<Integer> other = cluster.await(room(0, -1).reach());

    assertThat(other.node().name()).isEqualTo("n2");
    assertThat(since(asked)).isLessThan(ofMillis(1_500));
    assertThat(stuck).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void searchesDoNotWaitForTheStreamOfAnHeirThatHasDiedToo() {
    startCrowdOn(1);
    long death = simulation.now();
    cluster.machine(1).crash();
    simulation.runFor(ofMillis(2_600));
    cluster.machine(2).crash();
    simulation.runFor(ofMillis(500));

    forAll(id -> room(0, id).reach()).forEach(cluster::await);

    assertThat(since(death)).isLessThan(ofMillis(4_800));
  }

  @Test
  void aRestartWithinASecondCostsNoMoreThanTheLease() {
    startCrowdOn(1);
    long death = simulation.now();
    cluster.machine(1).kill();
    simulation.runFor(ofMillis(900));
    cluster.machine(1).start();

    forAll(id -> room(0, id).reach()).forEach(cluster::await);

    assertThat(since(death)).isLessThan(ofMillis(3_800));
  }

  private void startCrowdOn(int node) {
    forAll(id -> room(node, id).start(Placement.NEAR_CALLER)).forEach(cluster::await);
    simulation.runFor(ofSeconds(2));
  }

  private long bytesSentBy(int node, Duration time) {
    long before = cluster.node(node).simulated().bytesSent();
    simulation.runFor(time);
    return cluster.node(node).simulated().bytesSent() - before;
  }

  private Duration since(long time) {
    return Duration.ofNanos(simulation.now() - time);
  }

  private static <T> List<CompletableFuture<T>> forAll(IntFunction<CompletableFuture<T>> request) {
    return IntStream.range(0, CROWD).mapToObj(request).toList();
  }

  private Kept<Integer> room(int seenFrom, int id) {
    return cluster.node(seenFrom).kept("room", "" + id);
  }

  private Behavior<Integer> room() {
    return (_, _) -> handled++;
  }
}
