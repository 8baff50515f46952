package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.TOKEN_LIFE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** W49. A connection is good for as long as its latest token. */
class TokenExpiryTest {
  private static final Duration BRIEF = Duration.ofSeconds(8);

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

  @Test
  void onlyAValidTokenOfTheSameUserKeepsAConnectionOpen() {
    Talker ada = signInBriefly("ada");
    assertThat(Talker.type(refresh(ada, 901, tokens.sign("ada", TOKEN_LIFE)))).isEqualTo("done");
    Talker bob = signInBriefly("bob");
    assertThat(refresh(bob, 902, tokens.sign("ada", TOKEN_LIFE)).path("message").asString())
        .contains("another user's");
    assertThat(refresh(bob, 903, tokens.sign("bob", BRIEF.negated())).path("message").asString())
        .contains("'exp'");

    assertThat(bob.closeCode()).isEqualTo(4001);

    assertThat(Talker.type(ada.ask("join", "lobby"))).isEqualTo("done");
    ada.say("lobby", "still here");
  }

  private Talker signInBriefly(String user) {
    Talker talker = Talker.connect(server.gateway().uri()).offer(tokens.sign(user, BRIEF));
    talker.first("signed_in");
    return talker;
  }

  private static JsonNode refresh(Talker talker, long id, String token) {
    talker.send(Map.of("type", "refresh", "id", id, "token", token));
    return talker.answerTo(id);
  }
}
