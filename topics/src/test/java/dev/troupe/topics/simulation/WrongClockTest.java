package dev.troupe.topics.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.runtime.TopicsService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W13. The chat's numbers of posts rise from one epoch of a room to the next. */
class WrongClockTest {
  private final Random random = new Random(1);
  private final List<EntityTopics<String, String>> rooms = new ArrayList<>();
  private final List<Integer> machines = new ArrayList<>();

  /** What each machine has noted in its folder. */
  private final Map<Integer, Long> notes = new HashMap<>();

  @Test
  void offsetsRiseAlthoughTheLastOwnersClockWasAhead() {
    loseTheOwner(Duration.ofMinutes(5));
  }

  @Test
  void control_withTrueClocks() {
    loseTheOwner(Duration.ZERO);
  }

  @Test
  void andAlthoughTheNextOwnerHasStartedSinceThatOneDied() {
    var nodes = SimulatedCluster.start(1, 5, whole -> declare(whole, Duration.ofMinutes(5)));
    nodes.await(hallOn(1).entity().start(Placement.NEAR_CALLER));
    long before = nodes.await(hallOn(0).head()).offset();
    nodes.machine(1).kill();

    for (int machine : List.of(0, 2, 3, 4)) {
      nodes.machine(machine).kill();
      nodes.machine(machine).start();
      nodes.simulation().runFor(Duration.ofSeconds(10));
    }

    assertThat(nodes.await(hallOn(0).head()).offset()).isGreaterThan(before);
  }

  @Test
  void andAlthoughAllNodesRestartWithThatClockPutRight() {
    var ahead = new AtomicReference<>(Duration.ofMinutes(5));
    var nodes = SimulatedCluster.start(1, 5, whole -> declare(whole, ahead.get()));
    nodes.await(hallOn(1).entity().start(Placement.NEAR_CALLER));
    long before = nodes.await(hallOn(0).head()).offset();

    ahead.set(Duration.ZERO);
    IntStream.range(0, 5).forEach(machine -> nodes.machine(machine).kill());
    IntStream.range(0, 5).forEach(machine -> nodes.machine(machine).start());
    nodes.simulation().runFor(Duration.ofSeconds(20));

    assertThat(nodes.await(hallOn(0).head()).offset()).isGreaterThan(before);
  }

  private void loseTheOwner(Duration ahead) {
    var nodes = SimulatedCluster.start(1, 5, whole -> declare(whole, ahead));
    nodes.await(hallOn(1).entity().start(Placement.NEAR_CALLER));
    long before = nodes.await(hallOn(0).head()).offset();

    nodes.machine(1).kill();
    nodes.simulation().runFor(Duration.ofSeconds(10));

    assertThat(nodes.await(hallOn(0).head()).offset()).isGreaterThan(before);
  }

  private EntityTopic<String, String> hallOn(int machine) {
    return rooms.get(machines.lastIndexOf(machine)).get("hall");
  }

  private void declare(WholeNode whole, Duration ahead) {
    SimulatedNode node = whole.simulated();
    var processes = node.part(SimulatedProcesses.class);
    int machine = node.machine().index();
    long began = processes.engine().nanoTime();
    Duration atStart = Duration.ofDays(1).plus(machine == 1 ? ahead : Duration.ZERO);
    var service =
        new TopicsService(
            processes.engine(),
            node.streams(),
            node::view,
            processes.remote().codec(),
            whole.resources(),
            () -> node.part(LogService.class),
            TopicCluster.AMPLE,
            random::nextLong,
            () -> atStart.plusNanos(processes.engine().nanoTime() - began).toMillis());
    service.keepTime(notes.getOrDefault(machine, 0L), micros -> notes.put(machine, micros));
    machines.add(machine);
    rooms.add(
        service.entityTopics(
            "room",
            String.class,
            _ -> (_, _) -> {},
            KeepAliveOptions.DEFAULT,
            Numbering.FROM_TIME_OF_DAY));
  }
}
