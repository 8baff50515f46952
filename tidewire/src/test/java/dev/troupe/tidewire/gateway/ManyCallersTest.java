package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W1881. The server API has more callers than places. */
class ManyCallersTest {
  private static final int PLACES = 8;
  private static final String KEY = "k".repeat(32);
  private static final String BODY = "{\"author\":\"shop\",\"text\":\"paid\"}";
  private static final String HEAD =
      "POST /v1/rooms/orders/posts HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n"
          .formatted(KEY, BODY.length());

  private final List<Socket> sockets = new ArrayList<>();
  private LoneServer server;
  private ServerApi api;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    server = LoneServer.start(folder, Hooks.none());
    server.signIn("ada", "orders").say("orders", "first");
    Path key = Files.writeString(folder.resolve("key"), KEY);
    api = new ServerApi(server.server().chat(), key, new InetSocketAddress("127.0.0.1", 0), PLACES);
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    api.close();
    server.close();
  }

  @Test
  void workersWhoKeepTheirConnectionsAreAllServedAndTheLaterOnesAreToldToClose()
      throws IOException {
    var responses = new ArrayList<String>();
    while (responses.size() < 3 * PLACES) {
      responses.add(post());
    }

    assertThat(responses).allMatch(it -> it.contains(" 200 "));
    assertThat(responses).filteredOn(it -> !it.contains("connection: close")).hasSize(PLACES / 2);
  }

  @Test
  void idleConnectionsGiveWayAndOnlyThenIsACallerRefusedWithAStatus() throws IOException {
    assertThat(post()).contains(" 200 ");
    var busy = new ArrayList<Socket>();
    while (busy.size() < PLACES) {
      busy.add(send(connect(), HEAD + "Expect: 100-continue\r\n\r\n"));
      assertThat(readUntil(busy.getLast(), "\r\n\r\n")).contains(" 100 ");
    }

    assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    assertThat(post()).contains(" 429 ", "retry_after_ms", "connection: close");
    for (Socket socket : busy) {
      assertThat(readUntil(send(socket, BODY), "}")).contains(" 200 ");
    }
    assertThat(post()).contains(" 200 ");
  }

  private String post() throws IOException {
    return readUntil(send(connect(), HEAD + "\r\n" + BODY), "}");
  }

  private Socket connect() throws IOException {
    sockets.add(new Socket(api.uri().getHost(), api.uri().getPort()));
    sockets.getLast().setSoTimeout((int) PATIENCE.toMillis());
    return sockets.getLast();
  }

  private static Socket send(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String readUntil(Socket socket, String end) throws IOException {
    var text = new StringBuilder();
    for (int next; text.indexOf(end) < 0 && (next = socket.getInputStream().read()) >= 0; ) {
      text.append((char) next);
    }
    return text.toString();
  }
}
