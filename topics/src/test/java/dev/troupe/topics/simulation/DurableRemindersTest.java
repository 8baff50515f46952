package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Saved;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.simulation.SavingNode;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Subscribable;
import dev.troupe.topics.runtime.TopicsService;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entity publishes a number at each reminder, and is passivated between them. */
class DurableRemindersTest {
  private static final String KIND = "clock";
  private static final String ID = "tower";
  private static final long STROKES = 12;

  /** The handler that throws, counted from 1. */
  private static final int THROWING = 10;

  private record Clocks(EntityTopics<String, Long> kind) {}

  private final List<Machine> handlers = new ArrayList<>();
  private final Queue<Consumer<Machine>> afterHandlers = new ArrayDeque<>();

  /** Each crash comes within a moment of a handler's end, so before, in or after its commit. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void whatAReminderPublishesIsStoredOnceThroughThrowsAndCrashes(long seed) {
    var simulation = new Simulation(seed);
    SimulatedCluster cluster = windUp(simulation);

    for (int crash = 0; crash < 8; crash++) {
      boolean ofAll = crash % 2 == 1;
      var delay = ofNanos(simulation.random().nextInt(50_000 << crash));
      afterHandlers.add(
          machine ->
              simulation.after(
                  delay, () -> crash(ofAll ? simulation.machines() : List.of(machine))));
    }
    simulation.runFor(ofMinutes(5));

    assertThat(cluster.await(topic(cluster).history(null, 100, null)).messages())
        .map(Event.Published::message)
        .isEqualTo(LongStream.rangeClosed(1, STROKES).boxed().toList());
    assertThat(handlers).as("some must have come again").hasSizeGreaterThan((int) STROKES + 1);
  }

  /** S310. The subscriber keeps the log open while the entity is passivated. */
  @Test
  void oneWhoseHandlerThrewComesAgainAlthoughNoRunLastsFiveSeconds() {
    var simulation = new Simulation(1);
    SimulatedCluster cluster = windUp(simulation);
    Pid<Event<Long>> subscriber = cluster.node(0).processes().spawn((_, _) -> {});
    topic(cluster).subscribe(subscriber, From.now(), event -> event);
    simulation.runUntil(ofMinutes(5), () -> handlers.size() == THROWING);

    simulation.runFor(ofMillis(4900));
    assertThat(handlers).hasSize(THROWING);
    simulation.runFor(ofSeconds(6));
    assertThat(handlers).hasSize(THROWING + 1);
  }

  private SimulatedCluster windUp(Simulation simulation) {
    var cluster = new SimulatedCluster(simulation, ofMinutes(10), it -> declare(simulation, it));
    simulation.start(cluster, 5);
    cluster.awaitReady();
    cluster.run(0, _ -> cluster.node(0).<String>kept(KIND, ID).send("wind up"));
    return cluster;
  }

  private static void crash(List<Machine> machines) {
    machines.forEach(Machine::crash);
    machines.forEach(Machine::start);
  }

  private static Subscribable<Long> topic(SimulatedCluster cluster) {
    return cluster.machine(0).node().part(Clocks.class).kind().get(ID);
  }

  /** It saves no state, so only the reminder's going keeps a stroke from being repeated. */
  private Behavior<String> clock(Machine machine, Saved<Long> saved, Publisher<Long> strokes) {
    return (self, message) -> {
      long stroke = message.equals("wind up") ? 0 : Long.parseLong(message);
      if (stroke > 0) {
        strokes.publish(stroke);
        handlers.add(machine);
        if (!afterHandlers.isEmpty()) {
          afterHandlers.remove().accept(machine);
        }
        if (handlers.size() == THROWING) {
          throw new IllegalStateException("a crash that the test has asked for");
        }
      } else {
        for (long next = 1; next <= STROKES; next++) {
          var _ = saved.remind(self, "stroke " + next, ofSeconds(20 * next), "" + next);
        }
      }
    };
  }

  private void declare(Simulation simulation, WholeNode whole) {
    SimulatedNode node = whole.simulated();
    LogService logs = SavingNode.install(simulation, whole);
    var processes = node.part(SimulatedProcesses.class);
    var topics =
        new TopicsService(
            processes.engine(),
            node.streams(),
            node::view,
            processes.remote().codec(),
            whole.resources(),
            () -> logs,
            TopicCluster.AMPLE,
            simulation.random()::nextLong,
            () -> 0);
    node.attach(
        new Clocks(
            topics.durableTopics(
                KIND,
                Long.class,
                Long.class,
                0L,
                (saved, strokes) -> clock(node.machine(), saved, strokes),
                KeepAliveOptions.DEFAULT.withIdleTimeout(ofMillis(300)),
                Durability.DEFAULT)));
  }
}
