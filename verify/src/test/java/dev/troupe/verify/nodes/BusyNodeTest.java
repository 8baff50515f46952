package dev.troupe.verify.nodes;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.suite.Cores;
import dev.troupe.suite.Deadlines;
import dev.troupe.suite.Suite;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node of a cluster whose cores are all taken by busy handlers is slow, but not broken. */
@NeedsPrivateNetwork
@Cores(8)
@Deadlines
class BusyNodeTest {
  private static final int CORES = Math.min(4, Suite.cores());
  private static final int CROWD = 250 * CORES;

  /** Longer than a stream, a lease and a node without turns would last. */
  private static final Duration ALL_SPIN_FOR = ofSeconds(17);

  private static final Duration CALL = Suite.deadline(ofSeconds(1));
  private static final Duration SIGNAL = Suite.deadline(ofSeconds(5));

  record Who(Pid<Pid<?>> reply) {}

  static final class Busy implements NodeProgram {
    private final AtomicInteger spinning = new AtomicInteger();
    private volatile boolean over;

    @Override
    public void configure(NodeBuilder builder) {
      builder.messages(Who.class);
    }

    @Override
    public void start(Node node, Console console) {
      KeepAlive<Who> rooms =
          node.keepAlive("room", _ -> (self, who) -> who.reply().send(self.pid()));
      Pid<NodeEvent> reporter =
          node.spawn(
              (_, event) -> {
                if (event instanceof NodeEvent.Down) {
                  console.report(event.toString());
                }
              });
      node.cluster().subscribe(reporter, event -> event);
      console.on("start", id -> rooms.get(id.getFirst()).start(Placement.on("n0")));
      console.on("who", id -> rooms.get(id.getFirst()).call(Who::new, CALL));
      console.on(
          "kill-and-watch",
          id -> {
            Pid<?> room = rooms.get(id.getFirst()).call(Who::new, CALL);
            var down = node.whenDown(room);
            node.kill(room);
            return down.get(SIGNAL.toMillis(), MILLISECONDS);
          });
      console.on("spin", count -> spin(node, Integer.parseInt(count.getFirst())));
      console.on("spinning", _ -> spinning.get());
      console.on("rest", _ -> over = true);
    }

    private int spin(Node node, int count) {
      Behavior<String> spinner =
          (_, _) -> {
            spinning.incrementAndGet();
            while (!over) {
              Thread.onSpinWait();
            }
            spinning.decrementAndGet();
          };
      node.sendAll(Stream.generate(() -> node.spawn(spinner)).limit(count).toList(), "go");
      return count;
    }
  }

  @Test
  void itKeepsItsNamesAnswersWithinASecondAndSignalsWithinFive(@TempDir Path folder)
      throws Exception {
    try (var cluster = RealCluster.start(folder, 3, Busy.class)) {
      RealNode busy = cluster.node(0);
      RealNode other = cluster.node(1);
      pin(busy);
      List.of("steady", "a", "b", "c", "d").forEach(id -> other.ask("start " + id));
      String holder = other.ask("who steady");
      Runnable call =
          () ->
              assertThat(List.of(busy, other)).map(it -> it.ask("who steady")).containsOnly(holder);
      call.run();

      busy.ask("spin " + CROWD);
      assertThat(List.of(busy.ask("kill-and-watch a"), other.ask("kill-and-watch b")))
          .containsOnly("KILLED");
      repeatUntil(call, () -> busy.ask("spinning").equals("" + CROWD));
      long end = System.nanoTime() + ALL_SPIN_FOR.toNanos();
      repeatUntil(call, () -> System.nanoTime() - end > 0);
      assertThat(List.of(busy.ask("kill-and-watch c"), other.ask("kill-and-watch d")))
          .containsOnly("KILLED");

      assertThat(cluster.nodes()).flatMap(RealNode::events).as("lost streams").isEmpty();
      busy.ask("rest");
      repeatUntil(call, () -> busy.ask("spinning").equals("0"));
    }
  }

  private static void repeatUntil(Runnable step, BooleanSupplier done) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(20))
        .atMost(RealNode.PATIENCE)
        .until(
            () -> {
              step.run();
              return done.getAsBoolean();
            });
  }

  /** Leaves a node no more cores than its JVM believes it has. */
  private static void pin(RealNode node) throws IOException, InterruptedException {
    String status = Files.readString(Path.of("/proc/self/status"));
    String allowed = status.split("Cpus_allowed:")[1].lines().findFirst().orElseThrow();
    var mask = new BigInteger(allowed.strip().replace(",", ""), 16);
    while (mask.bitCount() > CORES) {
      mask = mask.clearBit(mask.getLowestSetBit());
    }
    String pid = Long.toString(node.machine().jvm().pid());
    var taskset = new ProcessBuilder("taskset", "--all-tasks", "--pid", mask.toString(16), pid);
    assertThat(taskset.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor()).isZero();
  }
}
