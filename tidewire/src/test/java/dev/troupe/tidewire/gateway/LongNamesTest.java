package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.state.Write;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.stays.Stays;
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
import org.junit.jupiter.params.provider.CsvSource;

/** Ada's rooms have all the bytes that their names may take, in the longest names or the most. */
class LongNamesTest {
  @ParameterizedTest
  @CsvSource({"64, false", "64, true", "10, true"})
  void aClientThatIsSlowToReadItsSignInIsNotClosed(
      int length, boolean withGaps, @TempDir Path folder) throws IOException {
    List<String> rooms =
        IntStream.range(0, Math.min(Chat.MAX_ROOMS_OF_USER, Stays.MAX_NAME_BYTES / 4 / length))
            .mapToObj(it -> Character.toString(0x20000 + it).repeat(length))
            .toList();
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    try (var server =
        Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, Limits.DEFAULT)) {
      server.node().awaitReady(PATIENCE);
      rooms.stream()
          .map(room -> server.chat().preload("ada", room).retrying(PATIENCE))
          .toList()
          .forEach(Write::join);
      Talker ada = Talker.connect(server.gateway().uri());
      String token = tokens.sign("ada", Talker.TOKEN_LIFE);
      ada.stopReading();
      for (int from = 0; withGaps && from < rooms.size(); from += 50) {
        Map<String, String> positions =
            rooms.subList(from, from + 50).stream()
                .collect(Collectors.toMap(room -> room, _ -> "0123456789abcdef-1"));
        ada.send(Map.of("type", "sign_in", "token", token, "positions", positions, "more", true));
      }
      ada.offer(token);
      await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 1);

      await().during(Duration.ofSeconds(2)).until(() -> server.gateway().clientCount() == 1);
      ada.readOn();

      await()
          .atMost(PATIENCE)
          .until(() -> !ada.isOpen() || ada.heard("live").size() == rooms.size());
      assertThat(ada.isOpen()).isTrue();
    }
  }
}
