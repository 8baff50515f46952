package dev.troupe.verify.faults.nemesis;

import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Does what an orchestrator does when it loses sight of machines. Up to three are cut off, and one
 * or two of those are started again on new machines while they run on. After the heal both copies
 * are killed, and each node returns to its first machine, which is a replacement once more.
 */
final class Namesakes {
  /** A majority of a group. */
  private static final int MOST_CUT_OFF = 3;

  /** The other side keeps most voters, or nobody would admit the new nodes. */
  private static final int MOST_VOTERS_CUT_OFF = 2;

  private static final Duration PATIENCE = Duration.ofSeconds(45);
  private static final Duration GLANCE = Duration.ofSeconds(1);

  private final Fault fault;
  private final Fleet fleet;
  private final Recorder recorder;
  private final Random random;

  Namesakes(Fault fault, Fleet fleet, Recorder recorder, Random random) {
    this.fault = fault;
    this.fleet = fleet;
    this.recorder = recorder;
    this.random = random;
  }

  /** Takes its victims from the front of the members. */
  void strike(List<Machine> members) {
    List<Machine> side = chooseSide(members);
    List<Machine> originals = side.subList(0, 1 + random.nextInt(2));
    boolean snapshots = random.nextBoolean();
    recorder.record(
        new Fact.Struck(
            fault.name(),
            "%s are cut off, and %s replaced with %s"
                .formatted(side, originals, snapshots ? "snapshots" : "empty disks")));
    List<Machine> namesakes = originals.stream().map(fleet::namesakeOf).toList();
    originals.forEach(original -> original.keepDown(Disk.KEPT));

    long asked = recorder.now();
    Damage cut =
        fleet.network().isolate(side.stream().map(Machine::node).toArray(LocalNode[]::new));
    long began = recorder.now();
    Waiting.sleep(Duration.ofMillis(random.nextInt(3_000)));
    for (int index = 0; index < originals.size(); index++) {
      if (snapshots) {
        namesakes.get(index).node().restoreSnapshotOf(originals.get(index).node());
      }
      recorder.record(new Fact.Replaced(originals.get(index).name()));
      recorder.record(new Fact.DiskLost(originals.get(index).name()));
      namesakes.get(index).startIfDown();
    }
    long earliestHeal = recorder.now() + random.nextInt(24, 32) * RunClock.SECOND;
    namesakes.forEach(this::awaitAdmission);
    if (fault == Fault.RESTARTED_NAMESAKE) {
      originals.forEach(this::restart);
    }
    Waiting.sleep(Duration.ofSeconds(random.nextInt(12, 18)));
    while (recorder.now() < earliestHeal) {
      Waiting.sleep(GLANCE);
    }
    long ended = recorder.now();
    cut.heal();

    // The checks know machines by name, and the replaced names are on both sides.
    List<Machine> others = members.stream().filter(it -> !side.contains(it)).toList();
    String stranded = names(side.subList(originals.size(), side.size()));
    recorder.record(new Fact.Hindered(stranded, names(others), true, asked, began, ended));
    recorder.record(new Fact.Hindered(names(others), stranded, true, asked, began, ended));
    Waiting.sleep(Duration.ofSeconds(random.nextInt(2, 10)));
    for (int index = 0; index < originals.size(); index++) {
      if (isAdmitted(namesakes.get(index))) {
        awaitStop(originals.get(index), ended);
      }
    }
    namesakes.forEach(namesake -> namesake.node().kill());
    namesakes.forEach(namesake -> namesake.node().deleteDisks());
    for (Machine original : originals) {
      original.node().kill();
      recorder.record(new Fact.DiskLost(original.name()));
    }
    recorder.record(new Fact.Hindered(names(side), names(members), false, asked, 0, 0));
    originals.forEach(Machine::release);
  }

  /** Seats of a name that the nodes are fighting over. */
  private List<Machine> chooseSide(List<Machine> members) {
    List<String> voters = List.of(fleet.askAny("voters").split(","));
    List<String> seats = List.of(fleet.askAny("contested " + random.nextInt(1_000)).split(","));
    List<Machine> candidates = new ArrayList<>(members);
    candidates.sort(Comparator.comparing(machine -> !seats.contains(machine.name())));
    var side = new ArrayList<Machine>();
    int votes = 0;
    for (Machine machine : candidates) {
      boolean isVoter = voters.contains(machine.name());
      if (side.size() < MOST_CUT_OFF && (!isVoter || votes++ < MOST_VOTERS_CUT_OFF)) {
        side.add(machine);
      }
    }
    return side;
  }

  /** How long a start takes depends on the load, and the danger begins only then. */
  private void awaitAdmission(Machine namesake) {
    long end = recorder.now() + PATIENCE.toSeconds() * RunClock.SECOND;
    while (recorder.now() < end && !isAdmitted(namesake)) {
      Waiting.sleep(GLANCE);
    }
  }

  /** Its next start has been replaced as well, and must find that out at the heal. */
  private void restart(Machine original) {
    original.restartWhileKeptDown();
    original.ask("ready", PATIENCE);
    recorder.record(new Fact.Replaced(original.name()));
  }

  private static boolean isAdmitted(Machine namesake) {
    return namesake.ask("admitted", GLANCE).equals(Optional.of("true"));
  }

  private void awaitStop(Machine original, long healed) {
    long end = healed + PATIENCE.toSeconds() * RunClock.SECOND;
    while (recorder.now() < end && original.node().isAlive()) {
      Waiting.sleep(GLANCE);
    }
    recorder.record(new Fact.ReplacedNodeWatched(original.name(), !original.node().isAlive()));
  }

  private static String names(List<Machine> machines) {
    return machines.stream().map(Machine::name).collect(Collectors.joining(","));
  }
}
