package dev.troupe.names.simulation.node;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WriteOutcome.Refused;
import dev.troupe.state.crdt.Fence;
import dev.troupe.state.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Entities add to and remove from a set and a map of their own, without waiting for any write,
 * while they move, crash, and are cut off or killed with their nodes.
 *
 * <p>In the end every replica must show each element's last acknowledged write, or a later one that
 * was not refused, and every fence must be gone. Each write must have its outcome within 5 s, and
 * none may be refused for overload.
 *
 * <p>Each slot of time brings a new element, which is written for 8 s and then left alone. That
 * spans a failover, and a late write is not hidden by those that follow.
 *
 * <p>Random cuts seldom catch an entity with a write that surfaces only after its successor's. So
 * in half of the runs, entities also have their own node cut off while they write.
 */
public final class EntityWritesScenario implements Scenario {
  private static final String KIND = "writer";
  private static final int ENTITIES = 3;
  private static final long SLOT = Duration.ofSeconds(1).toNanos();
  private static final int OPEN_SLOTS = 8;
  private static final int LAST_WRITES = 6;
  private static final Duration TICK = Duration.ofMillis(250);

  /** A write that has arrived nowhere so far may yet undo something. */
  private static final Duration TO_SETTLE = Duration.ofSeconds(8);

  private static final long ABSENT = 0;
  private static final long PRESENT = 1;

  /** The message with which an entity wakes itself. */
  public record Tick() {}

  private static final class Made {
    final long value;
    final String description;
    WriteOutcome outcome = new WriteOutcome.Unknown("its node stopped");

    Made(long value, String description) {
      this.value = value;
      this.description = description;
    }

    @Override
    public String toString() {
      return "%d %s: %s".formatted(value, description, outcome);
    }
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;

  /** For each entity, the writes to each of its elements in the order in which they were made. */
  private final List<Map<Long, List<Made>>> writes =
      IntStream.range(0, ENTITIES).<Map<Long, List<Made>>>mapToObj(_ -> new TreeMap<>()).toList();

  private final Set<Machine> everStarted = new LinkedHashSet<>();
  private final boolean strandsEntities;
  private boolean isStranding;
  private long lastValue = PRESENT;
  private boolean healed;
  private boolean hasWaitedForReplaced;
  private long restlessAt;
  private @Nullable CompletableFuture<?> survey;

  /** For one simulation, in half of which silent nodes are soon removed. */
  public EntityWritesScenario(Simulation simulation) {
    this.simulation = simulation;
    Duration repairAfter = Duration.ofSeconds(simulation.random().nextBoolean() ? 10 : 600);
    strandsEntities = simulation.random().nextBoolean();
    cluster =
        new SimulatedCluster(
            simulation,
            repairAfter,
            node -> node.names().keepAlive(KIND, id -> new Entity(node, Integer.parseInt(id))));
  }

  private final class Entity implements Behavior<Tick> {
    private final WholeNode node;
    private final int id;

    Entity(WholeNode node, int id) {
      this.node = node;
      this.id = id;
    }

    @Override
    public void onStart(Context<Tick> self) {
      write(handoverElement());
      self.sendAfter(TICK, new Tick());
    }

    @Override
    public void onMessage(Context<Tick> self, Tick tick) {
      if (strandsEntities && !healed && !isStranding && simulation.random().nextInt(40) == 0) {
        strand(node.simulated().machine());
      }
      write(simulation.now() / SLOT + simulation.random().nextInt(OPEN_SLOTS));
      if (!healed && simulation.random().nextInt(40) == 0) {
        self.stop(Reason.TIMEOUT);
      }
      self.sendAfter(TICK, new Tick());
    }

    /** These queue behind each other, and so race with the successor's first write. */
    @Override
    public void onStop(Context<Tick> self, Reason reason) {
      for (int i = 0; i < LAST_WRITES; i++) {
        write(handoverElement());
      }
    }

    private long handoverElement() {
      return -1 - simulation.now() / SLOT;
    }

