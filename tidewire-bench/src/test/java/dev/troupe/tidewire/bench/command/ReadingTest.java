package dev.troupe.tidewire.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.suite.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** W1343. */
@Cores(6)
class ReadingTest {
  private static final String ONE_DEATH =
      """
      {"seed": 1343, "nodes": 4, "users_per_node": 100, "rooms_per_node": 25,
       "messages_per_node_s": 300, "durable_posts": true, "warmup_s": 2, "duration_s": 7,
       "events": [{"at_s": 2, "kind": "kill", "nodes": [0]}]}
      """;

  @Test
  void theSurvivorsHaveEveryPostWithoutTheDeadNodesDisk(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    Path workload = Files.writeString(folder.resolve("workload.json"), ONE_DEATH);

    Invocation run =
        Invocation.of(
            "bench",
            workload,
            "--out",
            folder.resolve("out"),
            "-J" + Invocation.QUICK_COMPILER,
            "-J-Xmx256m");

    assertThat(run.report().requiredAt("/read_back/nodes")).as(run.err()).hasToString("[1,2,3]");
    assertThat(run.number("/read_back/rooms")).isEqualTo(100);
    assertThat(run.number("/read_back/posts_gone")).isZero();
    assertThat(run.status()).as(run.err()).isZero();
  }
}
