package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Names with resources are located and moved, while their processes are started and stopped as in
 * {@link Cycles}, whose promises hold for them too. {@link HoldHistory} checks each winner. After
 * healing, every name must be located again, and in the end be held only if its process runs.
 */
public final class Handovers implements Scenario {
  private static final String KIND = "topic";
  private static final int NAMES = 24;
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(10);
  private static final Duration LONGEST_NEED = Duration.ofSeconds(20);

  /**
   * Progress is due 60 s after the healing, and a cluster that waits for its operator and for the
   * removal of a node is calm only after 45 s. A resource that is made in the first 50 s is needed
   * no longer than 59 s, since a name that is needed is rightly held.
   */
  private static final long MADE_IN_TIME = Duration.ofSeconds(50).toNanos();

  private static final long LAST_NEED = Duration.ofSeconds(59).toNanos();

  private final Simulation simulation;
  private final Stage stage;
  private final HoldHistory history;
  private final Cycles cycles;
  private final Set<String> locatedSinceHealing = new HashSet<>();
  private boolean healed;
  private long healedAt;

  /** Load for a scenario that has installed the protocol of names. */
  public Handovers(Simulation simulation) {
    this.simulation = simulation;
    stage = new Stage(simulation);
    history = new HoldHistory(simulation, this::needForAWhile);
    cycles = new Cycles(simulation, stage, KIND, NAMES);
  }

  @Override
  public void boot(SimulatedNode node) {
    node.part(NamesService.class)
        .keepAlive(
            KIND,
            history.factoryFor(node),
            resource -> {
              simulation.guard(resource::checkReady);
              return stage.idle(node, Keys.kept(KIND, resource.ownership.id()), cycles::onStart);
            },
            KeepAliveOptions.DEFAULT);
  }

  @Override
  public void startLoad() {
    cycles.startLoad();
    Duration meanGap = Duration.ofMillis(simulation.pick(List.of(30, 100, 400)));
    sometimes(meanGap, this::locate);
    sometimes(meanGap, this::move);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    cycles.onCrash(node);
  }

  @Override
  public void checkSafety() {
    cycles.checkSafety();
  }

  @Override
  public void onHealed() {
    healed = true;
    healedAt = simulation.now();
    cycles.onHealed();
    IntStream.range(0, NAMES).forEach(id -> locateUntilFound(Integer.toString(id)));
  }

  @Override
  public void checkProgress() {
    cycles.checkProgress();
    check(locatedSinceHealing.size() == NAMES, "only %s were located", locatedSinceHealing);
    for (HoldHistory.Entry resource : history.latest()) {
      boolean runs = !stage.holders(Keys.kept(KIND, resource.ownership.id())).isEmpty();
      check(runs || !resource.isHeld(), "%s is still held, though unused", resource);
      check(!runs || resource.isHeld(), "a process runs after the release of %s", resource);
    }
  }

  private void needForAWhile(HoldHistory.Entry resource) {
    long need = simulation.between(Duration.ofMillis(10), LONGEST_NEED);
    long sinceHealing = simulation.now() - healedAt;
    if (healed && sinceHealing < MADE_IN_TIME) {
      need = Math.min(need, LAST_NEED - sinceHealing);
    }
    simulation.after(Duration.ofNanos(need), resource::setUnused);
  }

  private void sometimes(Duration meanGap, BiConsumer<SimulatedNode, String> action) {
    simulation.every(
        meanGap,
        () -> {
          if (!healed && !simulation.nodes().isEmpty()) {
            SimulatedNode node = simulation.pick(simulation.nodes());
            String id = Integer.toString(simulation.random().nextInt(NAMES));
            node.execute(() -> action.accept(node, id));
          }
        });
  }

  private void locate(SimulatedNode node, String id) {
    NodeId likely =
        simulation.random().nextInt(4) == 0 ? simulation.pick(simulation.nodes()).id() : null;
    simulation.then(
        node.part(NamesService.class).locate(KIND, id, likely),
        found ->
            simulation.count(found.isPresent() ? "names located" : "names not located in time"));
  }

  /** It asks again, since the node that it has chosen may be leaving the cluster. */
  private void locateUntilFound(String id) {
    if (locatedSinceHealing.contains(id)) {
      return;
    }
    simulation.after(BETWEEN_TRIES, () -> locateUntilFound(id));
    if (!simulation.nodes().isEmpty()) {
      simulation.then(
          simulation.pick(simulation.nodes()).part(NamesService.class).locate(KIND, id, null),
          found -> found.ifPresent(_ -> locatedSinceHealing.add(id)));
    }
  }

  private void move(SimulatedNode node, String id) {
    NamesProtocol protocol = NamesLoad.protocolOf(node);
    protocol.rpc.soon(() -> protocol.locator.move(Keys.kept(KIND, id), node.id().name(), _ -> {}));
  }
}