    private void write(long element) {
      if (healed) {
        return;
      }
      State state = node.state();
      boolean removes = simulation.random().nextBoolean();
      long value = removes ? ABSENT : isInSet(element) ? PRESENT : ++lastValue;
      Write write =
          isInSet(element)
              ? removes ? set(state, id).remove(element) : set(state, id).add(element)
              : removes ? map(state, id).remove(element) : map(state, id).at(element).set(value);
      var made = new Made(value, "on %s at %d ms".formatted(node, simulation.now() / 1_000_000));
      writes.get(id).computeIfAbsent(element, _ -> new ArrayList<>()).add(made);
      long began = node.simulated().nanoTime();
      long madeAt = simulation.now();
      var _ = write.outcome().thenAccept(outcome -> onEnded(made, outcome, began, madeAt));
    }

    private void onEnded(Made made, WriteOutcome outcome, long began, long madeAt) {
      made.outcome = outcome;
      String how =
          outcome instanceof Refused no ? "" + no.why() : outcome.getClass().getSimpleName();
      simulation.count("writes " + how);
      Duration took = Duration.ofNanos(node.simulated().nanoTime() - began);
      boolean wasPaused = node.simulated().awakeSince() > madeAt;
      if (!wasPaused && took.compareTo(State.WRITE_DEADLINE) > 0) {
        simulation.fail(new AssertionError("a write took %s: %s".formatted(took, made)));
      }
      if (outcome instanceof Refused no && no.why() == WriteOutcome.Why.OVERLOADED) {
        simulation.fail(new AssertionError("a light load was blamed: " + made));
      }
    }
  }

  /**
   * With two companions, the writes beyond the cut are even acknowledged. A short cut heals after
   * the successor has started, but while the last writes are still waiting. A long one outlasts the
   * time for which fences are usually kept.
   */
  private void strand(Machine home) {
    Stream<Machine> companions =
        simulation.shuffled(simulation.machines()).stream()
            .filter(it -> it != home)
            .limit(simulation.random().nextInt(3));
    Machine[] side = Stream.concat(Stream.of(home), companions).toArray(Machine[]::new);
    Damage cut = simulation.network().isolate(side);
    simulation.count("entities stranded");
    isStranding = true;
    int mostMillis = simulation.pick(List.of(6_000, 6_000, 25_000));
    simulation.after(
        Duration.ofMillis(simulation.random().nextInt(3_500, mostMillis)),
        () -> {
          cut.heal();
          isStranding = false;
        });
  }

  @Override
  public void startLoad() {
    cluster.startLoad();
    simulation.every(Duration.ofMillis(700), this::startAndMove);
  }

  private void startAndMove() {
    if (!healed && !simulation.nodes().isEmpty()) {
      SimulatedNode node = simulation.pick(simulation.nodes());
      String id = Integer.toString(simulation.random().nextInt(ENTITIES));
      Kept<Tick> entity = WholeNode.of(node).kept(KIND, id);
      node.execute(() -> entity.start().thenCompose(_ -> entity.moveTo(node.id().name())));
    }
  }

  @Override
  public void onHealed() {
    healed = true;
    restlessAt = simulation.now();
    cluster.onHealed();
  }

  @Override
  public void checkProgress() {
    long calmSince = restlessAt;
    restlessAt = simulation.now();
    check(!isStranding, "a cut lasts");
    cluster.checkProgress();
    restlessAt = calmSince;
    check(simulation.now() - calmSince > TO_SETTLE.toNanos(), "writes may be on their way");
    CompletableFuture<?> last = survey;
    if (last == null || last.isCompletedExceptionally()) {
      survey = readAllReplicas();
    }
    check(last != null && last.isDone() && !last.isCompletedExceptionally(), "replicas are silent");
    // Fences wait for a node that was removed and has not come back, for longer than a run lasts.
    if (everStarted.stream().noneMatch(Machine::isRetired)
        && (hasWaitedForReplaced || !seemsToHaveReplacements())) {
      for (Machine machine : simulation.machines()) {
        check(!SimulatedStorage.of(machine).hasRowsUnder(Fence.KEYS), "%s has fences", machine);
      }
    }
  }

