package dev.troupe.verify.state.real;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.testkit.cluster.Damage;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.verify.nodes.RealNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Set;

/** The checks with a bound on time or bytes, which need a machine that is otherwise idle. */
record Costs(Path folder) {
  private static final int MEGABYTE = 1_000_000;
  private static final Duration CONVERGENCE = Duration.ofSeconds(3);

  /** With 1 GB stored, both sides of a cut write for 30 s; twice, as looking costs bytes too. */
  String heal() {
    try (var rig = new Rig(folder, 6)) {
      rig.everywhere("fill " + 1_000_000 / 6);
      Rig.await("hints to go home", () -> rig.total("metric shardsToHandOver") == 0);
      return bytesOfHeal(rig) + "; " + timeOfHeal(rig);
    }
  }

  private static String bytesOfHeal(Rig rig) {
    Damage cut = writeOnBothSides(rig);
    long repaired = rig.total("metric repairedBytes");
    long sent = Long.parseLong(rig.node(0).ask("network-bytes"));
    cut.heal();
    Rig.letPass(CONVERGENCE);
    Rig.await("hints to go home", () -> rig.total("metric shardsToHandOver") == 0);
    long shipped = Long.parseLong(rig.node(0).ask("network-bytes")) - sent;
    long missing = rig.total("metric repairedBytes") - repaired;
    check(rig.replicasAgree(), "the replicas differ");
    String figures = "%,d bytes crossed the network for %,d missing".formatted(shipped, missing);
    check(shipped <= 2 * missing + 6 * MEGABYTE, "%s", figures);
    return figures;
  }

  private static String timeOfHeal(Rig rig) {
    rig.everywhere("subscribe");
    writeOnBothSides(rig).heal();
    long healed = System.nanoTime();
    // Subscribers are cheap to ask, and they can only all agree once facts have crossed.
    Rig.await("subscribers to agree", () -> Set.copyOf(rig.everywhere("subscribers")).size() == 1);
    long looked;
    String replicas;
    do {
      looked = System.nanoTime();
      replicas = rig.node(0).ask("replicas");
    } while (!Set.copyOf(rig.everywhere("subscribers")).equals(Set.of(replicas))
        && looked - healed < RealNode.PATIENCE.toNanos());
    double seconds = (System.nanoTime() - healed) / 1e9;
    String figures =
        "replicas and subscribers were seen to agree from %.2f to %.2f s after the heal, on %,d writes"
            .formatted((looked - healed) / 1e9, seconds, rig.checkHistory());
    check(seconds <= CONVERGENCE.toSeconds(), "%s", figures);
    return figures;
  }

  private static Damage writeOnBothSides(Rig rig) {
    Damage cut = rig.cluster.isolate(rig.node(0), rig.node(1), rig.node(2));
    rig.everywhere("load 500");
    Rig.letPass(Duration.ofSeconds(30));
    rig.awaitWrites(100);
    rig.everywhere("stop");
    return cut;
  }

  /** Ten million adds and removes of a thousand elements; then a node with an empty disk merges. */
  String churn() {
    try (var rig = new Rig(folder, 3)) {
      var disk = new ArrayList<Long>();
      var heap = new ArrayList<Long>();
      for (int million = 0; million < 10; million++) {
        rig.node(0).ask("churn 500000");
        rig.node(1).ask("churn 500000");
        disk.add(Rig.diskBytes(rig.node(2)) / MEGABYTE);
        heap.add(Long.parseLong(rig.node(1).ask("heap")) / MEGABYTE);
      }
      rig.node(2).machine().kill();
      long before = rig.total("metric repairBytes");
      rig.node(2).restart(Disk.EMPTY).awaitReady();
      rig.awaitRepair();
      long merged = rig.total("metric repairBytes") - before;
      String figures =
          "MB after each million: disk %s, heap %s; refilling a node took %,d bytes"
              .formatted(disk, heap, merged);
      check(heap.getLast() <= heap.getFirst() + 2, "%s", figures);
      check(Collections.max(disk) <= 64 && merged < MEGABYTE, "%s", figures);
      return figures;
    }
  }

