package dev.troupe.names.simulation.node;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An entity's node is cut off with two others. There the entity and a plain writer add the same
 * elements, in any order and some again and again. The entity's successor on the other side removes
 * them, which cannot have seen any of those adds. Each that the plain writer has had acknowledged
 * must be there in the end.
 */
public final class TwoWritersScenario implements Scenario {
  private static final String KIND = "writer";
  private static final int MACHINES = 7;
  private static final Duration TICK = Duration.ofMillis(100);

  /** The message with which an entity wakes itself. */
  public record Tick() {}

  /** One cut, from its start until shortly before its end. */
  private static final class Round {
    final List<Machine> side = new ArrayList<>();
    final List<Integer> toRemove = new ArrayList<>();
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Set<Integer> mustStay = new TreeSet<>();
  private @Nullable Round round;
  private @Nullable Machine entityAt;
  private @Nullable CompletableFuture<Set<Integer>> survey;
  private int lastElement;
  private boolean healed;
  private boolean hasSettled;

  /** For one simulation. */
  public TwoWritersScenario(Simulation simulation) {
    this.simulation = simulation;
    cluster =
        new SimulatedCluster(
            simulation,
            Duration.ofMinutes(10),
            node -> node.names().keepAlive(KIND, _ -> new Entity(node)));
  }

  private final class Entity implements Behavior<Tick> {
    private final WholeNode node;

    Entity(WholeNode node) {
      this.node = node;
    }

    @Override
    public void onStart(Context<Tick> self) {
      entityAt = node.simulated().machine();
      self.sendAfter(TICK, new Tick());
    }

    @Override
    public void onMessage(Context<Tick> self, Tick tick) {
      Round current = round;
      if (current != null && current.side.contains(node.simulated().machine())) {
        add(current);
      } else if (current != null && !current.toRemove.isEmpty()) {
        set(node.state())
            .remove(current.toRemove.removeLast())
            .thenRun(() -> simulation.count("removals"));
      }
      self.sendAfter(TICK, new Tick());
    }

    private void add(Round current) {
      if (current.toRemove.isEmpty() || simulation.random().nextInt(3) == 0) {
        current.toRemove.add(++lastElement);
      }
      int element = simulation.pick(current.toRemove);
      if (simulation.random().nextBoolean()) {
        set(node.state()).add(element);
      } else {
        // Not in the entity's handler, so it is another writer's.
        node.simulated().execute(() -> expect(element, set(node.state()).add(element)));
      }
    }
  }

  private void expect(int element, Write add) {
    add.thenRun(
        () -> {
          simulation.count("adds of the plain writer");
          mustStay.add(element);
        });
  }

  @Override
  public void startLoad() {
    while (simulation.machines().size() < MACHINES) {
      simulation.join();
    }
    simulation.every(Duration.ofSeconds(2), this::startEntity);
    simulation.after(Duration.ofSeconds(20), this::cutOffEntity);
  }

  private void startEntity() {
    if (entityAt == null) {
      SimulatedNode node = simulation.pick(simulation.nodes());
      node.execute(() -> WholeNode.of(node).kept(KIND, "ada").start());
    }
  }

  private void cutOffEntity() {
    if (healed) {
      return;
    }
    simulation.after(Duration.ofSeconds(22), this::cutOffEntity);
    if (entityAt instanceof Machine home) {
      var next = new Round();
      next.side.add(home);
      simulation.shuffled(simulation.machines()).stream()
          .filter(it -> it != home)
          .limit(2)
          .forEach(next.side::add);
      round = next;
      Damage cut = simulation.network().isolate(next.side.toArray(Machine[]::new));
      // Each removal has its outcome before the heal, so none has seen beyond the cut.
      simulation.after(Duration.ofSeconds(10), () -> round = null);
      simulation.after(Duration.ofSeconds(16), cut::heal);
    }
  }

  private static SharedSet<Integer> set(State state) {
    return state.set("rooms", Integer.class);
  }

  @Override
  public void boot(SimulatedNode node) {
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

  /** Others would seldom leave the entity where the cut needs it. */
  @Override
  public Set<Fault> faults() {
    return EnumSet.of(Fault.RESET, Fault.CLOCK_DRIFT, Fault.SLOW_DISK);
  }

  /** The last cut ends in its own time, for the same reason as all others. */
  @Override
  public void onHealed() {
    healed = true;
    cluster.onHealed();
  }

  @Override
  public Duration patience() {
    return cluster.patience();
  }

  /** Gives the fences time to meet the rows. */
  @Override
  public Duration onRecovered() {
    hasSettled = true;
    return Duration.ofSeconds(10);
  }

  @Override
  public void checkProgress() {
    check(simulation.network().isHealthy(), "a cut lasts");
    cluster.checkProgress();
    if (hasSettled) {
      CompletableFuture<Set<Integer>> last = survey;
      if (last == null || last.isCompletedExceptionally()) {
        last = set(WholeNode.of(simulation.nodes().getFirst()).state()).read();
        survey = last;
      }
      check(last.isDone() && !last.isCompletedExceptionally(), "the replicas are silent");
      var missing = new TreeSet<>(mustStay);
      missing.removeAll(last.join());
      check(missing.isEmpty(), "the acknowledged adds of %s are gone", missing);
    }
  }
}
