package dev.troupe.names.keeping;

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
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * N47. Kept producers are passivated while their rows wait for busy consumers on n0. Each mailbox
 * could take its rows, but 300 weigh more than that node's budget. Nothing fails.
 */
class ManySlowConsumersTest {
  record Job(int rows, boolean offered) {}

  record Busy(int seconds) {}

  record Watch(Pid<Object> producer) {}

  private static final int ROW_BYTES = 1_000_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, this::declare);
  private final List<Reason> deaths = new ArrayList<>();
  private final List<Reason> signals = new ArrayList<>();
  private final List<Integer> rowsBeforeSignals = new ArrayList<>();
  private int busySeconds = 15;
  private int handled;

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true"})
  void offeredRowsEndNoConsumer(int nodes, boolean watched) {
    run(10, new Job(30, true), nodes, watched);

    assertThat(deaths).isEmpty();
    assertThat(handled).isEqualTo(300);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true"})
  void norDoThoseOfVeryManyProducers(int nodes, boolean watched) {
    run(300, new Job(1, true), nodes, watched);

    assertThat(deaths).isEmpty();
    assertThat(handled).isEqualTo(300);
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void watchersStillGetTheTrueReasonWhileTheRowsFitBelowTheBrim(int nodes) {
    run(6, new Job(30, false), nodes, true);

    assertThat(handled).isEqualTo(180);
    assertThat(signals).hasSize(6).doesNotContain(Reason.NO_CONNECTION);
  }

  /** N2. Rows that the node cannot hold overflow it, as they would by pid. */
  @Test
  void beyondTheBrimEachWatcherEitherOverflowsOrGetsTheTrueReason() {
    run(10, new Job(30, false), 1, true);

    assertThat(deaths).isNotEmpty().containsOnly(Reason.MAILBOX_OVERFLOW);
    assertThat(signals).hasSize(10 - deaths.size()).doesNotContain(Reason.NO_CONNECTION);
    assertThat(rowsBeforeSignals).hasSameSizeAs(signals).containsOnly(30);
  }

  @Test
  void offersBeyondTheBrimLeaveAllWatchersTheTrueReason() {
    run(10, new Job(30, true), 1, true);

    assertThat(signals).hasSize(10).doesNotContain(Reason.NO_CONNECTION);
  }

  @Test
  void aStopOfTheProducersNodeLosesNoRow() {
    stopBesideLongHandlers(3);

    assertThat(handled).isEqualTo(90);
  }

  /** A node that is told to stop drains for a minute at most. */
  private void stopBesideLongHandlers(int pairs) {
    busySeconds = 150;
    run(pairs, new Job(30, false), 1, false);
    var _ = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(60));
    cluster.machine(1).crash();
    cluster.simulation().runFor(ofSeconds(90));
  }

  /** The producers are spread over so many nodes, from n1 on. */
  private void run(int pairs, Job job, int nodes, boolean watched) {
    List<Pid<Object>> consumers = new ArrayList<>();
    for (int number = 0; number < pairs; number++) {
      Pid<Object> consumer = cluster.await(kept("consumer", number).start(Placement.on("n0")));
      var _ = cluster.node(0).processes().whenDown(consumer).thenAccept(deaths::add);
      consumers.add(consumer);
    }
    for (int number = 0; number < pairs; number++) {
      Pid<Object> consumer = consumers.get(number);
      var _ =
          kept("producer", number)
              .start(Placement.on("n" + (1 + number % nodes)))
              .thenAccept(
                  producer -> {
                    if (watched) {
                      consumer.send(new Watch(producer));
                    }
                    consumer.send(new Busy(busySeconds));
                    producer.send(job);
                  });
    }
    cluster.simulation().runFor(ofSeconds(40));
  }

  private Kept<Object> kept(String kind, int number) {
    return cluster.node(0).kept(kind, Integer.toString(number));
  }

  private void declare(WholeNode node) {
    List.of(Job.class, Busy.class, Watch.class).forEach(node.cluster()::register);
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names().keepAlive("consumer", _ -> new Consumer(), options);
    node.names()
        .<Object>keepAlive(
            "producer",
            id -> (_, job) -> produce((Job) job, node.kept("consumer", id)),
            options.withIdleTimeout(ofSeconds(1)));
  }

  private static void produce(Job job, Kept<Object> consumer) {
    for (int row = 0; row < job.rows(); row++) {
      Bytes bytes = Bytes.copyOf(new byte[ROW_BYTES]);
      if (job.offered()) {
        var _ = consumer.offer(bytes, ofSeconds(30));
      } else {
        consumer.send(bytes);
      }
    }
  }

  private final class Consumer implements Behavior<Object> {
    private int rows;

    @Override
    public void onMessage(Context<Object> self, Object message) {
      switch (message) {
        case Busy(int seconds) -> self.processes().sleep(ofSeconds(seconds));
        case Watch(Pid<Object> producer) -> self.monitor(producer);
        default -> {
          handled++;
          rows++;
        }
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      signals.add(down.reason());
      rowsBeforeSignals.add(rows);
    }
  }
}
