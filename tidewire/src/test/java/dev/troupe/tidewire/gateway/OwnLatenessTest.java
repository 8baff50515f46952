package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W6. A client that does not read its replay holds up its own session, so its own posts wait. That
 * says nothing of the node, which is idle here, and must not cost others their joins and leaves.
 */
@SuppressWarnings("NullAway.Init")
class OwnLatenessTest {
  private Tokens tokens;
  private Server server;
  private Map<String, String> positions;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    server = Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, Limits.DEFAULT);
    server.node().awaitReady(PATIENCE);
    try (Talker first = signIn("mallory", "long", "short")) {
      positions = first.positions();
    }
    for (int connection = 0; connection < 20; connection++) {
      try (Talker writer = signIn("mallory", "long")) {
        for (int post = 0; post < 10; post++) {
          writer.say("long", "語".repeat(4000));
        }
      }
    }
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  @KnownBug("W6")
  void aClientThatHoldsUpItsOwnPostsGetsNobodyElseRefused() throws InterruptedException {
    joinBesideAClientThatPosts(true);
  }

  /** The control. */
  @Test
  void norDoesOneThatOnlyLeavesItsReplayUnread() throws InterruptedException {
    joinBesideAClientThatPosts(false);
  }

  private void joinBesideAClientThatPosts(boolean posts) throws InterruptedException {
    Talker ada = signIn("ada", "hall");
    for (int round = 0; round < 6; round++) {
      holdUp(posts ? 50 : 0);
    }
    var answers = new ArrayList<String>();
    for (int round = 0; round < 20; round++) {
      holdUp(posts ? 1 : 0);
      ada.answerTo(ada.post("hall", "my own posts are on time"));
      var answer = ada.ask("join", "room " + round);
      answers.add(answer.path("reason").asString(type(answer)));
    }

    assertThat(answers).as("the answers to ada's joins").containsOnly("done");
  }

  /** Asks for a replay, reads none of it, posts, and hangs up. */
  private void holdUp(int posts) throws InterruptedException {
    try (Talker mallory = Talker.connect(server.gateway().uri())) {
      mallory.stopReading();
      String token = tokens.sign("mallory", PATIENCE);
      mallory.send(Map.of("type", "sign_in", "token", token, "positions", positions));
      mallory.first("signed_in");
      Thread.sleep(100);
      for (int post = 0; post < posts; post++) {
        mallory.post("short", "late");
      }
      Thread.sleep(50);
    }
  }

  private Talker signIn(String user, String... rooms) {
    return Talker.signIn(server.gateway().uri(), tokens, user, rooms);
  }
}
