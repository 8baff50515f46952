package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W695. With a short {@code repair-after-s}, a node that is cut off is removed with its clients.
 */
class DisconnectAfterARemovalTest {
  @Test
  void aNodeThatHasStartedSinceConfirmsNoDisconnectWhileTheyAreThere(@TempDir Path folder)
      throws IOException {
    try (var servers = new StallingServers(folder, 5, Hooks.none(), Duration.ofSeconds(10))) {
      Talker eve = servers.signIn(4, "eve", "hall");
      var cluster = servers.server(1).node().cluster();

      servers.stall(PATIENCE.multipliedBy(3), 4, 0, 1, 2, 3);
      await()
          .atMost(PATIENCE)
          .until(() -> !cluster.view().orElseThrow().members().containsKey("n4"));
      servers.restart(1);
      var backend = servers.server(1).chat().backend();
      await().atMost(PATIENCE).until(() -> backend.disconnect("eve").join().isEmpty());
      boolean isOpen = eve.isOpen();
      servers.server(4).close(); // Or else it would learn of its removal, and fail.

      assertThat(isOpen).as("eve's connection is open").isFalse();
    }
  }
}
