package dev.troupe.verify.state.real;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.nodes.RealNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A disk that is full or corrupt gives no false acknowledgement and no wrong answer. */
record BadDisks(Path folder, int rate) {
  /** On three nodes, so that no write can be acknowledged without the bad disk. */
  String fullThenCorrupt() {
    try (var rig = new Rig(folder, 3)) {
      rig.everywhere("load " + rate);
      rig.awaitWrites(rate);
      RealNode victim = rig.node(1);

      limitFileSize(victim, "1");
      Rig.await("the disk to fail", () -> victim.ask("metric diskHealthy").equals("false"));
      for (String outcome : rig.everywhere("add probe x")) {
        check(!outcome.startsWith("Acknowledged"), "a write was acknowledged on two disks");
      }
      check(victim.ask("echo alive").equals("alive"), "processes stopped with the disk");
      check(Rig.read(victim, 0, "n0").size() > 1, "the node cannot read from the others");
      limitFileSize(victim, "unlimited");
      rig.awaitWrites(rate);
      rig.checkHistory();

      var before = new History(rig.cluster.nodes());
      victim.machine().kill();
      corruptTables(victim);
      victim.restart(Disk.KEPT);
      Durability.checkFirstAnswer(rig.node(0), victim, before);
      rig.everywhere("ready");
      rig.everywhere("load " + rate);
      rig.awaitWrites(rate);
      long checked = rig.checkHistory();
      check(wasSetAside(victim), "the damage was never noticed");
      return "%,d acknowledged writes checked".formatted(checked);
    }
  }

  /** No file of the node can grow past the limit, which is how a full disk looks to it. */
  private static void limitFileSize(RealNode node, String bytes) {
    try {
      var prlimit =
          new ProcessBuilder("prlimit", "--pid", node.ask("pid"), "--fsize=" + bytes + ":").start();
      check(prlimit.onExit().join().exitValue() == 0, "prlimit failed");
    } catch (IOException failure) {
      throw new UncheckedIOException("This check needs prlimit, from util-linux", failure);
    }
  }

  private static void corruptTables(RealNode node) {
    try (var tables = Files.newDirectoryStream(Rig.stateFolder(node), "*.sst")) {
      for (Path table : tables) {
        byte[] bytes = Files.readAllBytes(table);
        for (int i = 100; i < bytes.length / 2; i += 1000) {
          bytes[i] ^= 1;
        }
        Files.write(table, bytes);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static boolean wasSetAside(RealNode node) {
    try (var aside = Files.newDirectoryStream(node.machine().dataFolder(), "state.damaged-*")) {
      return aside.iterator().hasNext();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
