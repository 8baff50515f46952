package dev.troupe.names.simulation.node;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario;
import dev.troupe.cluster.simulation.membership.Tenants;
import dev.troupe.cluster.view.Group;
import dev.troupe.process.Context;
import dev.troupe.process.KilledError;
import dev.troupe.process.Script;
import dev.troupe.state.service.StateHandover;
import dev.troupe.state.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * An application on simulated {@linkplain WholeNode whole nodes}. It is a scenario for random
 * faults, and a fixture for stories:
 *
 * {@snippet :
 * var cluster = SimulatedCluster.start(1, 5, node -> {
 *   node.cluster().register(Say.class);
 *   node.names().keepAlive("room", Room::new);
 * });
 * cluster.await(cluster.node(1).kept("room", "lobby").start(Placement.NEAR_CALLER));
 * cluster.machine(1).crash();
 * cluster.run(0, self -> {
 *   self.processes().sleep(Duration.ofSeconds(4));
 *   Kept<Say> lobby = cluster.node(0).kept("room", "lobby");
 *   assertThat(lobby.<String>call(Say::new, Duration.ofSeconds(5))).isEqualTo("hello");
 * });
 * }
 *
 * <p>Time passes only inside {@link #run}, {@link #await} and the {@code run} methods of the {@link
 * #simulation}. So the test's own thread must never block: it gets futures, or runs a script. A
 * process may block in a call, a receive or a sleep, and for a future uses {@link #join}.
 */
public final class SimulatedCluster implements Scenario {
  private static final int SHARDS = 8;
  private static final int BEARABLE_DISK_LOSSES = Group.HOMES - 1;

  /** In simulated time, for whatever a story waits for. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Simulation simulation;
  private final Consumer<WholeNode> application;
  private final MembershipScenario membership;
  private int lostDisks;
  private Predicate<Machine> mayLoseAbove = _ -> true;

  /**
   * A scenario for one simulation.
   *
   * @param repairAfter how long a node may be away before it is removed
   * @param application runs at every start of every node, before that node is on the network
   */
  public SimulatedCluster(
      Simulation simulation, Duration repairAfter, Consumer<WholeNode> application) {
    this(simulation, SHARDS, repairAfter, application);
  }

  /** The same with so many shards. */
  public SimulatedCluster(
      Simulation simulation, int shards, Duration repairAfter, Consumer<WholeNode> application) {
    this.simulation = simulation;
    this.application = application;
    var setup = new MembershipScenario.Setup(shards, repairAfter, Duration.ofMillis(1), true);
    membership = new MembershipScenario(simulation, setup, new UpperLayers());
  }

  /** Starts a cluster for a story, and waits until it is ready. */
  public static SimulatedCluster start(long seed, int nodes, Consumer<WholeNode> application) {
    var simulation = new Simulation(seed);
    var cluster = new SimulatedCluster(simulation, Duration.ofMinutes(10), application);
    simulation.start(cluster, nodes);
    cluster.awaitReady();
    return cluster;
  }

  /** Lets a higher module bound the lost disks too. If it agrees, the disk is lost. */
  public void losesDisksOnlyIf(Predicate<Machine> bearable) {
    mayLoseAbove = bearable;
  }

  /** For the network, and for letting time pass. */
  public Simulation simulation() {
    return simulation;
  }

  /** The machine {@code n<index>}. */
  public Machine machine(int index) {
    return simulation.machine(index);
  }

  /** The node that runs on that machine now. */
  public WholeNode node(int index) {
    return WholeNode.of(machine(index).node());
  }

  /** An operator declares a machine down, by way of another. The judge of views is told too. */
  public void declareDown(Machine dead, Machine through) {
    membership.history().declared(dead.name());
    var _ = through.node().part(Membership.class).declareDown(dead.name());
  }

  /** Lets time pass until all nodes are ready and agree on a settled view. All must be running. */
  public void awaitReady() {
    simulation.runUntilPasses(PATIENCE, this::checkProgress);
  }

  /** Lets time pass until the future is done, and returns what its {@code join} does. */
  public <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(PATIENCE, future::isDone);
    return future.join();
  }

  /** Runs a script as a process on a node, and lets time pass until it has ended. */
  public <M> void run(int node, Script<M> script) {
    await(spawn(node, script));
  }

  /**
   * Starts a script as a process on a node. If it throws, the simulation fails.
   *
   * @return completes when the script has returned
   */
  public <M> CompletableFuture<?> spawn(int node, Script<M> script) {
    var ended = new CompletableFuture<Boolean>();
    Script<M> checked =
        self -> {
          try {
            script.run(self);
            ended.complete(true);
          } catch (KilledError killed) {
            ended.completeExceptionally(killed);
          } catch (Exception | AssertionError failure) {
            simulation.fail(failure);
          }
        };
    node(node).processes().spawn(checked);
    return ended;
  }

  /** Blocks a process until the future is done, which {@code future.join()} cannot do here. */
  public <T> T join(Context<?> self, CompletableFuture<T> future) {
    return SimulatedProcesses.join(self, future, PATIENCE);
  }

  @Override
  public void boot(SimulatedNode node) {
    application.accept(node.attach(new WholeNode(simulation, node)));
    membership.boot(node);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    membership.onCrash(node);
  }

  @Override
  public void startLoad() {
    membership.startLoad();
  }

  @Override
  public void checkSafety() {
    membership.checkSafety();
  }

  @Override
  public void onHealed() {
    membership.onHealed();
  }

  @Override
  public void checkProgress() {
    membership.checkProgress();
    simulation
        .nodes()
        .forEach(node -> check(WholeNode.of(node).isReady(), "%s is not ready", node));
  }

  @Override
  public Duration patience() {
    return membership.patience();
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return membership.mayLoseDisk(machine);
  }

  /** Has the node leave the cluster or be destroyed, unless too few would be left. */
  @Override
  public void drain(SimulatedNode node) {
    membership.drain(node);
  }

  private final class UpperLayers implements Tenants {
    @Override
    public long leasesSettledView(SimulatedNode node) {
      return WholeNode.of(node).leasesSettledView();
    }

    @Override
    public long settledView(SimulatedNode node) {
      return WholeNode.of(node).settledView();
    }

    @Override
    public Handover handover(SimulatedNode node) {
      return WholeNode.of(node).state.handover();
    }

    @Override
    public Handover handoverUnderAlias(SimulatedNode alias) {
      return new StateHandover(alias, SimulatedStorage.of(alias.machine()), Group.HOMES);
    }

    @Override
    public boolean mayLoseDisk(Machine machine) {
      return lostDisks++ < BEARABLE_DISK_LOSSES && mayLoseAbove.test(machine);
    }
  }
}
