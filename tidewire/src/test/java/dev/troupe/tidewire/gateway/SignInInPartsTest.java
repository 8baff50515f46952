package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W21. Parts have no answer, so a client sends them all at once. */
class SignInInPartsTest {
  private static final String POSITION = "0123456789abcdef-1";

  private final StallingServers servers;
  private final Talker ada;

  SignInInPartsTest(@TempDir Path folder) throws IOException {
    servers = new StallingServers(folder, 3, Hooks.none());
    ada = servers.connect(0);
  }

  @AfterEach
  void stop() throws IOException {
    servers.close();
  }

  @Test
  void aRefusedPartEndsTheConnection() {
    sendPart(Map.of("hall", POSITION, "attic", "garbled"), true);
    sendPart(Map.of("yard", POSITION), false);

    assertThatItIsRefused();
  }

  @Test
  void soDoesOneThatIsNoJson() {
    sendPart(Map.of("hall", POSITION), true);
    ada.send("{\"type\":\"sign_in\",");
    sendPart(Map.of("yard", POSITION), false);

    assertThatItIsRefused();
  }

  /** As long as names of 64 characters that a JSON library has escaped. */
  @Test
  void theLongestPositionsOfAThousandRoomsAreNoFlood() {
    sendPartsOfFifteenKilobytes(55, true);

    assertThat(outcome()).isEqualTo("signed_in");
    assertThat(type(ada.ask("join", "hall"))).isEqualTo("done");
  }

  @Test
  void butPartsWithoutEndAre() {
    sendPartsOfFifteenKilobytes(200, false);

    assertThat(outcome()).isEqualTo("closed");
  }

  private void sendPartsOfFifteenKilobytes(int count, boolean ends) {
    for (int part = 1; part <= count; part++) {
      var message = new HashMap<>(part(Map.of("room" + part, POSITION), !ends || part < count));
      message.put("padding", "x".repeat(15_000));
      send(message);
    }
  }

  private void assertThatItIsRefused() {
    assertThat(outcome()).isEqualTo("closed");
    assertThat(ada.heard("error")).hasSize(1);
    assertThat(ada.closeCode()).isEqualTo(4002);
  }

  private String outcome() {
    await().atMost(Talker.PATIENCE).until(() -> !ada.isOpen() || !ada.heard("signed_in").isEmpty());
    return ada.heard("signed_in").isEmpty() ? "closed" : "signed_in";
  }

  private void sendPart(Map<String, String> positions, boolean more) {
    send(part(positions, more));
  }

  private Map<String, Object> part(Map<String, String> positions, boolean more) {
    return Map.of(
        "type", "sign_in", "token", servers.token("ada"), "positions", positions, "more", more);
  }

  private void send(Map<String, Object> message) {
    try {
      ada.send(message);
    } catch (CompletionException _) {
      // The server has closed the connection, which the test looks at next.
    }
  }
}
