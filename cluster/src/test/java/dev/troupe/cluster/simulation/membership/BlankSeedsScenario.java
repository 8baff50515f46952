package dev.troupe.cluster.simulation.membership;

import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The checks of {@link MembershipScenario}, while all the seeds are replaced at once by machines
 * with empty disks that reach only each other. To them it looks just like a first start, and yet
 * they must not found a second cluster.
 */
public final class BlankSeedsScenario implements Scenario {
  private static final int FEWEST_MACHINES = 5;

  private final Simulation simulation;
  private final MembershipScenario membership;
  private boolean healed;

  /** Only the first machine is told to found. To tell a later one would be to ask for a second. */
  public BlankSeedsScenario(Simulation simulation) {
    this.simulation = simulation;
    Duration repairAfter = Duration.ofSeconds(simulation.pick(List.of(5, 20, 60)));
    var setup = new MembershipScenario.Setup(8, repairAfter, Duration.ofMillis(1), false);
    membership = new MembershipScenario(simulation, setup);
  }

  @Override
  public void boot(SimulatedNode node) {
    membership.boot(node);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    membership.onCrash(node);
  }

  /** No other disks are lost, since beside those the cluster cannot bear three replacements. */
  @Override
  public Set<Fault> faults() {
    return EnumSet.complementOf(
        EnumSet.of(Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.DRAIN, Fault.NAMESAKE));
  }

  @Override
  public void startLoad() {
    while (simulation.machines().size() < FEWEST_MACHINES) {
      simulation.join();
    }
    simulation.after(seconds(10, 40), this::replaceTheSeeds);
  }

  private void replaceTheSeeds() {
    if (healed) {
      return;
    }
    if (!simulation.machines().stream().allMatch(BlankSeedsScenario::isMember)) {
      simulation.after(Duration.ofSeconds(1), this::replaceTheSeeds);
      return;
    }
    List<Machine> blank = new ArrayList<>();
    for (Machine seed : simulation.machines().subList(0, MembershipScenario.SEEDS)) {
      if (membership.mayReplace(seed)) {
        blank.add(simulation.replace(seed));
        seed.retire();
      }
    }
    simulation.count(blank.size() + " seeds replaced");
    var cut = simulation.network().isolate(blank.toArray(Machine[]::new));
    blank.forEach(Machine::start);
    simulation.after(seconds(5, 30), cut::heal);
  }

  private static boolean isMember(Machine machine) {
    return machine.isRunning() && machine.node().view().isPresent();
  }

  private Duration seconds(int least, int most) {
    return Duration.ofSeconds(simulation.random().nextInt(least, most));
  }

  @Override
  public void checkSafety() {
    membership.checkSafety();
  }

  @Override
  public void onHealed() {
    healed = true;
    membership.onHealed();
  }

  @Override
  public void checkProgress() {
    membership.checkProgress();
  }

  @Override
  public Duration patience() {
    return membership.patience();
  }
}
