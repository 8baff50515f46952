package dev.troupe.verify.faults.nemesis;

import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One fault from its beginning to its end, with its victims and its times drawn from a seed. */
final class Strike {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int FEWEST_NODES = 5;
  private static final int MOST_NODES = 9;

  private final Fault fault;
  private final Fleet fleet;
  private final Recorder recorder;
  private final Random random;

  /** The members in a random order, of which the fault takes as many as it needs. */
  private final List<Machine> victims;

  private final List<Machine> spares;

  Strike(Fault fault, long seed, Fleet fleet, Recorder recorder) {
    this.fault = fault;
    this.fleet = fleet;
    this.recorder = recorder;
    random = new Random(seed);
    victims = new ArrayList<>(fleet.members());
    Collections.shuffle(victims, random);
    spares = fleet.spares();
  }

  void run() {
    int half = victims.size() / 2;
    switch (fault) {
      case KILL -> kill(first(1), Disk.KEPT, seconds(4, 16), LocalNode::kill);
      case SILENT_DEATH -> kill(first(1), Disk.KEPT, seconds(6, 16), LocalNode::killSilently);
      case QUICK_RESTART -> kill(first(1), Disk.KEPT, Duration.ZERO, LocalNode::kill);
      case CRASH_LOOP ->
          repeat(4, 0.5, 4, () -> kill(first(1), Disk.KEPT, Duration.ZERO, LocalNode::kill));
      case OLD_DISK -> kill(first(1), Disk.OLD, seconds(0, 6), LocalNode::kill);
      case EMPTY_DISK -> kill(first(1), Disk.EMPTY, seconds(0, 6), LocalNode::kill);
      case TWO_DISKS -> kill(first(2), Disk.EMPTY, seconds(0, 14), LocalNode::kill);
      case NAMESAKE, RESTARTED_NAMESAKE ->
          new Namesakes(fault, fleet, recorder, random).strike(victims);
      case KILL_LEADER -> kill(holding("leader", 1), Disk.KEPT, seconds(2, 12), LocalNode::kill);
      case KILL_TWO_VOTERS ->
          kill(holding("voters", 2), Disk.KEPT, seconds(4, 16), LocalNode::kill);
      case KILL_ALL -> kill(victims, Disk.KEPT, seconds(0, 2), LocalNode::kill);
      case DRAIN -> kill(first(1), Disk.KEPT, Duration.ZERO, Strike::terminate);
      case SHORT_PAUSE -> repeat(3, 1, 3, () -> pause(seconds(0.2, 2.8)));
      case LONG_PAUSE -> pause(seconds(3, 12));
      case FULL_DISK -> fillDisks(first(1 + random.nextInt(victims.size() - 2)), seconds(4, 12));
      case JOIN -> join();
      case LEAVE -> leave();
      case BIG_DEATH -> {
        order("crowd");
        Waiting.sleep(seconds(0, 2));
        kill(first(1), Disk.KEPT, seconds(10, 16), LocalNode::killSilently);
      }
      case FLOOD -> order("flood");
      case RESETS -> repeat(8, 0.1, 2, this::reset);
      case PACKET_LOSS -> losePackets(first(1 + random.nextInt(3)), 5 + random.nextInt(30));
      case BLIP -> repeat(3, 1, 3, () -> cut(sides(half), true, seconds(0.3, 1.5)));
      case EVEN_CUT -> cut(sides(half), true, seconds(3, 14));
      case UNEVEN_CUT -> cut(sides(1 + random.nextInt(2)), true, seconds(3, 14));
      case THREE_WAY_CUT -> cut(sides(1 + random.nextInt(2), half + 1), true, seconds(3, 14));
      case ONE_WAY_CUT -> cut(sides(1 + random.nextInt(victims.size() - 1)), false, seconds(3, 14));
      case BRIDGED_CUT -> {
        List<List<Machine>> sides = sides(half, half + 1);
        cut(List.of(sides.getFirst(), sides.getLast()), true, seconds(6, 16));
      }
      case SECOND_CUT -> {
        cut(sides(half), true, seconds(5, 9));
        Waiting.sleep(seconds(0.1, 1.5));
        Collections.shuffle(victims, random);
        cut(sides(half), true, seconds(4, 8));
      }
      case LONG_CUT -> cut(sides(half), true, Duration.ofSeconds(30));
      case HOMES_CUT -> {
        putHomesFirst();
        cut(sides(3), true, seconds(10, 14));
      }
      case BRIDGED_HOMES_CUT -> {
        putHomesFirst();
        List<List<Machine>> sides = sides(3, 4);
        cut(List.of(sides.getFirst(), sides.getLast()), true, seconds(10, 14));
      }
      case SLOW_DISK -> new Disks(recorder, random).slowDown(founder(0));
      case HUNG_DISK, RESTART_BESIDE_HUNG_DISK ->
          new Disks(recorder, random).hang(fault, founder(0), founder(1));
    }
  }

