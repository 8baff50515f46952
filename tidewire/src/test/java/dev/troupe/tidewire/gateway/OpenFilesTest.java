package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real node whose limit on open files is lower than the number of its clients. */
class OpenFilesTest {
  private static final int FILES = 512;

  @Test
  void clientsBeyondTheLimitAreSentElsewhereAndLeaveTheNodeItsReserve(@TempDir Path folder)
      throws Exception {
    List<AutoCloseable> clients = new ArrayList<>();
    try (var servers = new Servers(folder, 3, command -> command.withOpenFiles(FILES))) {
      URI uri = servers.uri(0);
      Talker refused = null;
      while (refused == null) {
        assertThat(clients).hasSizeLessThan(FILES / 2);
        var client =
            Talker.connect(uri).offer(servers.tokens.sign("u" + clients.size(), Talker.TOKEN_LIFE));
        clients.add(client);
        await()
            .atMost(PATIENCE)
            .pollInterval(Duration.ofMillis(1))
            .until(() -> !client.isOpen() || !client.heard().isEmpty());
        refused = client.isOpen() ? null : client;
      }
      assertThat(refused.closeCode()).isEqualTo(1013);
      assertThat(readiness(uri)).isEqualTo(503);

      List<Socket> mute = new ArrayList<>();
      while (mute.size() < FILES) {
        mute.add(new Socket(uri.getHost(), uri.getPort()));
      }
      clients.addAll(mute);
      // The restarted node is ready only once the full one has taken a new connection from it.
      servers.restart(1).signIn(1, "ada", "hall").close();
      assertThat(Files.readString(servers.node(0).log())).doesNotContain("Too many open files");

      for (AutoCloseable client : clients) {
        client.close();
      }
      await().atMost(PATIENCE).until(() -> readiness(uri) == 200);
      servers.signIn(0, "bob", "hall").close();
    } finally {
      for (AutoCloseable client : clients) {
        client.close();
      }
    }
  }

  private static int readiness(URI chat) throws IOException {
    var probe =
        (HttpURLConnection)
            URI.create("http://" + chat.getAuthority() + "/ready").toURL().openConnection();
    probe.setReadTimeout((int) PATIENCE.toMillis());
    return probe.getResponseCode();
  }
}
