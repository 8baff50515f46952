package dev.troupe.verify.state.real;

import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Under load, no acknowledged write is lost and no removed element returns.
 *
 * @param rate writes a second on each node; between two faults, each node has as many acknowledged
 */
record Durability(Path folder, int rate) {
  /** Destroys two nodes that share a key with their disks, and two more after the repair. */
  String destroyTwoAndTwoMore() {
    try (var rig = new Rig(folder, 7)) {
      rig.everywhere("load " + rate);
      rig.awaitWrites(rate);
      List<String> homes = homesOfBusiestKey(rig);
      destroy(rig, homes.get(0), homes.get(1));
      // The only one left with the first copies goes next, so all depends on the repair.
      String survivor = homes.get(2);
      String other =
          homesOfBusiestKey(rig).stream()
              .filter(h -> !h.equals(survivor))
              .findFirst()
              .orElseThrow();
      destroy(rig, survivor, other);
      return "%,d acknowledged writes checked".formatted(rig.checkHistory());
    }
  }

  private void destroy(Rig rig, String one, String other) {
    rig.cluster.node(one).machine().killSilently();
    rig.cluster.node(other).machine().killSilently();
    rig.awaitWrites(rate);
    RealNode operator = rig.cluster.living().getFirst();
    for (String name : List.of(one, other)) {
      Rig.await(name + " to be missed", () -> !operator.ask("reachable").contains(name));
    }
    Stream.of(one, other)
        .map(name -> operator.submit("down " + name))
        .toList()
        .forEach(CompletableFuture::join);
    rig.awaitRepair();
    rig.awaitWrites(rate);
  }

  /** Kills all nodes at once; then brings two homes of a key back with an old and an empty disk. */
  String restartWithAnyDisk() {
    try (var rig = new Rig(folder, 5)) {
      rig.everywhere("load " + rate);
      rig.awaitWrites(rate);
      List<String> homes = homesOfBusiestKey(rig);
      RealNode old = rig.cluster.node(homes.get(0));
      RealNode empty = rig.cluster.node(homes.get(1));
      old.machine().backUpDisk();
      rig.awaitWrites(rate);

      rig.cluster.nodes().parallelStream().forEach(node -> node.machine().kill());
      rig.cluster.nodes().forEach(node -> node.restart(Disk.KEPT));
      rig.everywhere("ready");
      rig.everywhere("load " + rate);
      rig.awaitWrites(rate);
      rig.awaitRepair();
      rig.checkHistory();

      var before = new History(rig.cluster.nodes());
      rig.everywhere("load " + rate);
      old.machine().kill();
      empty.machine().kill();
      old.restart(Disk.OLD);
      empty.restart(Disk.EMPTY);
      checkFirstAnswer(rig.cluster.node(homes.get(2)), old, before);
      checkFirstAnswer(rig.cluster.node(homes.get(2)), empty, before);
      List.of(old, empty).forEach(node -> node.awaitReady().ask("load " + rate));
      rig.awaitWrites(rate);
      return "%,d acknowledged writes checked".formatted(rig.checkHistory());
    }
  }

  /** The very first answer of a node that has come back must hold all that it held before. */
  static void checkFirstAnswer(RealNode reader, RealNode returned, History before) {
    var answer = new AtomicReference<String>("");
    Rig.await(
        returned + " to answer",
        () -> {
          answer.set(reader.submit("read 0 " + returned.name()).exceptionally(_ -> "").join());
          return !answer.get().isEmpty();
        });
    before.checkReplica(0, returned.name(), new HashSet<>(List.of(answer.get().split(" "))));
  }

  /** One node joins and another leaves for good. */
  String joinAndLeave() {
    try (var rig = new Rig(folder, 3)) {
      rig.everywhere("load " + rate);
      rig.awaitWrites(rate);
      for (int leaver = 0; leaver < 3; leaver++) {
        rig.cluster.join().awaitReady().ask("load " + rate);
        rig.node(leaver).ask("stop");
        rig.node(leaver).ask("leave");
        rig.node(leaver).machine().kill();
        rig.awaitWrites(rate);
      }
      return "%,d acknowledged writes checked on three new nodes".formatted(rig.checkHistory());
    }
  }

  private static List<String> homesOfBusiestKey(Rig rig) {
    return List.of(rig.cluster.living().getFirst().ask("homes 0").split(" "));
  }
}
