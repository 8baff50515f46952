package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N40. Workers offer their results to an idle sink. Their own mail is one message, which they
 * share.
 */
class OffersDoNotDeadlockTest {
  private static final int RESULTS = 100;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, _ -> {});
  private int handled;

  /** 150 is the control. With 220 the estimate is past three quarters of the budget. */
  @ParameterizedTest
  @ValueSource(ints = {150, 220})
  void anIdleSinkTakesTheResultsOfBusyWorkers(int count) {
    var processes = cluster.node(0).processes();
    Pid<Object> sink = processes.spawn((_, _) -> handled++);
    List<Pid<Object>> workers = new ArrayList<>();
    for (int each = 0; each < count; each++) {
      workers.add(
          processes.spawn(
              (self, _) -> {
                self.processes().sleep(ofSeconds(2));
                var _ = sink.offer(Bytes.copyOf(new byte[2048]), ofSeconds(60));
              }));
    }
    cluster.run(0, self -> self.sendAll(workers, "first"));
    cluster.run(0, self -> self.sendAll(workers, Bytes.copyOf(new byte[1_000_000])));
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(handled).isEqualTo(2 * count);
  }

  /** N37. The node really is as full as offers can make it, and only the workers can empty it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void alsoIfTheirMailIsNotSharedAndTheyAreOnAnotherNode(int node) {
    Pid<Object> sink = seenFrom(node, cluster.node(0).processes().spawn((_, _) -> handled++));
    for (int each = 0; each < 240; each++) {
      Pid<Object> blocked =
          cluster.node(0).processes().spawn((self, _) -> self.processes().sleep(ofSeconds(60)));
      cluster.run(0, _ -> blocked.send("first"));
      cluster.run(0, _ -> blocked.send(Bytes.copyOf(new byte[1_000_000])));
    }
    offerResults(node, sink);
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(handled).isEqualTo(RESULTS);
  }

  /** N37. By the estimate the node is past its brim, and a census shows that it is not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aBusySinkTakesAnOfferIfTheMailThatFillsItsNodeIsShared(int node) {
    var processes = cluster.node(0).processes();
    List<Pid<Object>> busy = new ArrayList<>();
    for (int each = 0; each <= 250; each++) {
      busy.add(processes.spawn((self, _) -> self.processes().sleep(ofSeconds(60))));
    }
    cluster.run(0, self -> self.sendAll(busy, "first"));
    Pid<Object> sink = seenFrom(node, busy.removeLast());
    cluster.run(0, self -> self.sendAll(busy, Bytes.copyOf(new byte[1_000_000])));
    cluster.run(node, _ -> sink.offer("This one goes on trust"));
    cluster.simulation().runFor(ofMillis(10));
    var _ = cluster.spawn(node, _ -> handled += offerResult(sink) ? 1 : 0);
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(handled).isOne();
  }

  private void offerResults(int node, Pid<Object> sink) {
    for (int each = 0; each < RESULTS; each++) {
      var _ = cluster.spawn(node, _ -> offerResult(sink));
    }
  }

  private static boolean offerResult(Pid<Object> sink) {
    return sink.offer(Bytes.copyOf(new byte[2048]), ofSeconds(60));
  }

  private Pid<Object> seenFrom(int node, Pid<Object> pid) {
    cluster.await(cluster.node(0).names().name("sink", Object.class).register(pid));
    return cluster
        .await(cluster.node(node).names().name("sink", Object.class).whereIs())
        .orElseThrow();
  }
}
