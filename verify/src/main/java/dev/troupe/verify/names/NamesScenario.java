package dev.troupe.verify.names;

import static dev.troupe.verify.simulation.Violation.check;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.membership.MembershipSettings;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.View;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.verify.simulation.Machine;
import dev.troupe.verify.simulation.Scenario;
import dev.troupe.verify.simulation.SimulatedNode;
import dev.troupe.verify.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * All nodes race for the same names and keep processes alive, while seats move as fast as the rules
 * allow. No name may ever have two holders that could act. After healing, every name must be won
 * again, and exactly the kept processes that should run must run.
 */
public final class NamesScenario implements Scenario {
  private static final int SHARDS = 4;

  private final Simulation simulation;
  private final Duration repairAfter;
  private final FlakyLedger ledger;
  private final Stage stage;
  private final Race race;
  private final Herd herd;
  private final Set<String> leaving = new HashSet<>();
  private int founders;
  private long newestView;
  private long healedAt;

  /** A scenario for one simulation. */
  public NamesScenario(Simulation simulation) {
    this.simulation = simulation;
    repairAfter = Duration.ofSeconds(simulation.pick(List.of(5, 5, 20)));
    ledger = new FlakyLedger(simulation);
    stage = new Stage(simulation);
    race = new Race(simulation, stage);
    herd = new Herd(simulation, stage);
  }

  static NamesProtocol protocolOf(SimulatedNode node) {
    return node.part(NamesProtocol.class);
  }

  @Override
  public void boot(SimulatedNode node) {
    founders = founders == 0 ? simulation.machines().size() : founders;
    NamesProtocol names =
        node.install(
            NamesProtocol.NAME,
            NamesMessage.class,
            host -> new NamesProtocol(host, ledger, (_, _, then) -> then.run()));
    List<Address> seeds = simulation.machines().stream().limit(3).map(Machine::address).toList();
    var settings = MembershipSettings.of(seeds).withShards(SHARDS).withRepairAfter(repairAfter);
    node.install(
            Membership.NAME,
            MembershipMessage.class,
            host ->
                new Membership(
                    host,
                    node.disk(),
                    settings,
                    view -> publish(node, view),
                    names.replica::settledView,
                    _ -> restart(node)))
        .init(founders);
    herd.declareOn(node);
  }

  @Override
  public void startLoad() {
    race.start(Duration.ofMillis(simulation.pick(List.of(50, 200))));
    herd.start();
  }

  @Override
  public void onCrash(SimulatedNode node) {
    stage.onCrash(node);
  }

  @Override
  public void checkSafety() {
    stage.checkOneHolderEach();
  }

  /** Names keep nothing on a disk, and membership is tried with lost disks by itself. */
  @Override
  public boolean mayLoseDisk(Machine machine) {
    return false;
  }

  @Override
  public void drain(SimulatedNode node) {
    if (simulation.machines().size() - leaving.size() > 3 && node.view().isPresent()) {
      leaving.add(node.machine().name());
      leave(node);
    }
  }

  @Override
  public void onHealed() {
    healedAt = simulation.now();
    race.hurry();
    herd.quieten();
  }

  @Override
  public Duration patience() {
    return Duration.ofSeconds(60);
  }

  @Override
  public void checkProgress() {
    // A process that comes back by mistake needs time to do so.
    check(
        simulation.now() - healedAt > Duration.ofSeconds(12).toNanos(), "it is too early to tell");
    race.checkEveryNameWasWonSince(healedAt);
    herd.checkAllAreAsTheyShouldBe();
  }

  private void publish(SimulatedNode node, View view) {
    if (view.number() > newestView) {
      newestView = view.number();
      if (view.number() > 1 && view.groups().stream().anyMatch(it -> it.since() == view.number())) {
        simulation.count("views that changed a group");
      }
    }
    node.publish(view);
    if (leaving.contains(node.machine().name())) {
      leave(node);
    }
  }

  private void leave(SimulatedNode node) {
    node.part(Membership.class)
        .leave()
        .thenRun(() -> simulation.after(Duration.ZERO, () -> retire(node.machine())));
  }

  private void retire(Machine machine) {
    if (leaving.remove(machine.name())) {
      machine.retire();
    }
  }

  /** As a process supervisor would, when a node stops because it was removed. */
  private void restart(SimulatedNode node) {
    simulation.after(
        Duration.ofMillis(100),
        () -> {
          if (node.isRunning()) {
            node.machine().kill();
            node.machine().start();
          }
        });
  }
}
