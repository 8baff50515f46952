package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A drain ends when all is handed over, also after trouble that is too brief to cost a name. */
class DrainThroughAHiccupTest {
  private static final int COUNT = 100;
  private static final Duration HICCUP = ofMillis(1_200);

  private final List<KeepAlive<String>> rooms = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1, 5, node -> rooms.add(node.names().keepAlive("room", _ -> (_, _) -> {})));

  @Test
  void inCalm() {
    assertAllAreHandedOver(() -> {});
  }

  /** N7. */
  @Test
  void whenOrderedDuringAPause() {
    assertAllAreHandedOver(() -> cluster.node(0).simulated().pause(HICCUP));
  }

  /** N7. */
  @Test
  void whenBegunDuringABriefCut() {
    assertAllAreHandedOver(
        () -> {
          var cut = cluster.simulation().network().isolate(cluster.machine(0));
          cluster.simulation().runFor(HICCUP);
          cluster.simulation().after(ofMillis(200), cut::heal);
        });
  }

  /** The cut ends the stream, and with it the offer of the only other host. It costs no name. */
  @Test
  void whenTheOnlyHeirIsCutOffForSomeSeconds() {
    KeepAlive<String> here = declareRareKindOn(0);
    declareRareKindOn(1);
    cluster.await(here.get("a").start(Placement.NEAR_CALLER));
    var cut =
        cluster
            .simulation()
            .network()
            .cut(List.of(List.of(cluster.machine(0)), List.of(cluster.machine(1))));
    cluster.simulation().runFor(ofSeconds(6));
    cluster.simulation().after(ofSeconds(4), cut::heal);

    cluster.await(cluster.node(0).drain());

    assertThat(here.localCount()).as("still on the drained node").isZero();
  }

  @Test
  void butNotForEverIfTheOnlyHeirIsDead() {
    KeepAlive<String> here = declareRareKindOn(0);
    declareRareKindOn(1);
    cluster.await(here.get("a").start(Placement.NEAR_CALLER));
    cluster.machine(1).crash();
    cluster.simulation().runFor(ofSeconds(2));

    CompletableFuture<?> drained = cluster.node(0).drain();
    cluster.simulation().runFor(ofSeconds(40));

    assertThat(drained).isCompletedExceptionally();
    assertThat(drained.exceptionNow()).hasMessageContainingAll("'rare'", "n1");
  }

  /** N7. It says that it has left something behind, and works once the next owner is back. */
  @Test
  void aDrainFailsIfTheOnlyHeirHasLongBeenCutOff() {
    KeepAlive<String> here = declareRareKindOn(0);
    declareRareKindOn(1);
    cluster.await(here.get("a").start(Placement.NEAR_CALLER));
    var cut =
        cluster
            .simulation()
            .network()
            .cut(List.of(List.of(cluster.machine(0)), List.of(cluster.machine(1))));
    cluster.simulation().runFor(ofSeconds(60));

    CompletableFuture<?> drained = cluster.node(0).drain();
    cluster.simulation().runFor(ofSeconds(1));
    assertThat(drained).isCompletedExceptionally();

    cut.heal();
    cluster.simulation().runFor(ofSeconds(10));
    cluster.await(cluster.node(0).drain());
    assertThat(here.localCount()).as("still on the drained node").isZero();
  }

  @Test
  void aKindThatNoOtherNodeHostsIsNoFailure() {
    KeepAlive<String> here = declareRareKindOn(0);
    cluster.await(here.get("a").start(Placement.NEAR_CALLER));
    cluster.machine(1).crash();
    cluster.simulation().runFor(ofSeconds(60));

    cluster.await(cluster.node(0).drain());

    assertThat(here.localCount()).isOne();
  }

  private KeepAlive<String> declareRareKindOn(int node) {
    return cluster.node(node).names().keepAlive("rare", _ -> (_, _) -> {});
  }

  private void assertAllAreHandedOver(Runnable hiccup) {
    KeepAlive<String> here = rooms.getFirst();
    cluster.await(
        CompletableFuture.allOf(
            IntStream.range(0, COUNT)
                .mapToObj(id -> here.get("" + id).start(Placement.NEAR_CALLER))
                .toArray(CompletableFuture<?>[]::new)));
    cluster.simulation().runFor(ofSeconds(1));

    hiccup.run();
    cluster.await(cluster.node(0).drain());
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(here.localCount()).as("still on the drained node").isZero();
  }
}
