package dev.troupe.verify.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.process.Pid;
import dev.troupe.state.Subscription;
import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.LocalNode.Disk;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that can no longer do its work says so and goes, and the others carry on. */
@NeedsPrivateNetwork
@Cores(4)
class BreakdownTest {
  private static final int FAILED = 70;

  record Where(Pid<String> reply) {}

  static final class Fragile implements NodeProgram {
    private static final List<long[]> HOARD = new LinkedList<>();
    private static volatile boolean over;

    @Override
    public void configure(NodeBuilder builder) {
      builder.messages(Where.class);
    }

    @Override
    public void start(Node node, Console console) {
      KeepAlive<Where> rooms =
          node.keepAlive("room", _ -> (_, where) -> where.reply().send(node.id().name()));
      console.on("start", id -> rooms.get(id.getFirst()).start(Placement.on(id.getFirst())));
      console.on("where", id -> rooms.get(id.getFirst()).call(Where::new, Duration.ofSeconds(2)));
      console.on("write", _ -> node.state().flag("written").enable().outcome());
      console.on("read", _ -> node.state().flag("written").read());
      console.on("block-state", _ -> blockState(node));
      console.on("hold-carriers", _ -> Thread.ofPlatform().start(Fragile::holdCarriers));
      console.on("fill-heap", _ -> fillHeap(node));
    }

    /** Keeps a lock for ever that the thread of shared state needs to announce a change. */
    private static Object blockState(Node node) {
      var flag = node.state().flag("watched");
      Subscription subscription = flag.subscribe(_ -> {});
      return Thread.ofPlatform()
          .start(
              () -> {
                synchronized (subscription) {
                  var _ = flag.enable();
                  new CompletableFuture<>().join();
                }
              });
    }

    /** Blocks every carrier, and holds the lock that is needed to add more. */
    private static void holdCarriers() {
      try {
        synchronized (Class.forName("dev.troupe.process.schedule.Carriers")) {
          for (int i = 0; i < 100; i++) {
            Thread.ofPlatform().start(() -> Thread.startVirtualThread(Fragile::pinCarrier));
          }
          Thread.sleep(RealNode.PATIENCE);
        }
      } catch (ClassNotFoundException | InterruptedException failure) {
        throw new IllegalStateException(failure);
      }
    }

    /** Blocking while a class is initialized keeps the carrier, and spares the machine's cores. */
    private static void pinCarrier() {
      NeverInitialized.use();
    }

    private static Object fillHeap(Node node) {
      Pid<String> hog =
          node.spawn(
              (_, _) -> {
                while (!over) {
                  HOARD.add(new long[16]);
                }
              });
      hog.send("go");
      return hog;
    }
  }

  static final class NeverInitialized {
    static {
      new CompletableFuture<>().join();
    }

    static void use() {}
  }

  @TempDir Path folder;

  @Test
  void aNodeWithAStuckThreadOrWithoutTurnsGivesUpItsNames() throws IOException {
    try (var cluster = RealCluster.start(folder, 5, Fragile.class)) {
      RealNode healthy = cluster.node(0);
      RealNode stuck = cluster.node(3);
      RealNode frozen = cluster.node(4);
      healthy.ask("start n3");
      healthy.ask("start n4");
      assertThat(healthy.ask("where n3") + healthy.ask("where n4")).isEqualTo("n3n4");

      stuck.ask("block-state");
      frozen.submit("hold-carriers");

      await()
          .atMost(Duration.ofSeconds(40))
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(healthy.ask("where n3") + healthy.ask("where n4"))
                      .matches("n[012]n[012]"));
      assertThat(healthy.ask("write")).contains("Acknowledged");
      assertThat(Files.readString(stuck.machine().log()))
          .contains("Node n3 failed: its thread troupe-state-n3 is stuck", "Subscriber.enqueue");
      assertThat(Files.readString(frozen.machine().log()))
          .contains("Node n4 failed: no process gets a turn");
    }
  }

  @Test
  void nodesThatRestartBesideAStuckOneCatchUp() throws IOException {
    try (var cluster = RealCluster.start(folder, 6, Fragile.class)) {
      RealNode stuck = cluster.node(5);
      List<RealNode> restarted = cluster.nodes().subList(0, 2);
      assertThat(stuck.ask("write")).contains("Acknowledged");

      stuck.ask("block-state");
      for (RealNode node : restarted) {
        node.machine().kill();
        node.restart(Disk.KEPT);
      }

      assertThat(restarted.stream().map(node -> node.submit("ready")).toList())
          .allSatisfy(ready -> assertThat(ready).succeedsWithin(Duration.ofSeconds(40)));
      assertThat(restarted).map(node -> node.ask("read")).containsOnly("true");
      assertThat(stuck.machine().jvm().awaitExit(RealNode.PATIENCE)).isEqualTo(FAILED);
      assertThat(Files.readString(stuck.machine().log())).contains("troupe-state-n5 is stuck");
    }
  }

  @Test
  void aNodeWhoseHeapStaysFullExitsWithoutAnyFlagOfTheJvm() {
    try (var cluster = RealCluster.start(folder, 1, Fragile.class, "-Xmx128m")) {
      cluster.node(0).submit("fill-heap");

      assertThat(cluster.node(0).machine().jvm().awaitExit(RealNode.PATIENCE)).isEqualTo(FAILED);
    }
  }
}
