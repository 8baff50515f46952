package dev.troupe.tidewire.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.suite.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each node in turn gets SIGTERM under load, and returns with one more field in every post. */
@Cores(8)
class RollingRestartTest {
  private static final int NODES = 4;
  private static final String WORKLOAD =
      """
      {"seed": 3, "nodes": 4, "zones": 3, "users_per_node": 500, "rooms_per_node": 120,
       "room_size": {"min": 2, "max": 200, "alpha": 1.3}, "messages_per_node_s": 1000,
       "session_churn_per_node_s": 5, "membership_churn_per_node_s": 10,
       "presence_watched_share": 0.1, "memory_mib_per_node": 768, "warmup_s": 1, "duration_s": 52,
       "events": [
         {"at_s": 1, "kind": "drain", "nodes": [0], "restart_after_s": 1},
         {"at_s": 15, "kind": "drain", "nodes": [1], "restart_after_s": 1},
         {"at_s": 29, "kind": "drain", "nodes": [2], "restart_after_s": 1},
         {"at_s": 43, "kind": "drain", "nodes": [3], "restart_after_s": 1}]}
      """;
  private static final String NEW_POST =
      """
      public record Post(String author, String language, String text, String data, long tag) {
        static { System.err.println("Posts have a language"); }
        public Post(String author, String text, String data, long tag) {
          this(author, "en", text, data, tag);
        }
      """;

  @Test
  void noPostAndNoWriteIsLost(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    Path out = folder.resolve("out");
    Invocation run =
        Invocation.of(
            "bench",
            Files.writeString(folder.resolve("workload.json"), WORKLOAD),
            "--out=" + out,
            "--upgrade=" + compileNewVersion(folder),
            "-J" + Invocation.QUICK_COMPILER);
    System.out.println(run.err() + run.out());

    assertThat(run.status()).as("%s", run).isZero();
    assertThat(run.number("/missed")).as("missed").isZero();
    assertThat(run.number("/gaps")).as("gaps").isZero();
    assertThat(run.number("/failed")).as("failed").isZero();
    assertThat(run.number("/replayed")).isPositive();
    assertThat(run.number("/bystander_p99_ms")).isPositive();
    assertThat(run.number("/deliveries")).isGreaterThan(50_000);
    assertThat(run.number("/writes_acknowledged")).isGreaterThan(1000);
    for (int node = 0; node < NODES; node++) {
      String log = Files.readString(out.resolve("n" + node).resolve("log"));
      assertThat(log).doesNotContain("Draining took", "cannot be read", "Dropped");
      // Rooms move back only after a rest, so the last node may never see a post.
      if (node < NODES - 1) {
        assertThat(log).containsOnlyOnce("Posts have a language");
      }
    }
  }

  private static Path compileNewVersion(Path folder) throws IOException {
    String old =
        Files.readString(Path.of("../tidewire/src/main/java/dev/troupe/tidewire/chat/Post.java"));
    String changed = old.replaceFirst("public record Post\\([^{]*\\{", NEW_POST);
    assertThat(changed).isNotEqualTo(old);
    String source = Files.writeString(folder.resolve("Post.java"), changed).toString();
    Path classes = folder.resolve("classes");
    String[] arguments = {"-cp", System.getProperty("java.class.path"), "-d", "" + classes, source};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    return classes;
  }
}
