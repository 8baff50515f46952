package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ada is in as many rooms as she may be, and their names are as long as they may be. */
class LongNamesTest {
  private static final List<String> ROOMS =
      IntStream.range(0, Chat.MAX_ROOMS_OF_USER)
          .mapToObj(it -> Character.toString(0x20000 + it).repeat(Chat.MAX_NAME_LENGTH))
          .toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatIsSlowToReadItsSignInIsNotClosed(boolean withGaps, @TempDir Path folder)
      throws IOException {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    try (var server =
        Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, Limits.DEFAULT)) {
      server.node().awaitReady(PATIENCE);
      ROOMS.stream()
          .map(room -> server.chat().preload("ada", room).retrying(PATIENCE))
          .toList()
          .forEach(Write::join);
      Talker ada = Talker.connect(server.gateway().uri());
      String token = tokens.sign("ada", Talker.TOKEN_LIFE);
      ada.stopReading();
      for (int from = 0; withGaps && from < ROOMS.size(); from += 10) {
        Map<String, String> positions =
            ROOMS.subList(from, from + 10).stream()
                .collect(Collectors.toMap(room -> room, _ -> "0123456789abcdef-1"));
        ada.send(Map.of("type", "sign_in", "token", token, "positions", positions, "more", true));
      }
      ada.offer(token);
      await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 1);

      await().during(Duration.ofSeconds(2)).until(() -> server.gateway().clientCount() == 1);
      ada.readOn();

      await()
          .atMost(PATIENCE)
          .until(() -> !ada.isOpen() || ada.heard("live").size() == ROOMS.size());
      assertThat(ada.isOpen()).isTrue();
    }
  }
}
