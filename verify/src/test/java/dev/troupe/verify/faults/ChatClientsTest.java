package dev.troupe.verify.faults;

import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.verify.command.Verify;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChatClientsTest {
  /** Several for each client. */
  private static final int DIALS = 200;

  /** The deadlines of the check do not grow with the slowdown, so the search for a node may not. */
  @Test
  void aClientThatIsTurnedAwayDialsAgainSoonHoweverThinTheLoad(@TempDir Path folder)
      throws IOException {
    var dials = new AtomicInteger();
    var unready = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), DIALS);
    unready.createContext(
        "/",
        exchange -> {
          dials.incrementAndGet();
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    unready.start();
    try (var launcher = LocalCluster.open(folder)) {
      launcher.startClient(
          "clients",
          JavaCommand.of(
              Verify.class,
              "faults",
              "clients",
              "--histories=" + folder.resolve("histories"),
              "--secret=" + Files.writeString(folder.resolve("secret"), "s".repeat(32)),
              "--origin=" + Instant.now().getEpochSecond(),
              "--slowdown=10000",
              "127.0.0.1:" + unready.getAddress().getPort()));

      await().atMost(Duration.ofMinutes(1)).until(() -> dials.get() >= DIALS);
    } finally {
      unready.stop(0);
    }
  }
}
