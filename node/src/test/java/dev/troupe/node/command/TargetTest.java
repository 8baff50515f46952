package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** How a command reaches a node. */
class TargetTest {
  /** W1886. */
  @ParameterizedTest
  @ValueSource(strings = {"stack_chat_1", "chat.1a", "[::1]"})
  void aUrlMayHaveAnyHostThatAnAddressMay(String host) throws Exception {
    var url = target("http://" + host + ":7501").url().resolve("api/status").toURL();

    assertThat(url.getHost()).isEqualTo(host);
    assertThat(url.getPort()).isEqualTo(7501);
  }

  @ParameterizedTest
  @ValueSource(strings = {"chat:7501", "http://chat:port", "http://:7501", "ftp://chat:7501"})
  void anyOtherIsExplained(String url) {
    assertThatThrownBy(target(url)::url).hasMessageContaining("http://HOST:PORT");
  }

  /** D2567. */
  @Test
  void anOrderWhoseAnswerIsLostIsNotSentAgain(@TempDir Path folder) throws Exception {
    var orders = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          orders.incrementAndGet();
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      Path token = Files.writeString(folder.resolve("token"), "t".repeat(43));
      Target target =
          CommandLine.populateCommand(new Target(), "--url", url, "--token", token.toString());

      Throwable failure = catchThrowable(() -> target.order("clear", Map.of()));

      assertThat(orders).hasValue(1);
      assertThat(failure).hasMessageContaining("may or may not have been carried out");
    } finally {
      server.stop(0);
    }
  }

  private static Target target(String url) {
    return CommandLine.populateCommand(new Target(), "--url", url);
  }
}
