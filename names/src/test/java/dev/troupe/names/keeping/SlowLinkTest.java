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
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * N65. Rows by name wait on n1 for consumers on n0, and the link between the two carries only a few
 * megabytes a second. Nothing fails.
 */
class SlowLinkTest {
  record Row(int number, Bytes padding) {}

  /** If there is a pid, they go to that, after a greeting by name. */
  record SendRows(String kind, int count, List<Pid<Object>> pid) {
    SendRows(String kind, int count) {
      this(kind, count, List.of());
    }
  }

  private final List<Integer> handled = new ArrayList<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, this::declare);
  private Duration perRow = ofMillis(200);
  private int sent;

  @Test
  void aDrainLosesNoneOfTheLastSends() {
    perRow = ofMillis(500);
    start("large").send(new SendRows("large", 480));
    cluster.simulation().runFor(ofSeconds(1));
    var drain = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(40));
    assertThat(drain).isCompleted();

    assertThatAllAreHandled(480);
  }

  @Test
  void norDoesAStopOfAProducerThatIsWatched() {
    Pid<SendRows> producer = start("large");
    cluster.node(0).kept("large", "main").send(producer);
    cluster.simulation().runFor(ofSeconds(1));
    producer.send(new SendRows("large", 480));
    cluster.simulation().runFor(ofSeconds(1));
    var _ = cluster.node(1).kept("producer", "main").stop();

    assertThatAllAreHandled(480);
  }

  @Test
  void norDoesAHolderThatHasStalled() {
    perRow = ofSeconds(35);
    start("large").send(new SendRows("large", 480));
    cluster.simulation().runFor(ofSeconds(10));
    perRow = ofMillis(200);

    assertThatAllAreHandled(480);
  }

  @Test
  void noneIsLostOfRowsThatAreSpreadOverManyNames() {
    spreadRows();

    cluster.simulation().runFor(ofSeconds(60));
    assertThat(handled).hasSize(400).doesNotHaveDuplicates();
    for (int name = 0; name < 100; name++) {
      assertThat(handled).containsSubsequence(name, name + 100, name + 200, name + 300);
    }
  }

  @Test
  void aLightMessageDoesNotWaitForTheirTurns() {
    cluster.await(cluster.node(0).kept("large", "idle").start(Placement.on("n0")));
    spreadRows();
    cluster.simulation().runFor(ofSeconds(2));
    cluster.node(1).kept("large", "idle").send(new Row(-1, Bytes.copyOf(new byte[100])));

    cluster.simulation().runFor(ofSeconds(4));
    assertThat(handled).contains(-1).hasSizeLessThan(400);
  }

  /** N89. The producer has found its consumer, and fills the stream whenever that has cleared. */
  @Test
  void manySmallBacklogsGetThroughBesideABulkSender() {
    perRow = ofMillis(1);
    List<Integer> small = IntStream.range(-200, 0).boxed().toList();
    for (int row : small) {
      cluster.await(cluster.node(0).kept("large", "c" + row).start(Placement.on("n0")));
    }
    Pid<SendRows> producer = start("large");
    producer.send(new SendRows("large", 1));
    cluster.simulation().runFor(ofSeconds(2));
    producer.send(new SendRows("large", 480));
    cluster.simulation().runFor(ofSeconds(1));
    for (int row : small) {
      cluster.node(1).kept("large", "c" + row).send(new Row(row, Bytes.copyOf(new byte[8000])));
    }

    cluster.simulation().runFor(ofSeconds(5));
    assertThat(handled).containsAll(small).doesNotContain(480);
  }

  /** These go by pid, behind a greeting by name. */
  @Test
  void noneIsLostThatWaitedBehindAnotherSend() {
    Pid<SendRows> producer = start("large");
    Kept<Object> consumer = cluster.node(0).kept("large", "main");
    producer.send(
        new SendRows("large", 480, List.of(cluster.await(consumer.whereIs()).orElseThrow())));

    assertThatAllAreHandled(480);
  }

  @Test
  void norIfTheirSenderEndsMeanwhile() {
    Pid<SendRows> producer = start("large");
    Kept<Object> consumer = cluster.node(0).kept("large", "main");
    producer.send(
        new SendRows("large", 480, List.of(cluster.await(consumer.whereIs()).orElseThrow())));
    cluster.simulation().runFor(ofSeconds(2));
    var _ = cluster.node(1).kept("producer", "main").stop();

    assertThatAllAreHandled(480);
  }

  @Test
  void norOfACrowdWhoseRowsAllWaitForOneLookUp() {
    perRow = ofMillis(1);
    start("large");
    Kept<Row> consumer = cluster.node(1).kept("large", "main");
    Bytes padding = Bytes.copyOf(new byte[200 << 10]);

    for (int sender = 0; sender < 300; sender++) {
      var row = new Row(sender, padding);
      var _ = cluster.spawn(1, _ -> consumer.send(row));
    }

    cluster.simulation().runFor(ofSeconds(120));
    assertThat(handled.size()).isEqualTo(300);
  }

  @Test
  void norOfACrowdThatSendsThemByPid() {
    perRow = ofMillis(1);
    start("large");
    Pid<Row> consumer =
        cluster.await(cluster.node(1).<Row>kept("large", "main").whereIs()).orElseThrow();
    Bytes padding = Bytes.copyOf(new byte[200 << 10]);

    for (int sender = 0; sender < 300; sender++) {
      var row = new Row(sender, padding);
      var _ = cluster.spawn(1, _ -> consumer.send(row));
    }

    cluster.simulation().runUntil(ofSeconds(120), () -> handled.size() == 300);
  }

  private void spreadRows() {
    for (int name = 0; name < 100; name++) {
      cluster.await(cluster.node(0).kept("large", "c" + name).start(Placement.on("n0")));
    }
    start("large").send(new SendRows("spread", 400));
  }

  private Pid<SendRows> start(String kind) {
    cluster.await(cluster.node(0).kept(kind, "main").start(Placement.on("n0")));
    Kept<SendRows> producer = cluster.node(0).kept("producer", "main");
    Pid<SendRows> pid = cluster.await(producer.start(Placement.on("n1")));
    var _ = cluster.simulation().network().delay(cluster.machine(1), ofMillis(150));
    return pid;
  }

  private void assertThatAllAreHandled(int count) {
    cluster.simulation().runFor(perRow.multipliedBy(count).plusSeconds(40));
    assertThat(handled).hasSize(count).isEqualTo(IntStream.range(0, count).boxed().toList());
  }

  private void declare(WholeNode node) {
    List.of(Row.class, SendRows.class).forEach(node.cluster()::register);
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names().keepAlive("large", _ -> new Consumer(), options);
    node.names().<SendRows>keepAlive("producer", _ -> (_, rows) -> send(node, rows), options);
  }

  private void send(WholeNode node, SendRows rows) {
    if (rows.kind().equals("spread")) {
      for (int row = 0; row < rows.count(); row++) {
        node.kept("large", "c" + row % 100).send(new Row(row, Bytes.copyOf(new byte[128_000])));
      }
      return;
    }
    Kept<Object> consumer = node.kept(rows.kind(), "main");
    Recipient<Object> to = consumer;
    if (!rows.pid().isEmpty()) {
      consumer.send("hello");
      to = rows.pid().getFirst();
    }
    for (int row = 0; row < rows.count(); row++) {
      to.send(new Row(sent++, Bytes.copyOf(new byte[128_000])));
    }
  }

  private final class Consumer implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Row row) {
        self.processes().sleep(perRow);
        handled.add(row.number());
      } else if (message instanceof Pid<?> producer) {
        var _ = self.monitor(producer);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {}
  }
}
