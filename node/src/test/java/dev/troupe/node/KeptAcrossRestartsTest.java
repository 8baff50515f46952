package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.KeepAlive;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptAcrossRestartsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path folder;

  @Test
  void theNewestOfAnIdsStartsAndStopsCountsWhicheverStartOfTheNodeWroteIt() {
    onNewStart(
        lamps -> {
          List.of("a", "b", "é😀", "ab").forEach(id -> lamps.get(id).start().join());
          List.of("a", "é😀").forEach(id -> lamps.get(id).stop().join());
        });
    onNewStart(
        lamps -> {
          awaitRunning(lamps, "b", "ab");
          lamps.get("é😀").start().join();
          lamps.get("b").stop().join();
        });
    onNewStart(lamps -> awaitRunning(lamps, "é😀", "ab"));
  }

  private void onNewStart(Consumer<KeepAlive<String>> action) {
    try (Node node = Node.builder().dataFolder(folder).unsafeSingleCopy().start()) {
      action.accept(node.awaitReady(PATIENCE).keepAlive("lamp", _ -> (_, _) -> {}));
    }
  }

  private static void awaitRunning(KeepAlive<String> lamps, String... ids) {
    await()
        .atMost(PATIENCE)
        .during(Duration.ofSeconds(1))
        .untilAsserted(() -> assertThat(lamps.localIds(10).join()).containsExactlyInAnyOrder(ids));
  }
}
