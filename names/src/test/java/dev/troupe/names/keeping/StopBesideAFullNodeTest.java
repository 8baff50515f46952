package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Bytes;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N52. The node of a kept producer is stopped while its rows wait for a slow consumer on n0. Other
 * processes have used some of that node's budget, which is 256 MiB.
 */
class StopBesideAFullNodeTest {
  private static final int ROWS = 50;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, this::declare);
  private final List<Reason> deaths = new ArrayList<>();
  private boolean offers;
  private int accepted;
  private int handled;

  @ParameterizedTest
  @ValueSource(ints = {0, 140, 190})
  void noRowIsLostIfTheyFitBelowTheBrim(int megabytesUsed) {
    stopTheProducersNode(megabytesUsed);

    assertThat(deaths).isEmpty();
    assertThat(handled).isEqualTo(ROWS);
  }

  /** As rows by pid do. */
  @Test
  void thoseThatDoNotFitOverflowTheNode() {
    stopTheProducersNode(230);

    assertThat(deaths).isNotEmpty().containsOnly(Reason.MAILBOX_OVERFLOW);
  }

  @Test
  void ifTheyAreOfferedTheyEndNoProcessAndNoneThatWasAcceptedIsLost() {
    offers = true;

    stopTheProducersNode(230);

    assertThat(deaths).isEmpty();
    assertThat(handled).isEqualTo(accepted).isPositive();
  }

  /** A node that is told to stop drains for a minute at most. */
  private void stopTheProducersNode(int megabytesUsed) {
    for (int used = 0; used < megabytesUsed; used += 10) {
      Pid<Bytes> busy =
          cluster.node(0).processes().spawn((self, _) -> self.processes().sleep(ofSeconds(600)));
      var _ = cluster.node(0).processes().whenDown(busy).thenAccept(deaths::add);
      busy.send(Bytes.copyOf(new byte[0]));
      busy.send(Bytes.copyOf(new byte[10_000_000]));
    }
    Kept<Object> consumer = cluster.node(0).kept("consumer", "main");
    Pid<Object> pid = cluster.await(consumer.start(Placement.on("n0")));
    var _ = cluster.node(0).processes().whenDown(pid).thenAccept(deaths::add);
    Kept<String> producer = cluster.node(0).kept("producer", "main");
    cluster.await(producer.start(Placement.on("n1"))).send("go");
    cluster.simulation().runFor(ofSeconds(1));

    var _ = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(60));
    var _ = cluster.node(1).whenOutboxesAreEmpty();
    cluster.simulation().runFor(ofSeconds(1));
    cluster.simulation().runFor(ofSeconds(1));
    cluster.machine(1).crash();
    cluster.simulation().runFor(ofSeconds(120));
  }

  private void declare(WholeNode node) {
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names()
        .keepAlive(
            "consumer",
            _ ->
                (self, _) -> {
                  self.processes().sleep(ofSeconds(3));
                  handled++;
                },
            options.withMailbox(new MailboxLimit(200, 64 << 20)));
    node.names()
        .keepAlive(
            "producer",
            _ ->
                (_, _) -> {
                  for (int row = 0; row < ROWS; row++) {
                    Kept<Object> consumer = node.kept("consumer", "main");
                    Bytes bytes = Bytes.copyOf(new byte[1_000_000]);
                    if (!offers) {
                      consumer.send(bytes);
                    } else if (consumer.offer(bytes, ofMillis(400))) {
                      accepted++;
                    }
                  }
                },
            options);
  }
}
