package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Real servers with heaps of 256 MB. */
class ServersHeapTest {
  /** W781. */
  @Test
  void unfinishedSignInsDoNotFillIt(@TempDir Path folder) throws IOException {
    var sockets = new ArrayList<Socket>();
    try (var servers = new Servers(folder, 3)) {
      Talker ada = servers.signIn(0, "ada", "hall");
      String token = servers.tokens.sign("bob", Talker.TOKEN_LIFE);
      List<byte[]> parts = IntStream.range(0, 10).mapToObj(i -> part(token, i)).toList();
      Talker oldest = Talker.connect(servers.uri(0));
      oldest.send(new String(parts.getFirst(), UTF_8));

      while (sockets.size() < 600) {
        sockets.add(new Socket());
        RawClient.connect(sockets.getLast(), servers.uri(0));
        send(sockets.getLast(), parts);
      }

      assertThat(oldest.closeCode())
          .as("it made room, and did not last until the deadline for a sign-in")
          .isIn(1013, Talker.NO_FAREWELL);
      assertThat(type(ada.post("hall", "still here", "key"))).isEqualTo("accepted");
      servers.signIn(0, "cy", "hall").close();
      assertThat(Files.readString(servers.node(0).log())).doesNotContain("OutOfMemoryError");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** D780. */
  @Test
  void aServerWhoseHeapIsFullExitsWhateverItsShutdownHooksWaitFor(@TempDir Path folder)
      throws IOException {
    try (var servers = new Servers(folder, 3)) {
      servers.signIn(0, "ada").send(Map.of("type", "join", "id", 1, "room", "leak"));

      assertThat(servers.node(0).jvm().awaitExit(PATIENCE)).isEqualTo(70);
    }
  }

  private static void send(Socket socket, List<byte[]> parts) {
    try {
      for (byte[] part : parts) {
        RawClient.send(socket, part);
      }
    } catch (IOException _) {
      // The server may refuse it at any time.
    }
  }

  private static byte[] part(String token, int number) {
    var positions = new HashMap<String, String>();
    while (positions.size() < 200) {
      positions.put((200 * number + positions.size()) + "😀".repeat(60), "0123456789abcdef-1");
    }
    return JsonMapper.shared()
        .writeValueAsString(
            Map.of("type", "sign_in", "token", token, "positions", positions, "more", true))
        .getBytes(UTF_8);
  }
}
