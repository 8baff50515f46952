package dev.troupe.names.simulation.node;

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
}