  /** One home dies without a word while the others write. */
  String silentDeath() {
    try (var rig = new Rig(folder, 5)) {
      rig.everywhere("load 500");
      rig.awaitWrites(5_000);
      rig.everywhere("slowest");
      rig.awaitWrites(2_500);
      double calm = rig.most("slowest");
      rig.cluster.node(rig.node(0).ask("homes 0").split(" ")[0]).machine().killSilently();
      rig.awaitWrites(2_500);
      double slowest = rig.most("slowest");
      long failed = rig.total("metric writesRefused") + rig.total("metric writesUnknown");
      String figures =
          "the slowest write took %.0f ms (%.0f ms before), and %d failed"
              .formatted(slowest, calm, failed);
      check(slowest <= 250 && failed == 0, "%s", figures);
      return figures;
    }
  }

  /** A set of a million elements. */
  String largeSet() {
    try (var rig = new Rig(folder, 3)) {
      RealNode node = rig.node(0);
      double grown = seconds(node, "grow large 1000");
      node.ask("add-singly warm 5000");
      double small = seconds(node, "add-singly small 1000");
      double large = seconds(node, "add-singly large 1000");
      long start = System.nanoTime();
      check(rig.node(1).ask("count large").equals("1001000"), "elements are missing");
      long paged = System.nanoTime();
      node.ask("delete large");
      long deleted = System.nanoTime();
      check(node.ask("count large").equals("0"), "elements are left");
      String figures =
          "an add takes %.2f ms, and %.2f ms in a small set; filled in %.1f s, paged in %.1f s, deleted in %.1f s"
              .formatted(large, small, grown, (paged - start) / 1e9, (deleted - paged) / 1e9);
      check(large < 2 * small, "%s", figures);
      return figures;
    }
  }

  /** What each node of a chat service does as it starts, and when it takes over from another. */
  String burst() {
    int users = 66_667;
    int sessions = 166_667;
    try (var rig = new Rig(folder, 3)) {
      rig.everywhere("spawn " + sessions);
      long bare = rig.total("heap");
      double written = rig.most("small-sets " + users);
      double tracked = rig.most("track");
      long present = rig.total("heap");
      double read = seconds(rig.node(0), "read-small-sets n1 " + users);
      double subscribed = rig.most("subscribe-small-sets n2 " + users);
      long subscribing = rig.total("heap");
      return ("each node wrote %,d sets in %.1f s and %,d presence entries in %.1f s (%d B of heap"
              + " each), read those sets in %.1f s, and subscribed to them in %.1f s (%d B each)")
          .formatted(
              users,
              written,
              sessions,
              tracked,
              (present - bare) / (3 * sessions),
              read,
              subscribed,
              (subscribing - present) / (3 * users));
    }
  }

  /** Each node makes four times the writes that it may have in flight, at once and with retries. */
  String flood() {
    int sessions = 1_000_000;
    try (var rig = new Rig(folder, 3, "-Xmx3g")) {
      rig.everywhere("spawn " + sessions);
      rig.everywhere("small-sets 100000");
      rig.everywhere("subscribe-small-sets n2 100000");
      double tracked = rig.most("track");
      return "each node wrote %,d presence entries in %.1f s; %,d tries were refused and %,d unknown"
          .formatted(
              sessions,
              tracked,
              rig.total("metric writesRefused"),
              rig.total("metric writesUnknown"));
    }
  }

  /** What a write costs when three full nodes each make 2,500 a second, and when they make 450. */
  String steady() {
    int users = 66_667;
    try (var rig = new Rig(folder, 3)) {
      rig.everywhere("spawn 166667");
      rig.everywhere("small-sets " + users);
      rig.everywhere("track");
      rig.everywhere("subscribe-small-sets n2 " + users);
      rig.everywhere("steady " + users + " 2500 25");
      return "at 2,500 a second %s. At 450 %s"
          .formatted(
              rig.everywhere("steady " + users + " 2500 8").getFirst(),
              rig.everywhere("steady " + users + " 450 6").getFirst());
    }
  }

  /** One node's million processes all become present at once. */
  String million() {
    int sessions = 1_000_000;
    try (var rig = new Rig(folder, 3, "-Xms3g", "-Xmx3g")) {
      rig.node(0).ask("spawn " + sessions);
      double tracked = seconds(rig.node(0), "track");
      return "%,d presence entries took %.1f s; %,d tries were refused and %,d unknown"
          .formatted(
              sessions,
              tracked,
              rig.total("metric writesRefused"),
              rig.total("metric writesUnknown"));
    }
  }

  private static double seconds(RealNode node, String command) {
    return Double.parseDouble(node.ask(command));
  }
}
