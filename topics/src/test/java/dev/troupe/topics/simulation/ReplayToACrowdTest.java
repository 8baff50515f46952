package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * T1. A page arrives under its topic's lock, or on the network's thread. Handing it to a crowd in
 * that step would hold up the node's pings and leases.
 */
class ReplayToACrowdTest {
  private static final int SUBSCRIBERS = 100;
  private static final int MESSAGES = 1000;

  private final BareTopics cluster = new BareTopics(3, TopicCluster.AMPLE);
  private final List<Pid<Event<String>>> crowd = new ArrayList<>();
  private long handled;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noSingleStepHandsOutAWholePage(int machine) {
    cluster.place("lobby", 0);
    Position start = cluster.post(0, "lobby", "first");
    for (int i = 0; i < MESSAGES; i++) {
      cluster.post(0, "lobby", "post");
    }
    for (int i = 0; i < SUBSCRIBERS; i++) {
      crowd.add(cluster.processes(machine).spawn((_, _) -> handled++));
      cluster.topic(machine, "lobby").subscribe(crowd.getLast(), From.after(start), it -> it);
    }
    Engine engine = cluster.node(machine).simulated().part(SimulatedProcesses.class).engine();
    var inOneStep = new LongSummaryStatistics();
    long before = delivered(engine);

    cluster
        .simulation()
        .runUntil(
            ofSeconds(10),
            () -> {
              inOneStep.accept(delivered(engine) - before - inOneStep.getSum());
              return handled == SUBSCRIBERS * (MESSAGES + 1);
            });

    assertThat(inOneStep.getMax()).isLessThan(10 * MESSAGES);
  }

  /** It rises by one with each message that is put into a mailbox of the crowd. */
  private long delivered(Engine engine) {
    return handled - crowd.stream().mapToLong(pid -> engine.roomIn(pid).messages()).sum();
  }
}
