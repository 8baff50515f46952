package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.process.Pid;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O1522. The first of three nodes yields its kept processes. */
class YieldingTest {
  private static final int BATCH = 30;
  private static final int MANY = 2000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, _ -> {});
  private final NamesService yielding = (NamesService) cluster.node(0).resources();
  private final List<Boolean> drains = new ArrayList<>();
  private int started;
  private int handled;

  @BeforeEach
  void yieldSome() {
    for (int node = 0; node < 3; node++) {
      cluster.node(node).names().keepAlive("report", _ -> (_, _) -> handled++);
    }
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(hostedOfAnotherBatch()).isPositive();
    yielding.onDrain(drains::add);

    yielding.yieldKeptProcesses();
    cluster.simulation().runUntil(ofSeconds(5), () -> hostedOn(1) + hostedOn(2) == BATCH);
  }

  /** Others would take it to have no subscribers left. */
  @Test
  void itHostsNothingButAnnouncesNoDrain() {
    assertThat(hostedOfAnotherBatch()).isZero();
    assertThat(drains).isEmpty();

    yielding.callOffYielding();
    assertThat(hostedOfAnotherBatch()).isPositive();
  }

  /** R1820. */
  @Test
  void itIsSlowerThanADrainUntilOneBegins() {
    hostMany();

    yielding.yieldKeptProcesses();
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(MANY - hostedOn(0)).isBetween(400, 800);

    var _ = cluster.node(0).drain();
    cluster.simulation().runUntil(ofSeconds(5), () -> hostedOn(0) == 0);
  }

  @Test
  void theLongerMovesTakeTheFewerItBegins() {
    hostMany();
    var _ = cluster.simulation().network().delay(cluster.machine(0), ofMillis(200));

    yielding.yieldKeptProcesses();

    for (int look = 0; look < 100; look++) {
      cluster.simulation().runFor(ofMillis(100));
      int running = hostedOn(0) + hostedOn(1) + hostedOn(2);
      assertThat(BATCH + MANY - running).isLessThanOrEqualTo(64);
    }
    assertThat(hostedOn(0)).isLessThan(MANY - 200);
  }

  /** R2730. Each round trip takes 0.1 s, as on a node with full cores. */
  @Test
  void thoseThatHaveCostAsMuchAsAMoveLeaveAtOnceAndTheOthersOnlyTrickleAway() {
    hostMany();
    var _ = cluster.simulation().network().delay(cluster.machine(0), ofMillis(50));
    sendToEach(0, MANY, 20);
    yielding.yieldKeptProcesses();
    cluster.simulation().runFor(ofMillis(100));

    sendToEach(0, MANY / 2, 5);
    sendToEach(MANY / 2, MANY, 1);
    cluster.simulation().runFor(ofSeconds(3));

    assertThat(hostedOn(0)).isBetween(MANY / 2 - 350, MANY / 2);
    yielding.holdYielding(true);
    assertThat(IntStream.range(0, MANY / 2)).noneMatch(this::isOnTheFirst);
    assertThat(handled).isEqualTo(MANY * 23);
  }

  @Test
  void noneLeavesWhileItIsHeld() {
    hostMany();
    yielding.yieldKeptProcesses();
    yielding.holdYielding(true);
    cluster.simulation().runFor(ofSeconds(1));
    sendToEach(0, MANY, 5);
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(hostedOn(0)).isEqualTo(MANY);

    yielding.holdYielding(false);
    cluster.simulation().runUntil(ofSeconds(5), () -> hostedOn(0) == 0);
  }

  /** R2730. */
  @Test
  void itGetsItsShareBackOnceItHasHostedAgainForAMinute() {
    yielding.callOffYielding();
    cluster.simulation().runFor(ofSeconds(30));
    yielding.yieldKeptProcesses();
    cluster.simulation().runFor(ofSeconds(60));
    yielding.callOffYielding();

    cluster.simulation().runFor(ofSeconds(55));
    assertThat(hostedOn(0)).isZero();
    cluster.simulation().runFor(ofSeconds(60));
    assertThat(hostedOn(0)).isBetween(BATCH / 3 - 2, BATCH / 3 + 2);
  }

  @Test
  void aLossPutsThatOffForAnotherMinute() {
    yielding.callOffYielding();
    cluster.simulation().runFor(ofSeconds(30));
    var cut = cluster.simulation().network().isolate(cluster.machine(0));
    cluster.simulation().runFor(ofSeconds(5));
    cut.heal();

    cluster.simulation().runFor(ofSeconds(50));
    assertThat(hostedOn(0)).isZero();
    cluster.simulation().runUntil(ofSeconds(60), () -> hostedOn(0) >= BATCH / 3 - 2);
  }

  @Test
  void oneWhoseWorkNeverEndsStaysAndLosesNothing() {
    yielding.callOffYielding();
    for (int node = 0; node < 3; node++) {
      cluster
          .node(node)
          .names()
          .<String>keepAlive(
              "poll", _ -> (self, _) -> self.onComplete(new CompletableFuture<>(), _ -> {}));
    }
    cluster.simulation().runFor(ofSeconds(1));
    Kept<String> poll = cluster.node(0).kept("poll", "long");
    Pid<String> before = cluster.await(poll.start(Placement.NEAR_CALLER));
    poll.send("wait");

    yielding.yieldKeptProcesses();
    cluster.simulation().runFor(ofSeconds(100));
    yielding.callOffYielding();
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(cluster.await(poll.reach())).isEqualTo(before);
  }

  @Test
  void aDrainThatIsCalledOffDoesNotEndIt() {
    cluster.await(cluster.node(0).drain());
    cluster.node(0).callOffDrain();

    assertThat(hostedOfAnotherBatch()).isZero();
  }

  @Test
  void norDoesItsEndCallOffADrain() {
    cluster.await(cluster.node(0).drain());
    yielding.callOffYielding();

    assertThat(hostedOfAnotherBatch()).isZero();
  }

  private void hostMany() {
    yielding.callOffYielding();
    cluster.await(
        CompletableFuture.allOf(
            IntStream.range(0, MANY)
                .mapToObj(
                    id -> cluster.node(0).kept("report", "many" + id).start(Placement.NEAR_CALLER))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private void sendToEach(int from, int to, int messages) {
    for (int i = from * messages; i < to * messages; i++) {
      cluster.node(0).<String>kept("report", "many" + i / messages).send("post");
    }
    cluster.simulation().runFor(ofMillis(100));
  }

  private boolean isOnTheFirst(int id) {
    Pid<?> pid = cluster.await(cluster.node(0).kept("report", "many" + id).reach());
    return pid.node().name().equals(cluster.machine(0).name());
  }

  private int hostedOfAnotherBatch() {
    cluster.simulation().runFor(ofSeconds(1));
    IntStream.range(0, BATCH)
        .forEach(_ -> cluster.await(cluster.node(0).kept("report", "r" + started++).start()));
    return hostedOn(0);
  }

  private int hostedOn(int node) {
    return cluster.node(node).localCount("report");
  }
}
