package dev.troupe.verify.faults.nemesis;

import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  private final Fleet fleet;
  private final Recorder recorder;
  private final Random random;

  Namesakes(Fleet fleet, Recorder recorder, Random random) {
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
            Fault.NAMESAKE.name(),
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
    Waiting.sleep(Duration.ofSeconds(random.nextInt(24, 32)));
    long ended = recorder.now();
    cut.heal();

    // The checks know machines by name, and the replaced names are on both sides.
    List<Machine> others = members.stream().filter(it -> !side.contains(it)).toList();
    String stranded = names(side.subList(originals.size(), side.size()));
    recorder.record(new Fact.Hindered(stranded, names(others), true, asked, began, ended));
    recorder.record(new Fact.Hindered(names(others), stranded, true, asked, began, ended));
    Waiting.sleep(Duration.ofSeconds(random.nextInt(2, 10)));
    namesakes.forEach(namesake -> namesake.node().kill());
    namesakes.forEach(namesake -> namesake.node().deleteDisks());
    for (Machine original : originals) {
      original.node().kill();
      recorder.record(new Fact.DiskLost(original.name()));
    }
    recorder.record(new Fact.Hindered(names(side), names(members), false, asked, 0, 0));
    originals.forEach(Machine::release);
  }

  private List<Machine> chooseSide(List<Machine> members) {
    List<String> voters = List.of(fleet.askAny("voters").split(","));
    var side = new ArrayList<Machine>();
    int votes = 0;
    for (Machine machine : members) {
      boolean isVoter = voters.contains(machine.name());
      // No group has three seats in one zone.
      boolean crowded =
          side.stream()
                  .filter(it -> Fleet.zoneOf(it.node()).equals(Fleet.zoneOf(machine.node())))
                  .count()
              >= 2;
      if (side.size() < MOST_CUT_OFF && !crowded && (!isVoter || votes++ < MOST_VOTERS_CUT_OFF)) {
        side.add(machine);
      }
    }
    return side;
  }

  private static String names(List<Machine> machines) {
    return machines.stream().map(Machine::name).collect(Collectors.joining(","));
  }
}
