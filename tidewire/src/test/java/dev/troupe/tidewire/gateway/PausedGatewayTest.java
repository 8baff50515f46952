package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** W30. What a client has sent while its node stood still is read all at once. */
class PausedGatewayTest {
  /** At 40 a second. A client may send 50, and save up 200. */
  private static final int FRAMES = 240;

  @Test
  void aClientThatKeptToItsRateIsNotToldThatItIsTooFast(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    try (var servers = new Servers(folder, 3)) {
      Talker ada = servers.signIn(1, "ada");

      servers.node(1).pause();
      for (int id = 1; id <= FRAMES; id++) {
        Thread.sleep(25);
        ada.send(Map.of("type", "ping", "id", id));
      }
      servers.node(1).resume();

      ada.answerTo(FRAMES);
      assertThat(ada.heard("done")).hasSize(FRAMES);
    }
  }
}
