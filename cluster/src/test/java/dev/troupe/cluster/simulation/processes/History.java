package dev.troupe.cluster.simulation.processes;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What all {@link Correspondent}s of a run have done and seen. It checks each event as it is
 * reported, and the deadlines every 50 ms.
 *
 * <p>P3 is checked here: once a process has acted under a name, no earlier holder ever acts again.
 */
public final class History {
  static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  /** For a process that has been blocked to work through its mailbox. */
  private static final long TO_CATCH_UP = Duration.ofMillis(100).toNanos();

  /** How long a dead holder may still matter to a watch or a message. */
  private static final long REMEMBERED = 2 * DeliveryCheck.FATE_WITHIN;

  private record Address(NodeId node, long number) {}

  private record Seen(SimulatedNode node, long at) {}

  final Simulation simulation;
  final World world;
  final DeliveryCheck deliveries;
  final SignalCheck signals;
  final LinkCheck links;
  final Holdups holdups = new Holdups();
  private final Reachability reachability;
  private final List<Participant> all = new ArrayList<>();
  private final List<Participant> living = new ArrayList<>();
  private final Map<String, List<Participant>> holders = new HashMap<>();
  private final Map<String, List<Participant>> claimants = new HashMap<>();
  private final Map<Address, Seen> lastSeen = new HashMap<>();

  /** A history for one simulation, which it looks at from now on. */
  public History(Simulation simulation, World world) {
    this.simulation = simulation;
    this.world = world;
    reachability = new Reachability(simulation);
    deliveries = new DeliveryCheck(simulation, this);
    signals = new SignalCheck(simulation, this);
    links = new LinkCheck(signals);
    simulation.after(BETWEEN_LOOKS, this::look);
  }

  /** Which nodes no fault parts. */
  public Reachability reachability() {
    return reachability;
  }

  /** The processes that lived at the last look, or have started since. */
  public List<Participant> living() {
    return living;
  }

  /** The latest process to have acted under a name. It may be dead. */
  public @Nullable Participant holder(String name) {
    List<Participant> recent = recentHolders(name);
    return recent.isEmpty() ? null : recent.getLast();
  }

  /** Throws until all that was sent before {@code time} has been judged. */
  public void checkJudgedUpTo(long time) {
    check(deliveries.hasJudgedUpTo(time), "it is too early to tell the fate of all messages");
  }

  Participant add(SimulatedNode node, Pid<Message> pid) {
    var participant = new Participant(all.size(), node, pid, simulation.now());
    all.add(participant);
    living.add(participant);
    return participant;
  }

  Participant participant(int index) {
    return all.get(index);
  }

  List<Participant> recentHolders(String name) {
    return holders.getOrDefault(name, List.of());
  }

  /** From inside a handler of a process that has learned that it holds a name. */
  void onNamed(Participant holder, String name) {
    holder.name = name;
    holder.namedAt = simulation.now();
    simulation.note("holds", holder);
    List<Participant> recent = holders.computeIfAbsent(name, _ -> new ArrayList<>());
    recent.removeIf(old -> !old.isAlive() && simulation.now() - old.aliveAt > REMEMBERED);
    if (recent.stream().anyMatch(Participant::isAlive)) {
      simulation.count("names given while an old holder lived");
    }
    recent.add(holder);
  }

  /** The runtime has let a process begin a handler, or send. */
  void onAct(Participant actor) {
    actor.aliveAt = simulation.now();
    if (actor.name != null) {
      Participant latest = holder(actor.name);
      check(latest == actor, "P3: %s acts after %s has", actor, latest);
    }
  }

  /** Whether a signal that had been made for this process would have been seen by now. */
  boolean isAttentive(Participant process) {
    return simulation.now() - TO_CATCH_UP > process.blockedUntil;
  }

  boolean wasAwakeSince(Participant process, long time) {
    return process.node.awakeSince() <= time;
  }

  boolean isAnyFaultOn() {
    return !simulation.network().isHealthy()
        || !simulation.machines().stream().allMatch(Machine::isRunning)
        || simulation.nodes().stream().anyMatch(SimulatedNode::isPaused);
  }

  /** A node may wake, answer its peers and crash, all between two looks. */
  private void noteWaking(Participant process) {
    if (process.node.awakeSince() <= process.node.awakeAt()) {
      process.aliveAt = Math.max(process.aliveAt, process.node.awakeSince());
    }
  }

  /** The pid of a run that has yet to start, if that node sends to one by this name. */
  @Nullable Pid<?> successorAt(SimulatedNode user, String name) {
    Pid<?> cached = world.cachedHolder(user, name);
    return cached == null || recentHolders(name).stream().anyMatch(it -> it.is(cached))
        ? null
        : cached;
  }

  /** The process with that pid, if it has asked for the name and has never heard the outcome. */
  @Nullable Participant claimant(String name, Pid<?> pid) {
    return claimants.getOrDefault(name, List.of()).stream()
        .filter(it -> name.equals(it.claim) && it.is(pid))
        .findFirst()
        .orElse(null);
  }

  void onClaim(Participant claimant, String name) {
    claimant.claim = name;
    List<Participant> open = claimants.computeIfAbsent(name, _ -> new ArrayList<>());
    open.removeIf(old -> old.claim == null || simulation.now() - old.aliveAt > REMEMBERED);
    open.add(claimant);
  }

  /** When a process was last alive, and in touch with that node. It may never have started. */
  long lastInReach(Pid<?> pid, SimulatedNode from) {
    return lastSeen.get(new Address(pid.node(), pid.number())) instanceof Seen(var node, long at)
        ? Math.min(at, simulation.network().connectedAt(from.machine(), node.machine()))
        : 0;
  }

  private void noteWhoLives(SimulatedNode node) {
    if (!node.isPaused()) {
      var seen = new Seen(node, simulation.now());
      node.part(SimulatedProcesses.class)
          .engine()
          .forEachProcess(it -> lastSeen.put(new Address(node.id(), it.pid().number()), seen));
    }
  }

  /** Mail waits for slow code, and a successor's for as long as the run before it works. */
  private void noteHoldup(Participant run) {
    if (run.isKept
        && run.name instanceof String name
        && (run.slowUntil > simulation.now()
            || (run.stoppedWith == null
                && simulation.nodes().stream().anyMatch(it -> successorAt(it, name) != null)))) {
      holdups.add(name, BETWEEN_LOOKS.toNanos());
    }
  }

  private void look() {
    simulation.after(BETWEEN_LOOKS, this::look);
    reachability.look();
    living.forEach(this::noteWaking);
    living.removeIf(process -> !process.isAlive());
    living.forEach(process -> process.aliveAt = Math.max(process.aliveAt, process.node.awakeAt()));
    simulation.nodes().forEach(this::noteWhoLives);
    living.forEach(this::noteHoldup);
    living.forEach(signals::look);
    deliveries.look();
  }
}
