package dev.troupe.node.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D7: after a node was killed, any user of its machine may listen on its admin port. */
class StaleAdminUrlTest {
  /** The program that is killed. */
  static final class Victim {
    static void main(String[] arguments) {
      Node.fromFile(Path.of(arguments[0])).start();
    }
  }

  @TempDir Path folder;

  @Test
  void aCommandDoesNotShowTheTokenToWhoeverHasTheDeadNodesPort() throws Exception {
    Path settings = new InJvmCluster().init(folder, 1).settingsOf("n0");
    URI url = startAndKill(settings);

    List<String> overheard = new CopyOnWriteArrayList<>();
    try (var stranger = new ServerSocket(url.getPort(), 1, InetAddress.getByName(url.getHost()))) {
      Thread.ofPlatform().daemon().start(() -> listen(stranger, overheard));
      Troupe.commandLine().execute("status", "-c", settings.toString());
    }

    String token = Files.readString(folder.resolve("admin.token")).strip();
    assertThat(overheard).noneMatch(line -> line.contains(token));
  }

  private static URI startAndKill(Path settings) throws IOException, InterruptedException {
    Path file = settings.resolveSibling("data").resolve("admin-url");
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Victim.class.getName(),
                settings.toString())
            .redirectErrorStream(true)
            .redirectOutput(settings.resolveSibling("log").toFile())
            .start();
    try {
      await()
          .atMost(Duration.ofSeconds(40))
          .until(() -> Files.exists(file) && Files.readString(file).endsWith("\n"));
      assertThat(Troupe.commandLine().execute("top", "-c", settings.toString()))
          .as("a command reaches it while it runs")
          .isZero();
      return URI.create(Files.readString(file).strip());
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private static void listen(ServerSocket stranger, List<String> overheard) {
    while (!stranger.isClosed()) {
      try (Socket caller = stranger.accept()) {
        var lines = new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8));
        for (String line; (line = lines.readLine()) != null && !line.isEmpty(); ) {
          overheard.add(line);
        }
      } catch (IOException _) {
        // The test is over, or the caller has gone.
      }
    }
  }
}
