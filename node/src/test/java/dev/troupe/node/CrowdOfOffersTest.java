package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** C11: a crowd that offers or links to a process on another node harms no bystander. */
@Timeout(180)
class CrowdOfOffersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int CROWD = 30_000;

  private List<Node> nodes = List.of();

  @BeforeEach
  void start(@TempDir Path folder) {
    List<Plan> plans = Plans.threeOnLoopback();
    var cluster = ClusterFolder.init(folder, plans);
    nodes =
        plans.stream()
            .map(
                plan ->
                    Node.fromFile(cluster.configuration(plan.name())).onFailure(_ -> {}).start())
            .toList();
    nodes.forEach(node -> node.awaitReady(PATIENCE));
  }

  @AfterEach
  void close() {
    nodes.forEach(Node::close);
  }

  /** The control. */
  @Test
  void aCrowdOffersToAProcessOnItsOwnNode() throws Exception {
    runCrowd(0, CrowdOfOffersTest::offer);
  }

  @Test
  @KnownBug(value = "C11", race = true)
  void aCrowdOffersToAProcessOnAnotherNode() throws Exception {
    runCrowd(1, CrowdOfOffersTest::offer);
  }

  @Test
  @KnownBug(value = "C11", race = true)
  void aCrowdLinksToAProcessOnAnotherNode() throws Exception {
    runCrowd(
        1,
        (self, target) -> {
          self.link(target);
          self.processes().sleep(Duration.ofMillis(200));
          self.unlink(target);
        });
  }

  private static void offer(Context<String> self, Pid<String> target) {
    target.offer("work", Duration.ofSeconds(1));
  }

  private void runCrowd(int home, BiConsumer<Context<String>, Pid<String>> step)
      throws InterruptedException {
    Node here = nodes.getFirst();
    Pid<String> slow =
        seenFromFirst(home, "slow", (self, _) -> self.processes().sleep(Duration.ofMillis(1)));
    CompletableFuture<Reason> bystander = here.whenDown(seenFromFirst(2, "far", (_, _) -> {}));
    CompletableFuture<Reason> holder = here.whenDown(seenFromFirst(0, "near", (_, _) -> {}));

    var ended = new CountDownLatch(CROWD);
    long until = System.nanoTime() + Duration.ofSeconds(12).toNanos();
    Script<String> member =
        self -> {
          self.trapExits(true);
          while (until - System.nanoTime() > 0) {
            step.accept(self, slow);
          }
          ended.countDown();
        };
    for (int started = 0; started < CROWD; started++) {
      here.spawn(member);
    }
    assertThat(ended.await(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();

    assertThat(bystander).as("a monitor of a process on a third node").isNotDone();
    assertThat(holder).as("a monitor of a name's holder on the crowd's node").isNotDone();
  }

  private Pid<String> seenFromFirst(int home, String name, Behavior<String> behavior) {
    nodes.get(home).name(name, String.class).register(nodes.get(home).spawn(behavior)).join();
    return nodes.getFirst().name(name, String.class).whereIs().join().orElseThrow();
  }
}
