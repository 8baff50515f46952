package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.state.Write;
import dev.troupe.tidewire.chat.Chat;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What docs/protocol.md says of memberships, on one node with the default limits. */
@SuppressWarnings("NullAway.Init")
class MembershipRulesTest {
  private Tokens tokens;
  private Server server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    server =
        Server.start(
            Node.builder().unsafeSingleCopy(),
            tokens,
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT);
    server.node().awaitReady(PATIENCE);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  /** W9. The promise holds until `left`, and a client keeps its position until then. */
  @Test
  @KnownBug("W9")
  void aClientThatWasAwayWhenItsUserLeftIsToldSoOrGetsWhatItMissed() {
    Talker host = signIn("host", "hall");
    Talker phone = signIn("ada", "hall", "attic");
    Map<String, String> positions = phone.positions();
    phone.close();
    host.say("hall", "while ada is a member");
    assertThat(type(signIn("ada").ask("leave", "hall"))).isEqualTo("done");

    Talker back = Talker.resume(server.gateway().uri(), tokens, "ada", positions);
    back.first("live");

    await("a left, a gap or the post")
        .atMost(Duration.ofSeconds(20))
        .until(
            () -> back.heard().stream().anyMatch(it -> it.path("room").asString().equals("hall")));
  }

  /** W10. */
  @Test
  void joinsThatDoNotWaitForEachOtherStopAtTheLimitToo() {
    List<Write> imports =
        IntStream.range(1, Chat.MAX_ROOMS_OF_USER)
            .mapToObj(room -> server.chat().enroll("ada", "old " + room))
            .toList();
    imports.forEach(Write::join);
    List<Talker> devices = IntStream.range(0, 2).mapToObj(_ -> signIn("ada")).toList();
    for (int id = 0; id < 100; id++) {
      devices.get(id % 2).send(Map.of("type", "join", "id", id, "room", "new " + id));
    }
    IntStream.range(0, 100).forEach(id -> devices.get(id % 2).answerTo(id));

    assertThat(server.chat().roomsOf("ada").read().join().size())
        .isLessThanOrEqualTo(Chat.MAX_ROOMS_OF_USER);
  }

  private Talker signIn(String user, String... rooms) {
    return Talker.signIn(server.gateway().uri(), tokens, user, rooms);
  }
}
