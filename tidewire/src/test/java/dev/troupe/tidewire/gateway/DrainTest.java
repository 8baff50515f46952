package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What clients and load balancers see of a drain. */
class DrainTest {
  @Test
  void aNodeTurnsClientsAwayFromTheFirstMomentOfItsDrain(@TempDir Path folder) throws IOException {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "x".repeat(32)));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var server =
        Server.start(Node.builder().unsafeSingleCopy(), tokens, address, Limits.DEFAULT)) {
      server.node().awaitReady(PATIENCE);
      URI uri = server.gateway().uri();
      Talker.awaitReady(uri);
      Talker ada = Talker.signIn(uri, tokens, "ada");
      Talker bob = Talker.connect(uri);
      assertThat(readiness(uri)).isEqualTo(200);

      var drained = server.node().drain();

      assertThat(bob.offer(tokens.sign("bob", Talker.TOKEN_LIFE)).closeCode()).isEqualTo(1013);
      assertThat(readiness(uri)).isEqualTo(503);
      assertThat(ada.closeCode()).isEqualTo(1001);
      assertThat(drained).succeedsWithin(PATIENCE);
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
