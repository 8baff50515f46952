package dev.troupe.topics.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.log.simulation.DiskFaults;
import dev.troupe.names.simulation.node.LastingFaults;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.topics.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Topics on whole nodes. Publishers retry, subscribers come and go, and entities are moved,
 * drained, passivated and crashed. {@link Publications} and {@link Reading} check all that is
 * published and delivered, and the {@link Epilogue} what is left at rest.
 */
public final class TopicsScenario implements Scenario {
  /** Nobody sends to its entity, which therefore must never start. */
  static final TopicName SILENT = TopicName.room("silent");

  /** Apart from the others, so that its crowd is not sent their bursts. */
  private static final TopicName STADIUM = TopicName.room("stadium");

  /** The ids are shared between the kinds, which must keep their topics apart. */
  private static final List<TopicName> PUBLISHED =
      List.of(
          TopicName.news("0"),
          TopicName.news("1"),
          TopicName.room("0"),
          TopicName.room("1"),
          TopicName.cart("0"));

  /** Which faults a seed has. */
  private enum Faults {
    /** Moves, drains, joins, passivation, crashes in place and resets. Nothing is excused. */
    PLANNED,
    /** One at a time, with room between them for what must work. */
    LASTING,
    /** All that the simulator has. */
    RANDOM
  }

  private final Simulation simulation;
  private final Faults faults;
  private final TopicCluster cluster;
  private final Activity activity;
  private final Audience audience;
  private final Epilogue epilogue;
  private final LastingFaults lastingFaults;
  private final @Nullable DiskFaults disks;
  private @Nullable SimulatedNode draining;
  private boolean loaded;
  private boolean healed;

  /** A scenario for one simulation. */
  public TopicsScenario(Simulation simulation) {
    this(simulation, null);
  }

  /**
   * The same with durable topics on disks that fail too. No gap is excused, and the {@link Archive}
   * reads all that is published once more.
   */
  public static TopicsScenario durable(Simulation simulation) {
    return new TopicsScenario(simulation, new DiskFaults(simulation).losingOneAtATime());
  }

  private TopicsScenario(Simulation simulation, @Nullable DiskFaults disks) {
    this.disks = disks;
    this.simulation = simulation;
    faults = simulation.pick(List.of(Faults.PLANNED, Faults.LASTING, Faults.RANDOM, Faults.RANDOM));
    simulation.count("seeds with faults: " + faults);
    var retention =
        new Retention(
            simulation.pick(
                List.of(Excuses.AMPLE_BYTES, Excuses.AMPLE_BYTES, 256L << 10, 32L << 10)),
            Duration.ofSeconds(simulation.pick(List.of(5, 20, 60))));
    cluster =
        new TopicCluster(
            simulation,
            Duration.ofSeconds(simulation.pick(List.of(5, 20, 60))),
            retention,
            disks != null);
    if (disks != null) {
      cluster.nodes.losesDisksOnlyIf(disks::mayLose);
    }
    activity =
        new Activity(
            simulation, node -> !isPlanned() || (node != draining && WholeNode.of(node).isReady()));
    var subscribed = new ArrayList<>(PUBLISHED);
    subscribed.add(SILENT);
    audience = new Audience(cluster, activity, subscribed);
    epilogue = new Epilogue(cluster, audience, PUBLISHED);
    lastingFaults = new LastingFaults(simulation);
  }

  @Override
  public void boot(SimulatedNode node) {
    if (disks != null) {
      disks.onBoot(node);
    }
    cluster.nodes.boot(node);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    cluster.nodes.onCrash(node);
  }

