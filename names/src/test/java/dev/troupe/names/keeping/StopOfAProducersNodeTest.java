package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N52. The node n1 of a kept producer is stopped while its rows wait for a slow consumer on n0,
 * which has room for them.
 */
class StopOfAProducersNodeTest {
  record Row(int number, Bytes padding) {}

  record SendRows(int count, int bytes) {}

  private final List<Integer> handled = new ArrayList<>();
  private final List<Reason> deaths = new ArrayList<>();
  private int sent;

  @Test
  void allArriveAndTheSuccessorStaysBehind() {
    SimulatedCluster cluster = sendRows(3, 110);
    stop(cluster, 1);
    producer(cluster).send(new SendRows(5, 0));

    assertThatAllAreHandled(cluster, 115);
  }

  @Test
  void theLossOfAThirdNodeCostsNone() {
    SimulatedCluster cluster = sendRows(3, 90);
    var _ = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(1));
    var _ = cluster.node(1).whenOutboxesAreEmpty();
    cluster.simulation().runFor(ofSeconds(1));
    var stopped = cluster.node(1).stopKeptProcesses();
    cluster.simulation().runFor(ofSeconds(2));
    cluster.machine(2).crash();
    cluster.simulation().runFor(ofSeconds(38));

    assertThat(stopped).isDone();
    assertThatAllAreHandled(cluster, 90);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void theSuccessorsOwnRowsAreNotDroppedIfItIsMovedAndWanted(int wantedFrom) {
    SimulatedCluster cluster = sendRows(5, 110);
    stop(cluster, 1);
    producer(cluster).send(new SendRows(5, 0));
    cluster.simulation().runFor(ofSeconds(10));
    Pid<SendRows> successor = cluster.await(producer(cluster).whereIs()).orElseThrow();
    var _ = producer(cluster).moveTo(successor.node().name().equals("n3") ? "n4" : "n3");
    cluster.simulation().runFor(ofMillis(500));
    cluster.node(wantedFrom).kept("producer", "main").send(new SendRows(5, 0));

    assertThatAllAreHandled(cluster, 120);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n2", "n3", "n4"})
  void norIfTheConsumerIsMoved(String to) {
    SimulatedCluster cluster = sendRows(5, 110);
    stop(cluster, 1);
    producer(cluster).send(new SendRows(5, 0));
    cluster.simulation().runFor(ofSeconds(5));
    var _ = cluster.node(0).kept("consumer", "main").moveTo(to);

    assertThatAllAreHandled(cluster, 115, Kept.MOVED);
  }

  @Test
  void norAreTheyLostIfTheyAreVeryHeavy() {
    SimulatedCluster cluster = sendRows(3, 160);
    stop(cluster, 1);

    assertThatAllAreHandled(cluster, 160);
  }

  private SimulatedCluster sendRows(int nodes, int count) {
    SimulatedCluster cluster = SimulatedCluster.start(1, nodes, this::declare);
    Pid<Object> consumer =
        cluster.await(cluster.node(0).kept("consumer", "main").start(Placement.on("n0")));
    var _ = cluster.node(0).processes().whenDown(consumer).thenAccept(deaths::add);
    cluster.await(producer(cluster).start(Placement.on("n1"))).send(new SendRows(count, 1_000_000));
    cluster.simulation().runFor(ofSeconds(1));
    return cluster;
  }

  private static void stop(SimulatedCluster cluster, int node) {
    var _ = cluster.node(node).drain();
    cluster.simulation().runFor(ofSeconds(1));
    var _ = cluster.node(node).whenOutboxesAreEmpty();
    cluster.simulation().runFor(ofSeconds(1));
    cluster.machine(node).crash();
  }

  private void assertThatAllAreHandled(SimulatedCluster cluster, int count, Reason... signals) {
    cluster.simulation().runFor(ofSeconds(count + 10));
    assertThat(deaths).containsExactly(signals);
    assertThat(handled).isEqualTo(IntStream.range(0, count).boxed().toList());
  }

  private static Kept<SendRows> producer(SimulatedCluster cluster) {
    return cluster.node(0).kept("producer", "main");
  }

  private void declare(WholeNode node) {
    List.of(Row.class, SendRows.class).forEach(node.cluster()::register);
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names()
        .keepAlive(
            "consumer", _ -> new Consumer(), options.withMailbox(new MailboxLimit(200, 192 << 20)));
    node.names()
        .<SendRows>keepAlive(
            "producer",
            _ ->
                (_, rows) -> {
                  for (int row = 0; row < rows.count(); row++) {
                    var padding = Bytes.copyOf(new byte[rows.bytes()]);
                    node.kept("consumer", "main").send(new Row(sent++, padding));
                  }
                },
            options);
  }

  private final class Consumer implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Row row) {
        self.processes().sleep(ofSeconds(1));
        handled.add(row.number());
      }
    }
  }
}
