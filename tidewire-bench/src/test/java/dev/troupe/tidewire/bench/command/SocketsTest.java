package dev.troupe.tidewire.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.suite.Cores;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark through WebSockets, at a load that asks nothing of the machine's speed. */
@Cores(8)
class SocketsTest {
  private static final String WORKLOAD =
      """
      {"seed": 9, "nodes": %d, "users_per_node": 100, "rooms_per_node": 25,
       "messages_per_node_s": 300, "membership_churn_per_node_s": 2, "presence_watched_share": 0.1,
       "warmup_s": 1, "duration_s": 3, "events": [%s]}
      """;
  private static final String ON_EVENT = "public void onEvent(Event<Post> event) {";
  private static final String DROPS_POSTS =
      "if (event instanceof Event.Published<Post> it && it.position().offset() % 10 == 0) return;";

  private final Path folder;

  SocketsTest(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    this.folder = folder;
  }

  @Test
  void theClientsOfADrainedNodeGoElsewhereAndMissNothing() throws IOException {
    String drain = "{\"at_s\": 1, \"kind\": \"drain\", \"nodes\": [3]}";
    Invocation run = bench(WORKLOAD.formatted(4, drain), "--reconnects=1");

    assertThat(run.status()).as("%s", run).isZero();
    assertThat(run.number("/deliveries")).isGreaterThan(1000);
    assertThat(run.number("/missed")).isZero();
    assertThat(run.number("/sessions_back_s")).isPositive();
    assertThat(run.number("/sockets/connections")).isGreaterThan(400);
    assertThat(run.number("/sockets/connects_per_s/1")).isPositive();
  }

  @Test
  void aGatewayThatDropsPostsFailsTheAudit() throws IOException {
    String classPath = plant() + File.pathSeparator + System.getProperty("java.class.path");
    Invocation run = bench(WORKLOAD.formatted(3, ""), "-J-cp", "-J" + classPath);

    assertThat(run.status()).as("%s", run).isEqualTo(1);
    assertThat(run.number("/lost")).isPositive();
  }

  private Invocation bench(String workload, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve("workload.json"), workload);
    Stream<String> usual =
        Stream.of(
            "bench",
            "" + file,
            "--sockets",
            "--out=" + folder.resolve("out"),
            "-J-Xmx256m",
            "-J" + Invocation.QUICK_COMPILER);
    return Invocation.of(Stream.concat(usual, Stream.of(options)).toArray());
  }

  private Path plant() throws IOException {
    String sound =
        Files.readString(
            Path.of("../tidewire/src/main/java/dev/troupe/tidewire/gateway/SocketClient.java"));
    assertThat(sound).contains(ON_EVENT);
    Path source = folder.resolve("SocketClient.java");
    Files.writeString(source, sound.replace(ON_EVENT, ON_EVENT + DROPS_POSTS));
    Path classes = folder.resolve("classes");
    String[] arguments = {
      "-cp", System.getProperty("java.class.path"), "-d", "" + classes, "" + source
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    return classes;
  }
}