  @Override
  public void startLoad() {
    if (!isPlanned()) {
      cluster.nodes.startLoad();
    } else if (isWhole()) {
      cluster.excuses.expectOnlyPlannedEvents();
    } else {
      simulation.after(Duration.ofMillis(100), this::startLoad);
      return;
    }
    loaded = true;
    if (faults == Faults.LASTING) {
      lastingFaults.start();
    }
    new Publishing(cluster, activity).start(PUBLISHED);
    audience.start();
    if (disks != null) {
      if (faults == Faults.RANDOM) {
        disks.start();
      }
      cluster.archive.failExports(simulation.pick(List.of(0.0, 0.2, 0.9)));
      activity.every(
          Duration.ofMillis(500), node -> cluster.archive.browse(node, simulation.pick(PUBLISHED)));
    }
    activity.every(Duration.ofMillis(simulation.pick(List.of(200, 2_000))), this::move);
    List<TopicName> entities = PUBLISHED.stream().filter(TopicName::hasEntity).toList();
    activity.every(
        Duration.ofSeconds(5), node -> cluster.crashEntity(node, simulation.pick(entities)));
    if (simulation.random().nextInt(5) == 0) {
      activity.after(
          Duration.ofSeconds(simulation.random().nextInt(5, 60)),
          node -> audience.gatherCrowd(node, STADIUM));
      activity.every(Duration.ofSeconds(3), this::cheer);
    }
  }

  @Override
  public void checkSafety() {
    cluster.nodes.checkSafety();
  }

  /** The load ends too, so that no later message can hide a loss. */
  @Override
  public void onHealed() {
    healed = true;
    activity.end();
    lastingFaults.end();
    if (disks != null) {
      disks.onHealed();
      cluster.archive.failExports(0);
    }
    cluster.nodes.onHealed();
  }

  @Override
  public void checkProgress() {
    check(cluster.entityStarts(SILENT) == 0, "subscribers have started the entity of %s", SILENT);
    check(draining == null || !draining.isRunning(), "%s is still draining", draining);
    cluster.nodes.checkProgress();
    epilogue.advance();
  }

  @Override
  public Duration patience() {
    return cluster.nodes.patience().plus(epilogue.patience());
  }

  @Override
  public Set<Fault> faults() {
    return switch (faults) {
      case PLANNED -> EnumSet.of(Fault.DRAIN, Fault.JOIN, Fault.CLOCK_DRIFT, Fault.RESET);
      case LASTING -> EnumSet.of(Fault.RESET, Fault.CLOCK_DRIFT, Fault.SLOW_DISK);
      case RANDOM -> cluster.nodes.faults();
    };
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return cluster.nodes.mayLoseDisk(machine);
  }

  /** One node at a time hands over its topics, and then at once restarts or leaves. */
  @Override
  public void drain(SimulatedNode node) {
    if ((draining == null || !draining.isRunning()) && (!isPlanned() || (loaded && isWhole()))) {
      draining = node;
      node.execute(
          () ->
              simulation.then(
                  WholeNode.of(node).drain(),
                  _ -> simulation.after(Duration.ZERO, () -> go(node))));
    }
  }

  private void go(SimulatedNode drained) {
    simulation.count("nodes drained");
    if (!drained.isRunning()) {
      return;
    }
    boolean leaves = !healed && simulation.random().nextInt(3) == 0;
    if (leaves && !isPlanned()) {
      cluster.nodes.drain(drained);
    } else if (leaves && canBeSpared(drained)) {
      var left = drained.part(Membership.class).leave();
      simulation.then(left, _ -> simulation.after(Duration.ZERO, drained.machine()::retire));
      return;
    }
    if (drained.isRunning()) {
      drained.machine().kill();
      drained.machine().start();
    }
  }

  /** A machine that has only just started is no member yet, and a leave would be refused. */
  private boolean canBeSpared(SimulatedNode node) {
    return simulation.machines().size() > Group.HOMES
        && node.view().orElseThrow().members().size() > Group.HOMES;
  }

  private void move(SimulatedNode from) {
    TopicName topic = simulation.pick(PUBLISHED);
    String to = simulation.pick(simulation.machines()).name();
    simulation.then(
        TopicsNode.of(from).kept(topic).moveTo(to),
        moved -> {
          simulation.count(moved ? "moves" : "moves refused");
          if (moved && simulation.random().nextInt(8) == 0) {
            audience.returnTogether(topic);
          }
        });
  }

  private void cheer(SimulatedNode node) {
    for (int left = simulation.random().nextInt(1, 4); left > 0; left--) {
      var _ = cluster.submit(node, STADIUM, null, "hooray");
    }
  }

  private boolean isPlanned() {
    return faults == Faults.PLANNED;
  }

  private boolean isWhole() {
    try {
      cluster.nodes.checkProgress();
      return true;
    } catch (AssertionError _) {
      return false;
    }
  }
}
