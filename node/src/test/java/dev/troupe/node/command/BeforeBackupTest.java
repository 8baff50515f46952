package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.fixture.InJvmCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code status} allows no backup while the application moves confirmed writes between stores. */
class BeforeBackupTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String NOT_YET = "Data is on its way home within the application";

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @Test
  void itWaitsForThoseFromBeforeTheCommandAndForNoLaterOnes(@TempDir Path folder) {
    nodes.init(folder, 3).startAll().awaitReady(PATIENCE);
    var operator = new Operator(nodes.settingsOf("n0"));
    assertThat(operator.run("status", "--wait", "120").out()).doesNotContain(NOT_YET);

    BlockingQueue<CompletableFuture<Boolean>> checks = new LinkedBlockingQueue<>();
    nodes
        .getFirst()
        .beforeBackup(
            () -> {
              var check = new CompletableFuture<Boolean>();
              checks.add(check);
              return check;
            });
    await().atMost(PATIENCE).until(() -> operator.run("status").out().contains(NOT_YET));
    checks.remove().complete(true);
    await().atMost(PATIENCE).until(() -> operator.run("status").out().contains(NOT_YET));
    checks.remove().completeExceptionally(new IllegalStateException("A disk is out of reach"));

    // As under load, each check takes longer than one question waits.
    nodes
        .getFirst()
        .beforeBackup(
            () -> {
              var _ = checks.remove().completeOnTimeout(true, 5, TimeUnit.SECONDS);
              return CompletableFuture.completedFuture(true);
            });
    assertThat(operator.run("status", "--wait", "120").out())
        .contains("All is well")
        .doesNotContain(NOT_YET);
  }
}
