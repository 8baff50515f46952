package dev.troupe.node.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D2851. Once {@code status --wait} has seen the earlier writes settled, they stay so. */
class SettledStatusTest {
  private static final String WELL =
      """
      {"node": "n0", "view": 1, "version": 1, "members": [], "unreachable": [], "removed": [],
       "shards": {"total": 1, "shortOfCopies": 0, "withoutCopy": 0, "withoutMajority": 0},
       "problems": [], "warnings": [], "unsettledMillis": %d}""";

  @Test
  void aLastAnswerThatMakesTheSameCheckSeemOlderChangesNothing(@TempDir Path folder)
      throws IOException {
    var answers = new AtomicInteger();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/api/status",
        call -> {
          try (call) {
            long unsettled = answers.getAndIncrement() == 0 ? 0 : 3_600_000;
            call.sendResponseHeaders(200, 0);
            call.getResponseBody().write(WELL.formatted(unsettled).getBytes(UTF_8));
          }
        });
    node.start();
    try {
      Path token = Files.writeString(folder.resolve("token"), "a".repeat(43));
      String url = "--url=http://localhost:" + node.getAddress().getPort();

      Operator.Result result =
          new Operator(folder.resolve("unused"))
              .run("status", "--wait=60", url, "--token=" + token);

      assertThat(result.out()).contains("All is well").doesNotContain("on its way home");
      assertThat(answers).hasValue(2);
    } finally {
      node.stop(0);
    }
  }
}
