package dev.troupe.log.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.TypeName;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Kept processes write records to shared state on whole nodes of two versions, and note those
 * writes in real logs. The newer version has one field more, and a constructor that changes
 * elements. In the end each entity's last acknowledged write must stand, with the last owner that
 * it has written.
 */
public final class VersionsScenario implements Scenario {
  private static final String KIND = "writer";
  private static final int ENTITIES = 12;
  private static final Duration CUT = Duration.ofSeconds(7);

  /** Each run writes so many of its predecessor's keys again. More writes would hide the damage. */
  private static final int REVISITED = 8;

  @TypeName("versions.Profile")
  record OldProfile(long title) {}

  @TypeName("versions.Profile")
  record NewProfile(long title, long owner) {}

  @TypeName("versions.Tag")
  record OldTag(String text) {}

  @TypeName("versions.Tag")
  record NewTag(String text) {
    NewTag {
      text = text.toLowerCase(Locale.ROOT);
    }
  }

  /** One write. Only a newer version's removal reaches all spellings of a tag. */
  private record Deed(
      long number, boolean isNewer, boolean removes, CompletableFuture<WriteOutcome> outcome) {
    boolean isAcknowledged() {
      return outcome.getNow(null) instanceof WriteOutcome.Acknowledged;
    }

    boolean isRefused() {
      return outcome.getNow(null) instanceof WriteOutcome.Refused;
    }

    @Override
    public String toString() {
      return "%s %s %d: %s"
          .formatted(
              isNewer ? "new" : "old", removes ? "removal" : "write", number, outcome.getNow(null));
    }
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final DiskFaults disks;
  private final Map<String, List<Deed>> histories = new TreeMap<>();
  private final Map<String, List<String>> keysOf = new TreeMap<>();
  private final Set<String> checked = new TreeSet<>();
  private final Set<String> beingRead = new TreeSet<>();
  private final boolean isMild;
  private long lastNumber;
  private boolean healed;
  private boolean isQuiet;

  /** For one simulation, in half of which silent nodes are soon removed. */
  public VersionsScenario(Simulation simulation) {
    this.simulation = simulation;
    isMild = simulation.random().nextBoolean();
    disks = new DiskFaults(simulation);
    Duration repairAfter = Duration.ofSeconds(simulation.random().nextBoolean() ? 10 : 600);
    cluster = new SimulatedCluster(simulation, repairAfter, this::declare);
    cluster.losesDisksOnlyIf(disks::mayLose);
  }

  private void declare(WholeNode node) {
    SavingNode.install(simulation, node);
    State state = node.stateWith(new Codec());
    node.names()
        .<String>keepAlive(
            KIND,
            id -> {
              List<String> keys = keysOf.computeIfAbsent(id, _ -> new ArrayList<>());
              keys.reversed().stream().limit(REVISITED).forEach(key -> write(node, state, key));
              keys.removeIf(_ -> simulation.random().nextInt(3) > 0);
              return (_, kind) -> {
                if (keys.isEmpty() || simulation.random().nextBoolean()) {
                  keys.add(kind + "/" + ++lastNumber);
                }
                write(node, state, keys.getLast());
              };
            });
  }

  private static boolean isNewer(SimulatedNode node) {
    return node.machine().index() % 2 == 0;
  }

  private void write(WholeNode node, State state, String key) {
    if (healed) {
      return;
    }
    boolean isNewer = isNewer(node.simulated());
    boolean isTag = key.startsWith("tags/");
    boolean removes = isTag ? isNewer : simulation.random().nextInt(6) == 0;
    long number = ++lastNumber;
    Write write;
    if (isTag) {
      write =
          isNewer
              ? state.set(key, NewTag.class).remove(new NewTag("java"))
              : state.set(key, OldTag.class).add(new OldTag("Java"));
    } else if (isNewer) {
      var profile = state.register(key, NewProfile.class);
      write = removes ? profile.clear() : profile.set(new NewProfile(number, number));
    } else {
      write =
          removes
              ? state.delete(key)
              : state.register(key, OldProfile.class).set(new OldProfile(number));
    }
    write.thenRun(() -> simulation.count("writes"));
    histories
        .computeIfAbsent(key, _ -> new ArrayList<>())
        .add(new Deed(number, isNewer, removes, write.outcome()));
  }

  /** Beside all other faults, a shifting cut seldom leaves a majority on either side. */
  @Override
  public Set<Fault> faults() {
    return isMild ? EnumSet.of(Fault.DELAY, Fault.RESET, Fault.JOIN) : Scenario.super.faults();
  }

  @Override
  public void startLoad() {
    cluster.startLoad();
    disks.start();
    simulation.every(Duration.ofMillis(25), this::act);
    simulation.every(CUT.multipliedBy(3), this::shiftACut);
  }

  /** What three nodes missed is then with three others, and they are cut off before any repair. */
  private void shiftACut() {
    var machines = new ArrayList<>(simulation.machines());
    if (healed || machines.size() <= 2 * Group.HOMES) {
      return;
    }
    Collections.shuffle(machines, simulation.random());
    simulation.count("shifting cuts");
    cutOff(machines.subList(0, Group.HOMES));
    simulation.after(CUT, () -> cutOff(machines.subList(Group.HOMES, 2 * Group.HOMES)));
  }

  private void cutOff(List<Machine> side) {
    if (!healed) {
      simulation.after(CUT, simulation.network().isolate(side.toArray(Machine[]::new))::heal);
    }
  }

  private void act() {
    if (healed || simulation.nodes().isEmpty()) {
      return;
    }
    int id = simulation.random().nextInt(ENTITIES);
    SimulatedNode node = simulation.pick(simulation.nodes());
    Kept<String> entity = WholeNode.of(node).kept(KIND, "" + id);
    String kind = simulation.pick(List.of("tags", "profile"));
    if (simulation.random().nextInt(100) == 0) {
      node.execute(() -> entity.moveTo(node.id().name()));
    } else {
      node.execute(() -> entity.send(kind));
    }
  }

  @Override
  public void onHealed() {
    healed = true;
    simulation.after(State.WRITE_DEADLINE.multipliedBy(2), () -> isQuiet = true);
    disks.onHealed();
    cluster.onHealed();
  }

  @Override
  public void checkProgress() {
    cluster.checkProgress();
    check(isQuiet, "writes may be under way");
    SimulatedNode reader = simulation.pick(simulation.nodes());
    State state = WholeNode.of(reader).stateWith(new Codec());
    for (String key : histories.keySet()) {
      if (!checked.contains(key) && beingRead.add(key)) {
        simulation.after(Duration.ofSeconds(8), () -> beingRead.remove(key));
        reader.execute(() -> read(state, key));
      }
    }
    check(
        checked.size() == histories.size(),
        "%s keys have yet to be read",
        histories.size() - checked.size());
  }

  private void read(State state, String key) {
    List<Deed> history =
        histories.getOrDefault(key, List.of()).stream().filter(it -> !it.isRefused()).toList();
    CompletableFuture<Runnable> verdict =
        key.startsWith("tags/")
            ? state
                .set(key, NewTag.class)
                .readAgreed()
                .thenApply(it -> () -> checkTags(key, history, it.value()))
            : state
                .register(key, NewProfile.class)
                .readAgreed()
                .thenApply(it -> () -> checkProfile(key, history, it.value()));
    // A future would swallow the violation.
    verdict.thenAccept(
        it ->
            simulation.after(
                Duration.ZERO,
                () -> {
                  simulation.guard(it);
                  checked.add(key);
                }));
  }

  private static void checkTags(String key, List<Deed> history, Set<NewTag> found) {
    if (!history.isEmpty() && history.getLast().isAcknowledged()) {
      check(
          found.isEmpty() == history.getLast().removes,
          "%s holds %s after %s",
          key,
          found,
          history);
    }
  }

  private static void checkProfile(String key, List<Deed> history, Set<NewProfile> found) {
    if (history.isEmpty() || !history.getLast().isAcknowledged()) {
      return;
    }
    Set<Long> owners = new HashSet<>(Set.of(0L));
    for (Deed deed : history) {
      if (deed.isNewer || deed.removes) {
        if (deed.isAcknowledged()) {
          owners.clear();
        }
        owners.add(deed.removes ? 0 : deed.number);
      }
    }
    Deed last = history.getLast();
    check(
        found.size() == (last.removes ? 0 : 1)
            && found.stream().allMatch(it -> it.title == last.number && owners.contains(it.owner)),
        "%s holds %s after %s",
        key,
        found,
        history);
  }

  @Override
  public void boot(SimulatedNode node) {
    disks.onBoot(node);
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
    return cluster.patience();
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
