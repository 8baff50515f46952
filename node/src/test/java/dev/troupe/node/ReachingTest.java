package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ReachingTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @Test
  void thoseWhoWaitOutlastALostMajorityAndAreAllServed(@TempDir Path folder) {
    nodes.init(folder, 3).startAll().awaitReady(PATIENCE);
    Node stays = nodes.getFirst();
    nodes.removeLast().close();
    nodes.removeLast().close();
    await().until(() -> stays.cluster().reachable().isEmpty());
    KeepAlive<Object> kind = stays.keepAlive("awaited", _ -> (_, _) -> {});

    List<CompletableFuture<Pid<Object>>> waiting =
        IntStream.range(0, 5000).mapToObj(i -> kind.get("" + i % 2500).reach()).toList();
    assertThat(stays.whenDown(kind.get("0")).join()).isEqualTo(Reason.NO_CONNECTION);
    assertThat(waiting).noneMatch(CompletableFuture::isDone);
    List.of("n1", "n2").forEach(name -> nodes.add(nodes.builder(name).start()));

    assertThat(waiting.stream().map(CompletableFuture::join).distinct())
        .hasSize(2500)
        .allMatch(stays::isAlive);
    // Only a use that is still wanted has the holder cached, and the first monitor has fired.
    var _ = stays.whenDown(kind.get("0"));
    Pid<Object> first = waiting.getFirst().join();
    // A look-up may win a race with one assertion, but only the cache wins them all.
    await().until(() -> IntStream.range(0, 1000).allMatch(_ -> kind.get("0").reach().isDone()));
    assertThat(kind.get("0").reach()).isCompletedWithValue(first);
  }
}
