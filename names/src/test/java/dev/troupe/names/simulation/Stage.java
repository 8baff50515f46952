package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Registration;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Engine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Every living process that has been given a name, and the promises about them. */
final class Stage {
  /** A process takes up to this long to stop, so that faults can fall inside a move or a stop. */
  private static final Duration STOPPING = Duration.ofMillis(40);

  private final Simulation simulation;
  private final Map<String, List<NameHolder>> byName = new LinkedHashMap<>();

  /** Names with several living processes, as when one of them is paused. */
  private final Set<String> contested = new LinkedHashSet<>();

  private final Map<String, Long> tokens = new HashMap<>();

  Stage(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Lets a node host a kind whose processes do nothing, and of which none may be given up. */
  void declare(
      SimulatedNode node, String kind, KeepAliveOptions options, Consumer<NameHolder> onStart) {
    Pid<Escalation> owner =
        engineOf(node).endpoint(givenUp -> simulation.fail(new AssertionError(givenUp)));
    node.part(NamesService.class)
        .keepAlive(
            kind, id -> new Idle(node, Keys.kept(kind, id), onStart), options.withOwner(owner));
  }

  /** The behaviour of a kept process that does nothing, for a kind that is declared elsewhere. */
  Behavior<Object> idle(SimulatedNode node, String name, Consumer<NameHolder> onStart) {
    return new Idle(node, name, onStart);
  }

  /** Spawns a process that does nothing, for {@link #register}. */
  NameHolder applicant(SimulatedNode node, String name) {
    return new NameHolder(Keys.registered(name), node, engineOf(node).spawn((_, _) -> {}));
  }

  /** Tells {@code then} the outcome, unless the process dies first. */
  @SuppressWarnings("unchecked") // An applicant takes any message.
  void register(NameHolder applicant, String name, Consumer<Registration<Object>> then) {
    var outcome =
        applicant
            .node()
            .part(NamesService.class)
            .name(name, Object.class)
            .register((Pid<Object>) applicant.pid());
    simulation.then(
        outcome,
        registration -> {
          if (registration instanceof Registration.Held) {
            enter(applicant);
          }
          then.accept(registration);
        });
  }

  List<NameHolder> holders(String name) {
    return byName.getOrDefault(name, List.of()).stream().filter(NameHolder::isAlive).toList();
  }

  List<NameHolder> all() {
    return byName.values().stream().flatMap(List::stream).filter(NameHolder::isAlive).toList();
  }

  void onCrash(SimulatedNode node) {
    byName.values().stream()
        .flatMap(List::stream)
        .filter(holder -> holder.node() == node)
        .toList()
        .forEach(this::exit);
  }

  void onToken(NameHolder holder, long token) {
    long last = tokens.getOrDefault(holder.name(), 0L);
    check(token > last, "%s got the token %x after %x", holder, token, last);
    tokens.put(holder.name(), token);
    simulation.count("fencing tokens");
  }

  void checkOneHolderEach() {
    for (String name : contested) {
      List<NameHolder> acting = holders(name).stream().filter(NameHolder::mayAct).toList();
      check(acting.size() <= 1, "two holders: %s", acting);
    }
  }

  private void enter(NameHolder holder) {
    if (!holder.engine().attach(holder.pid(), (_, reason) -> onDeath(holder, reason))) {
      // Nothing else ends a process between the grant of its name and the news of that.
      onDeath(holder, Reason.NAME_LOST);
      return;
    }
    if (!holders(holder.name()).isEmpty()) {
      contested.add(holder.name());
      simulation.count("names given while an old holder lived");
    }
    byName.computeIfAbsent(holder.name(), _ -> new ArrayList<>()).add(holder);
  }

  /** The process has died, or has given up its name. */
  void exit(NameHolder holder) {
    List<NameHolder> holders = byName.get(holder.name());
    if (holders != null && holders.remove(holder) && holders.size() < 2) {
      contested.remove(holder.name());
    }
  }

  private void onDeath(NameHolder holder, Reason reason) {
    if (reason == Reason.NAME_LOST) {
      simulation.count("names lost");
      simulation.note("name lost", holder);
    }
    exit(holder);
  }

  private static Engine engineOf(SimulatedNode node) {
    return node.part(SimulatedProcesses.class).engine();
  }

  private final class Idle implements Behavior<Object> {
    private final SimulatedNode node;
    private final String name;
    private final Consumer<NameHolder> onStart;

    Idle(SimulatedNode node, String name, Consumer<NameHolder> onStart) {
      this.node = node;
      this.name = name;
      this.onStart = onStart;
    }

    @Override
    public void onStart(Context<Object> self) {
      var holder = new NameHolder(name, node, self.pid());
      enter(holder);
      simulation.guard(() -> onStart.accept(holder));
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {}

    @Override
    public void onStop(Context<Object> self, Reason reason) {
      self.processes().sleep(Duration.ofNanos(simulation.random().nextLong(STOPPING.toNanos())));
    }
  }
}
