package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.NameUnavailableException;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.resource.Release;
import dev.troupe.names.resource.Resource;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.process.NodeId;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** N39. Only the last node hosts reports, and a deploy drops them. */
class RetiringAKindTest {
  private static final int NODES = 5;
  private static final int HOST = NODES - 1;
  private static final int REPORTS = 300;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1, NODES, node -> node.names().keepAlive("reporter", _ -> (_, _) -> {}));

  /** One more name is held only for its resource, and so is in no ledger. */
  @BeforeEach
  void startReports() {
    hostReports();
    cluster.simulation().runFor(ofSeconds(5));
    cluster.await(cluster.node(0).kept("reporter", "ada").start());
    IntStream.range(0, REPORTS)
        .mapToObj(id -> cluster.node(HOST).kept("report", "" + id).start())
        .toList()
        .forEach(cluster::await);
    cluster.await(cluster.node(0).resources().locate("report", "dormant", null));
    cluster.simulation().runFor(ofSeconds(1));
  }

  @Test
  void theReplicasForgetItsNamesAndNoOthers() {
    restartWithoutReports(IntStream.of(HOST));

    retireReports();

    cluster.simulation().runFor(ofSeconds(20));
    for (int node = 0; node < NODES; node++) {
      var names = (NamesService) cluster.node(node).resources();
      assertThat(cluster.await(names.counts()).replicated()).isOne();
    }
    assertThat(cluster.await(cluster.node(0).kept("reporter", "ada").whereIs())).isPresent();
  }

  @Test
  void noneComesBackIfItIsRetiredJustAfterARestartOfAllAndDeclaredAgain() {
    restartWithoutReports(IntStream.range(0, NODES));

    retireReports();

    hostReports();
    cluster.simulation().runFor(ofSeconds(40));
    assertThat(cluster.node(HOST).localCount("report")).isZero();
    cluster.await(cluster.node(HOST).kept("report", "1").start());
  }

  @Test
  void aKindThatIsHostedIsLeftAlone() {
    assertThatThrownBy(this::retireReports)
        .hasCauseInstanceOf(NameUnavailableException.class)
        .hasMessageContaining("still hosts it");

    cluster.simulation().runFor(ofSeconds(5));
    assertThat(cluster.node(HOST).localCount("report")).isEqualTo(REPORTS);
  }

  @Test
  void soIsOneWhoseHostIsCutOff() {
    var cut = cluster.simulation().network().isolate(cluster.machine(HOST));
    cluster.simulation().runFor(ofSeconds(10));

    assertThatThrownBy(this::retireReports).hasMessageContaining("out of reach");

    cut.heal();
    cluster
        .simulation()
        .runUntil(ofSeconds(30), () -> cluster.node(HOST).localCount("report") == REPORTS);
  }

  private void retireReports() {
    cluster.await(cluster.node(0).names().retireKind("report"));
  }

  private void restartWithoutReports(IntStream nodes) {
    var machines = nodes.mapToObj(cluster::machine).toList();
    machines.forEach(machine -> machine.kill());
    machines.forEach(machine -> machine.start());
    cluster.awaitReady();
  }

  private void hostReports() {
    cluster
        .node(HOST)
        .resources()
        .keepAlive("report", new Needed(), _ -> (_, _) -> {}, KeepAliveOptions.DEFAULT);
  }

  /** A resource that always needs its name. */
  private static final class Needed implements Resource, Resource.Factory<Needed> {
    @Override
    public Needed onHeld(Ownership ownership, @Nullable NodeId previous) {
      ownership.onReady();
      return this;
    }

    @Override
    public boolean isDrained() {
      return true;
    }

    @Override
    public boolean needsName() {
      return true;
    }

    @Override
    public boolean mayMove() {
      return true;
    }

    @Override
    public void onReleased(Release release) {}
  }
}
