package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.simulation.SavingNode;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.Behavior;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Ticket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Five simulated nodes whose clocks can be set, with a kind of rooms on disk and one in memory. */
final class TimedCluster {
  record Say(String text, Ticket ticket) {}

  final TopicCluster cluster =
      TopicCluster.startDurable(1, 5, new Retention(Excuses.AMPLE_BYTES, Duration.ofSeconds(15)));
  final Simulation simulation = cluster.simulation();

  /** By how much each machine's time of day is ahead. */
  final Map<Integer, Duration> ahead = new HashMap<>();

  private final Map<Integer, EntityTopics<Say, String>> onDisk = new HashMap<>();
  private final Map<Integer, EntityTopics<Say, String>> inMemory = new HashMap<>();

  private final Duration age;

  TimedCluster(Duration age) {
    this.age = age;
    cluster.installLogs =
        whole -> {
          int machine = whole.simulated().machine().index();
          SavingNode.install(
              simulation,
              whole,
              new LogSettings(3, Long.MAX_VALUE, cluster.name),
              () -> ahead.getOrDefault(machine, Duration.ZERO).plusDays(10_000));
        };
    restartAs(cluster.name);
  }

  /** The true time of day. */
  long millis() {
    return simulation.now() / 1_000_000 + Duration.ofDays(10_000).toMillis();
  }

  EntityTopics<Say, String> rooms(int machine, boolean isDurable) {
    return Objects.requireNonNull((isDurable ? onDisk : inMemory).get(machine));
  }

  List<Position> say(EntityTopics<Say, String> kind, String room, String... texts) {
    return Stream.of(texts)
        .map(text -> cluster.await(kind.get(room).submit(null, ticket -> new Say(text, ticket))))
        .map(receipt -> ((Receipt.Accepted) receipt).position())
        .toList();
  }

  /** Under another name that counts as a restore. */
  void restartAs(String name) {
    cluster.name = name;
    simulation.machines().stream().filter(Machine::isRunning).forEach(Machine::kill);
    simulation.machines().forEach(this::start);
    cluster.nodes.awaitReady();
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void start(Machine machine) {
    machine.start();
    var service = TopicsNode.of(machine.node()).service;
    service.dateBy(machine.node().part(LogService.class));
    machine.node().part(SimulatedProcesses.class).remote().codec().register(Say.class);
    var options = KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofSeconds(5));
    var kept = Durability.DEFAULT.withAge(age).withNumbering(Numbering.FROM_TIME_OF_DAY);
    onDisk.put(
        machine.index(),
        service.durableTopics("disk", String.class, TimedCluster::room, options, kept));
    inMemory.put(
        machine.index(), service.entityTopics("memory", String.class, TimedCluster::room, options));
  }

  private static Behavior<Say> room(Publisher<String> topic) {
    return (_, say) -> topic.publish(say.text(), say.ticket());
  }
}