  /** A victim that another fault will not make leave. */
  private Machine founder(int place) {
    return victims.stream().filter(it -> it.node().index() < FEWEST_NODES).toList().get(place);
  }

  /** Both sides need three nodes to take writes, so in the smallest cluster one joins first. */
  private void putHomesFirst() {
    if (victims.size() <= FEWEST_NODES && fleet.join().isPresent()) {
      Waiting.sleep(Duration.ofSeconds(15));
    }
    List<String> homes = List.of(fleet.askAny("homes").split(","));
    victims.sort(Comparator.comparing(machine -> !homes.contains(machine.name())));
  }

  private void kill(List<Machine> machines, Disk disk, Duration down, Consumer<LocalNode> how) {
    announce(machines + " for " + down);
    machines.forEach(machine -> machine.keepDown(disk));
    machines.stream()
        .filter(machine -> machine.jvm().isPresent())
        .map(machine -> Thread.ofPlatform().start(() -> how.accept(machine.node())))
        .toList()
        .forEach(Waiting::join);
    Waiting.sleep(down);
    machines.forEach(Machine::release);
  }

  private static void terminate(LocalNode node) {
    node.jvm().terminate();
    node.jvm().awaitExit(Duration.ofMinutes(2));
  }

  private void pause(Duration duration) {
    announce(first(1) + " for " + duration);
    Optional<Jvm> jvm = victims.getFirst().jvm();
    jvm.ifPresent(it -> unlessDead(it, it::pause));
    Waiting.sleep(duration);
    jvm.ifPresent(it -> unlessDead(it, it::resume));
  }

  /** A limit of zero on the size of its files fails every write, as a full disk does. */
  private void fillDisks(List<Machine> machines, Duration duration) {
    announce(machines + " for " + duration);
    machines.stream()
        .map(machine -> Thread.ofPlatform().start(() -> fillDisk(machine, duration)))
        .toList()
        .forEach(Waiting::join);
  }

  private void fillDisk(Machine machine, Duration duration) {
    Optional<Jvm> running = machine.jvm();
    // One that is still starting would fail to make its history, which is not the system's fault.
    if (running.isEmpty() || machine.ask("status", Duration.ofSeconds(2)).isEmpty()) {
      return;
    }
    Jvm jvm = running.get();
    long asked = recorder.now();
    limitFiles(jvm, "0");
    long began = recorder.now();
    Waiting.sleep(duration);
    long now = recorder.now();
    long ended = jvm.isAlive() ? now : began;
    limitFiles(jvm, "unlimited");
    recorder.record(new Fact.DiskWasFull(machine.name(), asked, began, ended));
  }

  private static void limitFiles(Jvm jvm, String bytes) {
    var command = new ProcessBuilder("prlimit", "--pid", "" + jvm.pid(), "--fsize=" + bytes + ":");
    try {
      if (command.start().onExit().join().exitValue() != 0 && jvm.isAlive()) {
        throw new IOException("it failed");
      }
    } catch (IOException failure) {
      throw new IllegalStateException("a full disk is made with prlimit, of util-linux", failure);
    }
  }

  private void join() {
    if (victims.size() < MOST_NODES) {
      fleet.join().ifPresent(machine -> announce(machine.name()));
    }
  }

