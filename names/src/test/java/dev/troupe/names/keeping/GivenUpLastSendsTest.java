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
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N55. A kept producer on n1 sends rows to a slow consumer that watches it, and ends. A cut then
 * costs it its name, so the rows that still wait are dropped. The consumer stays in reach.
 */
class GivenUpLastSendsTest {
  record Watch(Pid<Object> producer) {}

  private static final int ROWS = 100;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 9, this::declare);
  private final List<Reason> signals = new ArrayList<>();
  private int handled;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aWatcherThatHasMissedRowsIsToldOfALoss(int consumersNode) {
    Kept<Object> consumer = cluster.node(0).kept("consumer", "main");
    Pid<Object> watcher = cluster.await(consumer.start(Placement.on("n" + consumersNode)));
    Kept<Object> producer = cluster.node(0).kept("producer", idWithout(consumer.replicaGroup()));
    Pid<Object> run = cluster.await(producer.start(Placement.on("n1")));
    watcher.send(new Watch(run));
    CompletableFuture<Reason> bystander = cluster.node(0).processes().whenDown(run);
    cluster.simulation().runFor(ofSeconds(1));

    var seats =
        producer.replicaGroup().stream()
            .filter(seat -> isFar(seat, consumer.replicaGroup()))
            .map(seat -> cluster.machine(Integer.parseInt(seat.substring(1))))
            .toList();
    run.send("go");
    cluster.simulation().runFor(ofMillis(100));
    var _ = cluster.simulation().network().cutOneWay(seats, List.of(cluster.machine(1)));
    cluster.simulation().runFor(ofMillis(4_900));
    assertThat(bystander).isCompletedWithValue(Reason.NORMAL);

    cluster.simulation().runFor(ofSeconds(60));
    assertThat(handled).isBetween(1, ROWS - 1);
    assertThat(signals).containsExactly(Reason.NO_CONNECTION);
  }

  /** The id of a producer that can lose a majority of its seats while the consumer loses none. */
  private String idWithout(List<String> consumersSeats) {
    return IntStream.range(0, 1000)
        .mapToObj(String::valueOf)
        .filter(
            id ->
                cluster.node(0).kept("producer", id).replicaGroup().stream()
                        .filter(seat -> isFar(seat, consumersSeats))
                        .count()
                    >= 3)
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFar(String seat, List<String> consumersSeats) {
    return !consumersSeats.contains(seat) && !seat.equals("n0") && !seat.equals("n1");
  }

  private void declare(WholeNode node) {
    node.cluster().register(Watch.class);
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names()
        .keepAlive(
            "consumer", _ -> new Consumer(), options.withMailbox(new MailboxLimit(200, 8 << 20)));
    node.names()
        .<String>keepAlive(
            "producer",
            _ ->
                (self, _) -> {
                  for (int row = 0; row < ROWS; row++) {
                    node.kept("consumer", "main").send(Bytes.copyOf(new byte[1_000_000]));
                  }
                  self.stop();
                },
            options);
  }

  private final class Consumer implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Watch(Pid<Object> producer)) {
        self.monitor(producer);
      } else {
        self.processes().sleep(ofMillis(500));
        handled++;
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      signals.add(down.reason());
    }
  }
}
