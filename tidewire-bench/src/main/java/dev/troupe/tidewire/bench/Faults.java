package dev.troupe.tidewire.bench;

import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.tidewire.load.RunClock;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.Function;

/** Does a workload's faults to a cluster. Each runs by itself, so they may overlap. */
final class Faults {
  /** Starts a node in mid-run. */
  interface Starter {
    void start(LocalNode node, LocalNode.Disk disk);
  }

  private static final Duration TO_STOP = Duration.ofMinutes(3);

  private final Workload workload;
  private final LocalCluster cluster;
  private final RunClock clock;
  private final Starter starter;
  private final Function<LocalNode, String> cpus;
  private final Consumer<String> progress;
  private final AtomicIntegerArray pauses;

  Faults(
      Workload workload,
      LocalCluster cluster,
      RunClock clock,
      Starter starter,
      Function<LocalNode, String> cpus,
      Consumer<String> progress) {
    this.workload = workload;
    this.cpus = cpus;
    this.cluster = cluster;
    this.clock = clock;
    this.starter = starter;
    this.progress = progress;
    this.pauses = new AtomicIntegerArray(cluster.nodes().size());
  }

  /** Whether packets must be dropped or connections reset, which takes a private network. */
  static boolean needNetwork(Workload workload) {
    return workload.events().stream()
        .anyMatch(
            event ->
                event instanceof Event.Partition
                    || event instanceof Event.Reset
                    || (event instanceof Event.Degrade degrade && degrade.harmsLinks())
                    || (event instanceof Event.Kill kill && kill.silent()));
  }

  /** One task for each fault, which returns when that is over. */
  List<Callable<Event>> tasks() {
    List<Callable<Event>> tasks = new ArrayList<>();
    for (Event.Fault fault : workload.events(Event.Fault.class)) {
      tasks.add(
          () -> {
            inflict(fault);
            return fault;
          });
    }
    return tasks;
  }

  private void inflict(Event.Fault fault) throws InterruptedException {
    List<LocalNode> nodes = nodes(fault.nodes());
    if (fault instanceof Event.Kill kill && kill.disk() == Event.Disk.OLD) {
      clock.sleepUntil(Math.min(0, fault.at() - 1));
      nodes.forEach(LocalNode::backUpDisk);
    }
    clock.sleepUntil(fault.at());
    switch (fault) {
      case Event.Kill kill -> kill(kill, nodes);
      case Event.Pause pause -> pause(pause, nodes);
      case Event.Partition partition -> cut(partition);
      case Event.Degrade degrade -> degrade(degrade, nodes);
      case Event.Reset _ -> {
        nodes.forEach(cluster::resetConnections);
        announce("reset the connections of " + nodes);
      }
      case Event.Join(double _, int first, int count) -> {
        List<LocalNode> joining = cluster.nodes().subList(first, first + count);
        joining.forEach(node -> starter.start(node, LocalNode.Disk.KEPT));
        announce("started " + joining);
      }
      case Event.Drain drain -> drain(drain, nodes);
    }
  }

  private void drain(Event.Drain drain, List<LocalNode> nodes) throws InterruptedException {
    announce(nodes + " begin to drain"); // They do that by themselves.
    if (drain.restartAfter().isPresent()) {
      nodes.forEach(node -> node.jvm().awaitExit(TO_STOP));
      announce(nodes + " have stopped");
      clock.sleepUntil(drain.until());
      nodes.forEach(node -> starter.start(node, LocalNode.Disk.KEPT));
      announce("restarted " + nodes);
    }
  }

  private void kill(Event.Kill kill, List<LocalNode> nodes) throws InterruptedException {
    nodes.parallelStream().forEach(kill.silent() ? LocalNode::killSilently : LocalNode::kill);
    announce("killed " + nodes);
    if (kill.restartAfter().isPresent()) {
      clock.sleepUntil(kill.until());
      nodes.forEach(node -> starter.start(node, LocalNode.Disk.valueOf(kill.disk().name())));
      announce("restarted " + nodes);
    }
  }

  private void pause(Event.Pause pause, List<LocalNode> nodes) throws InterruptedException {
    for (LocalNode node : nodes) {
      pauses.incrementAndGet(node.index());
      node.pause();
    }
    announce("paused " + nodes);
    clock.sleepUntil(pause.until());
    nodes.stream()
        .filter(node -> pauses.decrementAndGet(node.index()) == 0)
        .forEach(LocalNode::resume);
    announce("resumed " + nodes);
  }

  private void cut(Event.Partition partition) throws InterruptedException {
    List<List<LocalNode>> sides = partition.sides().stream().map(this::nodes).toList();
    try (Damage _ = partition.oneWay() ? cluster.cutOneWay(sides) : cluster.cut(sides)) {
      announce("cut " + sides);
      clock.sleepUntil(partition.until());
    }
    announce("healed " + sides);
  }

  /** A node slows its own disk. */
  private void degrade(Event.Degrade degrade, List<LocalNode> nodes) throws InterruptedException {
    long bytesASecond = (long) Math.ceil(degrade.megabits() * 1e6 / Byte.SIZE);
    try (Damage _ =
        degrade.harmsLinks()
            ? cluster.degrade(nodes, degrade.lossPercent(), bytesASecond)
            : () -> {}) {
      shareOutCores(degrade, degrade.at());
      announce("degraded " + nodes);
      clock.sleepUntil(degrade.until());
    }
    shareOutCores(degrade, degrade.until());
    announce("restored " + nodes);
  }

  /** Each of the event's nodes gets the fewest cores that any event leaves it at that time. */
  private synchronized void shareOutCores(Event.Degrade degrade, double time) {
    for (LocalNode node : degrade.cores() > 0 ? nodes(degrade.nodes()) : List.<LocalNode>of()) {
      int cores =
          workload.events(Event.Degrade.class).stream()
              .filter(it -> it.cores() > 0 && it.covers(time) && it.nodes().contains(node.index()))
              .mapToInt(Event.Degrade::cores)
              .reduce(Integer.MAX_VALUE, Math::min);
      node.jvm().confineTo(Machine.of(cpus.apply(node)).first(cores).all());
    }
  }

  private List<LocalNode> nodes(List<Integer> numbers) {
    return numbers.stream().map(cluster::node).toList();
  }

  private void announce(String what) {
    progress.accept("%6.2f s  %s".formatted(clock.seconds(), what));
  }
}