  /**
   * The cluster cannot tell new hardware from another machine, whose predecessor may yet hand over.
   * A folder that was rolled back counts as another disk too, as its newer content may come back.
   */
  private boolean seemsToHaveReplacements() {
    return everStarted.stream().anyMatch(it -> it.hasNewHardware() || it.wasRolledBack());
  }

  /** Fences wait for a replaced node until an operator gives it up, and must be gone after that. */
  @Override
  public Duration onRecovered() {
    hasWaitedForReplaced = true;
    Membership membership = simulation.nodes().getFirst().part(Membership.class);
    List<NodeId> listed = membership.status().removed();
    listed.forEach(node -> membership.declareDown(node.toString()));
    simulation.every(
        Duration.ofSeconds(5), () -> membership.acceptLoss(membership.status().view()));
    return listed.isEmpty() && !seemsToHaveReplacements() ? Duration.ZERO : Duration.ofSeconds(30);
  }

  private CompletableFuture<?> readAllReplicas() {
    State state = WholeNode.of(simulation.pick(simulation.nodes())).state();
    var reads = new ArrayList<CompletableFuture<?>>();
    for (int each = 0; each < ENTITIES; each++) {
      int id = each;
      for (String home : state.homes(key("set", id))) {
        reads.add(set(state.replica(home), id).read().thenAccept(found -> checkSet(id, found)));
      }
      for (String home : state.homes(key("map", id))) {
        reads.add(map(state.replica(home), id).read().thenAccept(found -> checkMap(id, found)));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
  }

  private void checkSet(int id, Set<Long> found) {
    writes.get(id).keySet().stream()
        .filter(EntityWritesScenario::isInSet)
        .forEach(e -> checkElement(id, e, Set.of(found.contains(e) ? PRESENT : ABSENT)));
  }

  private void checkMap(int id, Map<Long, Set<Long>> found) {
    writes.get(id).keySet().stream()
        .filter(element -> !isInSet(element))
        .forEach(element -> checkElement(id, element, found.getOrDefault(element, Set.of(ABSENT))));
  }

  private void checkElement(int id, long element, Set<Long> found) {
    List<Made> all = writes.get(id).getOrDefault(element, List.of());
    var possible = new TreeSet<>(Set.of(ABSENT));
    for (Made made : all) {
      if (made.outcome instanceof WriteOutcome.Acknowledged) {
        possible.clear();
      }
      if (!(made.outcome instanceof Refused)) {
        possible.add(made.value);
      }
    }
    if (!possible.containsAll(found)) {
      String problem = "an acknowledged write of entity %d was undone: %d is %s after %s";
      simulation.fail(
          new AssertionError(problem.formatted(id, element, new TreeSet<>(found), all)));
    }
  }

  private static boolean isInSet(long element) {
    return element % 2 == 0;
  }

  private static SharedSet<Long> set(State state, int id) {
    return state.set(key("set", id), Long.class);
  }

  private static SharedMap<Long, SharedRegister<Long>, Set<Long>> map(State state, int id) {
    return state.map(key("map", id), Long.class, Kind.register(Long.class));
  }

  private static String key(String type, int id) {
    return type + "/" + id;
  }

  @Override
  public void boot(SimulatedNode node) {
    everStarted.add(node.machine());
    cluster.boot(node);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    cluster.onCrash(node);
  }

  @Override
  public void checkSafety() {
    cluster.checkSafety();
  }

  @Override
  public Duration patience() {
    return cluster.patience().plusSeconds(30);
  }

  @Override
  public Set<Fault> faults() {
    return cluster.faults();
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return cluster.mayLoseDisk(machine);
  }

  @Override
  public void drain(SimulatedNode node) {
    cluster.drain(node);
  }
}
