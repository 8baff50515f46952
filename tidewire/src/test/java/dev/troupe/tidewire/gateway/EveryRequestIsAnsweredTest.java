package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EveryRequestIsAnsweredTest {
  private final Server server;
  private final Talker ada;

  EveryRequestIsAnsweredTest(@TempDir Path folder) throws IOException {
    Tokens tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    server =
        Server.start(
            Node.builder().unsafeSingleCopy(),
            tokens,
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT.withFramesPerSecond(10));
    server.node().awaitReady(Talker.PATIENCE);
    ada = Talker.signIn(server.gateway().uri(), tokens, "ada");
  }

  @AfterEach
  void stop() {
    server.close();
  }

  /** W784. The frame counts as 51, where a burst may have 40. */
  @Test
  void alsoAWatchThatIsTooFast() {
    ada.send(Map.of("type", "watch", "user", "bob", "padding", "x".repeat(50 << 10)));

    assertThat(Talker.type(ada.first(it -> !Talker.type(it).equals("signed_in"))))
        .isEqualTo("presence");
  }

  /** W786. */
  @Test
  void alsoOneThatIsNestedTooDeeply() {
    ada.send(
        "{\"type\":\"post\",\"data\":"
            + "[".repeat(600)
            + "{\"id\":1}"
            + "]".repeat(600)
            + ",\"id\":7}");

    assertThat(ada.first("error").path("id").longValueOpt()).hasValue(7);
  }
}
