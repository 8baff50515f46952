package dev.troupe.simulator;

import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.cluster.simulation.RandomFaults;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.node.Node;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Your application on a simulated cluster. Processes, names, topics and state are the real ones.
 * The network, the disks, the clocks and the scheduler are drawn from a seed, so a run replays
 * exactly.
 *
 * {@snippet :
 * TestCluster.of(5, node -> node.keepAlive("room", Room::new))
 *     .messages(Say.class)
 *     .forSeeds(20, cluster -> {
 *       cluster.every(Duration.ofMillis(50), rooms -> rooms.get("lobby").send(new Say("hello")));
 *       cluster.advanceWithFaults(Duration.ofSeconds(30));
 *     });
 * }
 *
 * <p>Only one thing runs at a time, and time passes only inside the methods that say so. Call those
 * from the test's thread. A cluster needs no closing.
 *
 * @param <A> what the application makes of a node, such as its kinds of entities
 */
public final class TestCluster<A> {
  /** In virtual time, for whatever a test waits for. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** Those that need no operator, and lose no disk. */
  private static final Set<Fault> FAULTS =
      EnumSet.of(
          Fault.LOSS,
          Fault.DELAY,
          Fault.RESET,
          Fault.EVEN_CUT,
          Fault.UNEVEN_CUT,
          Fault.THREE_WAY_CUT,
          Fault.ONE_WAY_CUT,
          Fault.BRIDGED_CUT,
          Fault.PAUSE,
          Fault.CLOCK_DRIFT,
          Fault.SLOW_DISK,
          Fault.CRASH,
          Fault.CRASH_TWO,
          Fault.CRASH_ALL,
          Fault.QUICK_RESTART);

  /** A part of a test. If it throws, the test fails. */
  public interface Action<T> {
    /** Does it. */
    void run(T on) throws Exception;
  }

  /** Ends what {@link #every} or {@link #isolate} has begun. */
  public interface Ongoing extends AutoCloseable {
    @Override
    void close();
  }

  private record Start<A>(TestNode node, CompletableFuture<A> application) {}

  private final Simulation simulation;
  private final SimulatedCluster cluster;

  /** The latest of each machine. */
  private final Map<Integer, Start<A>> starts = new TreeMap<>();

  TestCluster(TestPlan<A> plan, Simulation simulation) {
    this.simulation = simulation;
    cluster = new SimulatedCluster(simulation, Duration.ofMinutes(10), whole -> boot(plan, whole));
    simulation.start(cluster, plan.nodes);
    awaitReady();
  }

  /**
   * A plan for clusters of so many nodes, which are named {@code n0}, {@code n1} and so on.
   *
   * @param application runs at every start of every node, as your {@code main} would
   */
  public static <A> TestPlan<A> of(int nodes, Function<Node, A> application) {
    if (nodes < 3) {
      throw new IllegalArgumentException("A cluster has at least three nodes");
    }
    return new TestPlan<>(nodes, application, List.of());
  }

  /** The node that runs on that machine now. */
  public Node node(int index) {
    return start(index).node().asNode();
  }

  /** What the application has made of that node. Whatever blocks belongs in {@link #run}. */
  public A application(int index) {
    CompletableFuture<A> application = start(index).application();
    return application.isDone() ? application.join() : await(application);
  }

  /** Runs an action as a process of that node, and lets time pass until it has returned. */
  public void run(int index, Action<A> action) {
    A application = application(index);
    await(start(index).node().spawn(action, application));
  }

  /**
   * From now on, runs an action at random gaps with this mean, each time as a new process on a
   * random node that is up. One whose node is killed just never goes on.
   */
  public Ongoing every(Duration meanGap, Action<A> action) {
    if (!meanGap.isPositive()) {
      throw new IllegalArgumentException("The gap must be positive");
    }
    var ended = new CompletableFuture<Boolean>();
    simulation.every(
        meanGap,
        () -> {
          var up =
              starts.values().stream()
                  .filter(it -> it.node().isRunning() && it.application().isDone())
                  .toList();
          if (!ended.isDone() && !up.isEmpty()) {
            Start<A> start = simulation.pick(up);
            var _ = start.node().spawn(action, start.application().join());
          }
        });
    return () -> ended.complete(true);
  }

  /** Lets time pass. */
  public void advance(Duration duration) {
    simulation.runFor(duration);
  }

  /**
   * Lets time pass under overlapping kills, power cuts, pauses, partitions, lost packets and slow
   * disks. Each seed has its own mix. Then they all end, and it waits until every node is ready.
   */
  public void advanceWithFaults(Duration duration) {
    new RandomFaults(simulation, FAULTS, duration).start();
    advance(duration);
    awaitReady();
  }

  /**
   * Lets time pass until the future is done, for three minutes at most, and returns what its {@code
   * join} does. An {@link Action} on a node may call this too.
   */
  public <T> T await(CompletableFuture<T> future) {
    if (!TestNode.awaitInAnAction(future, PATIENCE)) {
      awaitUntil(future::isDone);
    }
    return future.join();
  }

  /** Lets time pass until the condition holds, for three minutes at most. */
  public void awaitUntil(BooleanSupplier condition) {
    simulation.runUntil(PATIENCE, condition);
  }

  /** Lets time pass until every node that runs is ready, and has started the application. */
  public void awaitReady() {
    awaitUntil(
        () ->
            starts.values().stream()
                .allMatch(
                    it ->
                        !it.node().isRunning()
                            || (it.node().isReady() && it.application().isDone())));
  }

  /** Cuts a node's power. Its peers hear nothing, and what its disk has not synced may be lost. */
  public void kill(int index) {
    simulation.machine(index).crash();
  }

  /** Starts a node again on its disk, after killing its process if that runs. No time passes. */
  public void restart(int index) {
    Machine machine = simulation.machine(index);
    if (machine.isRunning()) {
      machine.kill();
    }
    machine.start();
  }

  /** Starts one more node, and returns its index. No time passes. */
  public int addNode() {
    return simulation.join().index();
  }

  /** Has a node stand still from now on, while its clock goes on. No time passes. */
  public void pause(int index, Duration duration) {
    simulation.machine(index).node().pause(duration);
  }

  /** Drops all packets between these nodes and the others, until the result is closed. */
  public Ongoing isolate(int... indexes) {
    Network.Damage cut =
        simulation
            .network()
            .isolate(Arrays.stream(indexes).mapToObj(simulation::machine).toArray(Machine[]::new));
    return cut::heal;
  }

  /** The test's source of chance. Any other would spoil the replay. */
  public RandomGenerator random() {
    return simulation.random();
  }

  /** The virtual time of day. It begins at {@link Instant#EPOCH}. */
  public Instant now() {
    return Instant.EPOCH.plusNanos(simulation.now());
  }

  /** Equal for two runs in which the same steps came at the same times. */
  public long digest() {
    return simulation.digest();
  }

  private void boot(TestPlan<A> plan, WholeNode whole) {
    var node = new TestNode(simulation, whole);
    whole.cluster().register(plan.messages.toArray(Class<?>[]::new));
    var application = new CompletableFuture<A>();
    starts.put(whole.simulated().machine().index(), new Start<>(node, application));
    var _ = node.spawn(it -> application.complete(plan.application.apply(it)), node.asNode());
  }

  private Start<A> start(int index) {
    Start<A> start = starts.get(index);
    if (start == null || !start.node().isRunning()) {
      throw new IllegalStateException("n" + index + " is not running");
    }
    return start;
  }
}
