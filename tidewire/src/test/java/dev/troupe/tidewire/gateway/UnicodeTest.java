package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the gateway takes for a character, and for text. */
@SuppressWarnings("NullAway.Init")
class UnicodeTest {
  private static final String SMILE = Character.toString(0x1F600);

  private Tokens tokens;
  private Server server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    server = Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, Limits.DEFAULT);
    server.node().awaitReady(PATIENCE);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  /** W23. */
  @Test
  void aCharacterThatTakesTwoUnitsOfUtf16CountsOnce() {
    String name = SMILE.repeat(64);
    String text = SMILE.repeat(1000) + "x".repeat(3000);
    Talker ada = Talker.signIn(server.gateway().uri(), tokens, name, name);

    assertThat(Talker.type(ada.post(name, text, name))).isEqualTo("accepted");
    assertThat(ada.hear(text).path("key").asString()).isEqualTo(name);
    assertThat(ada.ask("members", name).path("users").path(0).asString()).isEqualTo(name);
    assertThat(Talker.type(ada.post(name, text + "x", "key"))).isEqualTo("error");
    assertThat(Talker.type(ada.ask("join", name + "x"))).isEqualTo("error");
  }

  /** W24. RFC 6455 demands that. */
  @Test
  void aTextThatIsNotUtf8EndsTheConnection() throws IOException {
    try (var socket = new Socket()) {
      RawClient.connect(socket, server.gateway().uri());
      RawClient.send(socket, "{\"type\":\"caf\u00e9\"}".getBytes(ISO_8859_1));

      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .endsWith("bad_frame");
    }
  }
}
