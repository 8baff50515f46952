package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.Cluster;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** D2: a node that fails ends its JVM, also while a call to its disk does not return. */
@EnabledOnOs(OS.LINUX)
class FailingOnAHungDiskTest {
  @TempDir Path folder;

  @Test
  void theFailureIsReported() throws Exception {
    // Opening a pipe that nobody writes to stands in for a disk that hangs.
    Path hung = Files.createDirectories(folder.resolve("state")).resolve("CURRENT");
    assertThat(new ProcessBuilder("mkfifo", hung.toString()).start().waitFor()).isZero();
    var failure = new CompletableFuture<NodeFailedException>();
    Node node = Node.builder().dataFolder(folder).onFailure(failure::complete).start();
    try {
      Thread.sleep(Duration.ofSeconds(2));

      node.supervise(
          SupervisorSpec.of("top", Strategy.ONE_FOR_ONE, ChildSpec.worker("worker", Doomed::new)));

      // Closing gives the protocols' helpers 15 s, and the store 20 s.
      assertThat(failure).succeedsWithin(Duration.ofSeconds(55));
    } finally {
      try (var _ = new RandomAccessFile(hung.toFile(), "rw")) {
        Files.delete(hung);
      }
      node.close();
    }
  }

  @Test
  void theOthersLoseSightOfItWhileItWaitsForItsDisk() throws Exception {
    var nodes = new InJvmCluster().init(folder, 3);
    Path hung = Files.createDirectories(folder.resolve("n0/data/state")).resolve("CURRENT");
    assertThat(new ProcessBuilder("mkfifo", hung.toString()).start().waitFor()).isZero();
    nodes.startAll();
    try {
      Cluster other = nodes.getLast().cluster();
      await().atMost(Duration.ofSeconds(40)).until(() -> other.reachable().size() == 2);

      Thread.ofPlatform().start(nodes.getFirst()::close);

      await().atMost(Duration.ofSeconds(12)).until(() -> other.reachable().size() == 1);
    } finally {
      try (var _ = new RandomAccessFile(hung.toFile(), "rw")) {
        Files.delete(hung);
      }
      nodes.close();
    }
  }

  /** D32. The protocols keep the deadlines, and had stopped 15 s before the write was failed. */
  @Test
  void aWriteHasItsOutcomeInTimeWhileItsNodeWaitsForItsDisk() throws Exception {
    Path hung = Files.createDirectories(folder.resolve("state")).resolve("CURRENT");
    assertThat(new ProcessBuilder("mkfifo", hung.toString()).start().waitFor()).isZero();
    Node node = Node.builder().unsafeSingleCopy().dataFolder(folder).start();
    try {
      await().until(() -> isAStoreOpening() && node.state().homes("paid").size() == 1);
      var outcome = node.state().flag("paid").enable().outcome();

      Thread.ofPlatform().start(node::close);

      assertThat(outcome)
          .succeedsWithin(State.WRITE_DEADLINE.plusSeconds(3))
          .isInstanceOf(WriteOutcome.Unknown.class);
    } finally {
      try (var _ = new RandomAccessFile(hung.toFile(), "rw")) {
        Files.delete(hung);
      }
      node.close();
    }
  }

  private static boolean isAStoreOpening() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getMethodName().equals("openDatabase"));
  }

  private static final class Doomed implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      self.pid().send("die");
    }

    @Override
    public void onMessage(Context<String> self, String message) {
      throw new IllegalStateException(message);
    }
  }
}