  /** The youngest leaves, so that the seeds stay; in the smallest cluster, one joins first. */
  private void leave() {
    if (victims.size() <= FEWEST_NODES && fleet.join().isEmpty()) {
      return;
    }
    Machine leaver =
        Collections.max(fleet.members(), Comparator.comparing(it -> it.node().index()));
    Waiting.sleep(victims.contains(leaver) ? Duration.ZERO : Duration.ofSeconds(12));
    announce(leaver.name());
    for (int attempt = 0; attempt < 4; attempt++) {
      if (leaver.ask("leave", PATIENCE).filter("done"::equals).isPresent()) {
        leaver.keepDown(Disk.KEPT);
        leaver.node().kill();
        fleet.retire(leaver);
        return;
      }
      Waiting.sleep(Duration.ofSeconds(3));
    }
    // It may yet leave, unseen. Started afresh, it is a member again either way.
    kill(List.of(leaver), Disk.KEPT, Duration.ZERO, LocalNode::kill);
  }

  private void order(String command) {
    announce(victims.get(1) + " at " + victims.get(0));
    victims.get(1).ask(command + " " + victims.get(0), PATIENCE);
  }

  private void reset() {
    Machine machine = victims.get(random.nextInt(victims.size()));
    announce(machine.name());
    fleet.network().resetConnections(machine.node());
  }

  private void losePackets(List<Machine> machines, int percent) {
    Duration duration = seconds(4, 14);
    announce(machines + " " + percent + "% for " + duration);
    long asked = recorder.now();
    try (Damage _ = fleet.network().losePackets(nodes(machines), percent)) {
      Waiting.sleep(duration);
    }
    String all =
        fleet.network().nodes().stream().map(LocalNode::name).collect(Collectors.joining(","));
    recorder.record(new Fact.Hindered(names(machines), all, false, asked, 0, 0));
  }

  private void cut(List<List<Machine>> sides, boolean bothWays, Duration duration) {
    announce(sides + " for " + duration);
    List<List<LocalNode>> nodes = sides.stream().map(Strike::nodes).toList();
    long asked = recorder.now();
    Damage damage = bothWays ? fleet.network().cut(nodes) : fleet.network().cutOneWay(nodes);
    long began = recorder.now();
    Waiting.sleep(duration);
    long ended = recorder.now();
    damage.heal();
    for (int from = 0; from < sides.size(); from++) {
      for (int to = bothWays ? 0 : from; to < sides.size(); to++) {
        if (from != to) {
          String senders = names(sides.get(from));
          recorder.record(
              new Fact.Hindered(senders, names(sides.get(to)), true, asked, began, ended));
        }
      }
    }
  }

  /** Splits the victims at these places. Whoever joins meanwhile is on the last side. */
  private List<List<Machine>> sides(int... places) {
    var sides = new ArrayList<List<Machine>>();
    int start = 0;
    for (int place : places) {
      sides.add(List.copyOf(victims.subList(start, place)));
      start = place;
    }
    sides.add(Stream.concat(victims.stream().skip(start), spares.stream()).toList());
    return sides;
  }

  /** Running nodes that some node names for a role; or any, if for long nobody can say. */
  private List<Machine> holding(String role, int count) {
    long end = recorder.now() + PATIENCE.toSeconds() * RunClock.SECOND / 2;
    while (recorder.now() < end) {
      List<String> names = List.of(fleet.askAny(role).split(","));
      List<Machine> found =
          victims.stream()
              .filter(machine -> names.contains(machine.name()) && machine.jvm().isPresent())
              .limit(count)
              .toList();
      if (found.size() == count) {
        return found;
      }
      Waiting.sleep(Duration.ofMillis(200));
    }
    announce("at random, as nobody named the " + role);
    return first(count);
  }

  private List<Machine> first(int count) {
    return List.copyOf(victims.subList(0, count));
  }

  private void repeat(int times, double leastGap, double mostGap, Runnable action) {
    for (int time = 0; time < times; time++) {
      action.run();
      Waiting.sleep(seconds(leastGap, mostGap));
    }
  }

  private Duration seconds(double least, double most) {
    return Duration.ofMillis((long) (1_000 * random.nextDouble(least, most)));
  }

  private void announce(String detail) {
    recorder.record(new Fact.Struck(fault.name(), detail));
  }

  /** Another fault may kill the JVM between the look and the signal. */
  private static void unlessDead(Jvm jvm, Runnable signal) {
    try {
      signal.run();
    } catch (RuntimeException _) {
      jvm.awaitExit(PATIENCE);
    }
  }

  private static List<LocalNode> nodes(List<Machine> machines) {
    return machines.stream().map(Machine::node).toList();
  }

  private static String names(List<Machine> machines) {
    return machines.stream().map(Machine::name).distinct().collect(Collectors.joining(","));
  }
}
