package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.author.Author;
import dev.troupe.state.crdt.Places;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a {@link HorizonScenario}. Every node adds numbers, and most are removed later, so
 * that writers end without a row. An entity adds numbers too, and each of its runs removes those of
 * the runs before it.
 */
final class HorizonWorkload {
  static final List<String> KEYS = List.of("plain/a", "plain/b");
  private static final String ENTITY_KEY = "entity";
  private static final Bytes ROOT = Places.root("set<Integer>");

  /** Far longer than it takes to get from one of a node's threads to another. */
  private static final Duration HOP = Duration.ofMillis(150);

  private static final class Element {
    final int number;
    final String key;

    /** The run of the entity that has added it, or 0. */
    final long token;

    /** A view that its writer has had since it began to deliver it, and when it got no newer. */
    long begunIn = Long.MAX_VALUE;

    /** The newest view when it was acknowledged. */
    long acknowledgedIn = Long.MAX_VALUE;

    boolean isAtAllHomes;
    boolean isBeingRemoved;
    boolean mayBeGone;
    boolean mustBeGone;

    Element(int number, String key, long token) {
      this.number = number;
      this.key = key;
      this.token = token;
    }

    boolean mustStay() {
      return acknowledgedIn < Long.MAX_VALUE && !mayBeGone;
    }
  }

  private final class Run implements Author {
    final SimulatedNode node;
    final long token;

    Run(SimulatedNode node, long token) {
      this.node = node;
      this.token = token;
    }

    @Override
    public String name() {
      return "user/ada";
    }

    @Override
    public boolean beginWrite() {
      return holdsName();
    }

    @Override
    public void endWrite() {}

    @Override
    public long token() {
      return token;
    }

    @Override
    public void drawToken(Runnable then) {
      then.run();
    }

    @Override
    public boolean holdsName() {
      return run == this;
    }
  }

  private final Simulation simulation;
  private final Supplier<View> newestView;
  private final List<Element> elements = new ArrayList<>();
  private @Nullable Run run;
  private Horizon horizon = Horizon.NONE;
  private long quietSince;

  HorizonWorkload(Simulation simulation, Supplier<View> newestView) {
    this.simulation = simulation;
    this.newestView = newestView;
  }

  /** The entity's last run ends, and the next begins on this node. */
  void moveEntityTo(SimulatedNode node) {
    run = new Run(node, run == null ? 1 : run.token + 1);
  }

  /** Makes a few writes. */
  void act() {
    if (simulation.nodes().isEmpty()) {
      return;
    }
    SimulatedNode node = simulation.pick(simulation.nodes());
    node.execute(() -> add(node, simulation.pick(KEYS), null));
    node.execute(
        () ->
            elements.stream()
                .filter(it -> it.token == 0 && it.isAtAllHomes && it.number % 200 != 0)
                .filter(it -> !it.isBeingRemoved)
                .limit(3)
                .forEach(it -> remove(node, it, null)));
    if (run instanceof Run now && now.node.isRunning()) {
      now.node.execute(() -> actAsEntity(now));
    }
  }

  private void actAsEntity(Run now) {
    if (simulation.random().nextInt(3) == 0) {
      add(now.node, ENTITY_KEY, now);
    }
    elements.stream()
        .filter(it -> it.token > 0 && it.token < now.token && !it.isBeingRemoved)
        .limit(8)
        .forEach(it -> remove(now.node, it, now));
  }

  private void add(SimulatedNode node, String key, @Nullable Run by) {
    var element = new Element(elements.size(), key, by == null ? 0 : by.token);
    elements.add(element);
    long madeAt = simulation.now();
    if (by == null) {
      simulation.after(
          HOP,
          () -> {
            if (!node.isPaused() && node.awakeSince() < madeAt) {
              element.begunIn = node.view().map(View::number).orElse(Long.MAX_VALUE);
            }
          });
    }
    simulation.then(
        node.part(StandIns.class).as(by, () -> set(node, key).add(element.number)).outcome(),
        outcome -> {
          if (outcome instanceof WriteOutcome.Acknowledged) {
            element.acknowledgedIn = newestView.get().number();
          }
          boolean isLate = simulation.now() - quietSince > HOP.toNanos();
          check(
              !(horizon.quiet() && element.begunIn < horizon.due() && isLate)
                  || node.awakeSince() > madeAt
                  || !newestView.get().holds(node.id()),
              "%s was said to be quiet while its add of %d was open",
              node,
              element.number);
        });
  }

  /** An entity's remove must win even if it has not seen the add, and so may any other's. */
  private void remove(SimulatedNode node, Element element, @Nullable Run by) {
    element.isBeingRemoved = true;
    element.mayBeGone = true;
    simulation.then(
        node.part(StandIns.class)
            .as(by, () -> set(node, element.key).remove(element.number))
            .outcome(),
        outcome -> {
          element.mustBeGone |= outcome instanceof WriteOutcome.Acknowledged;
          element.isBeingRemoved = element.mustBeGone;
        });
  }

  /** Call it after each step. When the horizon rises, it checks what the horizon promises. */
  void checkHorizon() {
    View view = newestView.get();
    Horizon last = horizon;
    horizon = view.horizon();
    if (horizon.quiet() && !last.quiet()) {
      quietSince = simulation.now();
    }
    if (horizon.passed() > last.passed()) {
      simulation.count("horizons");
      for (Element element : elements) {
        if (element.mustStay() && element.acknowledgedIn < horizon.passed()) {
          view.group(view.shardOf(element.key)).homes().forEach(it -> checkHome(view, it, element));
          element.isAtAllHomes = true;
        }
      }
    }
  }

  private void checkHome(View view, String name, Element element) {
    Machine home = simulation.machine(name);
    int shard = view.shardOf(element.key);
    if (home.isRunning()
        && view.holds(home.node().id())
        && view.group(shard).since() < view.number()) {
      Bytes place = Places.child(ROOT, simulation.codec().encode(element.number));
      check(
          !SimulatedStorage.of(home)
              .recovered()
              .within(shard, element.key, place, Bytes.EMPTY, 1, false)
              .rows()
              .isEmpty(),
          "the horizon has risen in view %d, but %s lacks the acknowledged %d in %s",
          view.number(),
          home,
          element.number,
          element.key);
    }
  }

  /** Reads every replica, and checks it. */
  CompletableFuture<?> survey() {
    State any = StateCluster.state(simulation.pick(simulation.nodes()));
    var reads = new ArrayList<CompletableFuture<?>>();
    for (String key : List.of(KEYS.getFirst(), KEYS.getLast(), ENTITY_KEY)) {
      for (String home : any.homes(key)) {
        SharedSet<Integer> set = any.replica(home).set(key, Integer.class);
        reads.add(set.read().thenAccept(found -> checkReplica(home, key, found)));
      }
    }
    return Clients.all(reads);
  }

  private void checkReplica(String home, String key, Set<Integer> found) {
    for (Element element : elements) {
      if (found.contains(element.number)) {
        check(!element.mustBeGone, "%s on %s has the removed %d", key, home, element.number);
      } else if (element.key.equals(key)) {
        check(!element.mustStay(), "%s on %s lacks the acknowledged %d", key, home, element.number);
      }
    }
  }

  private static SharedSet<Integer> set(SimulatedNode node, String key) {
    return StateCluster.state(node).set(key, Integer.class);
  }
}
