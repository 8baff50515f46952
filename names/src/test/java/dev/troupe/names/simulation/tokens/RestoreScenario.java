package dev.troupe.names.simulation.tokens;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.membership.MembershipSettings;
import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Address;
import dev.troupe.names.protocol.NamesProtocol;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * An operator backs up every disk, and later stops all nodes and puts the backups back, as the
 * operations guide says to. Other faults go on meanwhile. Fencing tokens must rise throughout.
 */
public final class RestoreScenario implements Scenario {
  private static final int SHARDS = 4;

  /** Longer than the machines' clocks differ. */
  private static final Duration TO_RESTORE = Duration.ofSeconds(3);

  private final Simulation simulation;
  private final Claimants claimants;
  private boolean backedUp;
  private long healedAt = Long.MAX_VALUE;

  /** A scenario for one simulation. */
  public RestoreScenario(Simulation simulation) {
    this.simulation = simulation;
    claimants = new Claimants(simulation);
  }

  @Override
  public void boot(SimulatedNode node) {
    NamesProtocol names = claimants.install(node);
    List<Address> seeds = simulation.machines().stream().limit(3).map(Machine::address).toList();
    var settings =
        MembershipSettings.of(seeds).withShards(SHARDS).withRepairAfter(Duration.ofHours(1));
    node.install(
            Membership.NAME,
            MembershipMessage.class,
            host ->
                new Membership(
                    host,
                    node.disk(),
                    node.platform(),
                    settings,
                    node::publish,
                    names.replica::settledView,
                    why -> simulation.fail(new AssertionError(why))))
        .init(simulation.machines().size());
  }

  @Override
  public void startLoad() {
    simulation.every(Duration.ofMillis(300), claimants::claimAnywhere);
    simulation.every(Duration.ofSeconds(8), this::backUpOrRestore);
  }

  @Override
  public Set<Fault> faults() {
    return EnumSet.of(
        Fault.LOSS, Fault.UNEVEN_CUT, Fault.CRASH, Fault.CRASH_ALL, Fault.QUICK_RESTART);
  }

  @Override
  public void onHealed() {
    healedAt = simulation.now();
  }

  @Override
  public void checkProgress() {
    claimants.checkDrawnSince(healedAt);
  }

  private void backUpOrRestore() {
    List<Machine> machines = simulation.machines();
    if (simulation.now() >= healedAt
        || claimants.highest() == 0
        || !machines.stream().allMatch(Machine::isRunning)) {
      return;
    }
    if (!backedUp || simulation.random().nextInt(3) == 0) {
      machines.forEach(Machine::backUpDisk);
      backedUp = true;
    } else {
      simulation.count("restores");
      machines.forEach(Machine::crash);
      machines.forEach(Machine::restoreOldDisk);
      simulation.after(TO_RESTORE, () -> machines.forEach(Machine::start));
    }
  }
}
