package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W33, W39 and W41. A client reads its last posts and its farewell only after its session has
 * ended.
 */
class LateFarewellTest {
  @TempDir Path folder;

  @Test
  void itGetsTheFarewellThoughItAnswersItsPings() throws Exception {
    assertThat(getsTheFarewell(true)).isTrue();
  }

  @Test
  void control_soDoesOneThatAnswersNone() throws Exception {
    assertThat(getsTheFarewell(false)).isTrue();
  }

  @Test
  void soDoesOneWhoseFramesCannotBeDecodedAnyMore() throws Exception {
    try (var server = start();
        var socket = new Socket()) {
      fallBehind(server, socket);

      RawClient.send(socket, new byte[Limits.MAX_MESSAGE_BYTES + 1]);
      await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 1);

      assertThat(readUpTo("too_big", socket, true)).isTrue();
    }
  }

  /** W787. More waits than the kernels hold. */
  @Test
  void aDisconnectReachesOneThatHasABacklog() throws Exception {
    try (var server = start();
        var socket = new Socket()) {
      fallBehind(server, socket);
      for (String user : List.of("bob", "cy")) {
        Talker poster = Talker.signIn(server.gateway().uri(), tokens(), user, "hall");
        IntStream.range(0, 10).forEach(_ -> poster.say("hall", "🌊".repeat(4000)));
      }

      var _ = server.chat().backend().disconnect("ada");
      await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 2);

      assertThat(readUpTo("disconnected", socket, true)).isTrue();
    }
  }

  /** Without such a client, a gateway has stopped a second after its last session. */
  @Test
  void aGatewayThatStopsWaitsForIt() throws Exception {
    try (var server = start();
        var socket = new Socket()) {
      fallBehind(server, socket);

      var stopped = CompletableFuture.runAsync(server.gateway()::close, Thread::startVirtualThread);
      await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 0);
      Thread.sleep(1500);

      assertThat(readUpTo("going_away", socket, true)).isTrue();
      assertThat(stopped).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void butNotLongForOneThatReadsNothing() throws Exception {
    try (var server = start();
        var socket = new Socket()) {
      fallBehind(server, socket);

      assertThat(CompletableFuture.runAsync(server.gateway()::close, Thread::startVirtualThread))
          .succeedsWithin(Outbox.LONGEST_HALF_CLOSED);
    }
  }

  @Test
  void itsSocketCountsAmongItsUsersConnectionsUntilItHasClosed() throws Exception {
    try (var server = start();
        var socket = new Socket()) {
      Gateway gateway = server.gateway();
      fallBehind(server, socket);
      while (gateway.clientCount() < Limits.MAX_CONNECTIONS_OF_USER) {
        Talker.signIn(gateway.uri(), tokens(), "ada");
      }

      RawClient.send(socket, "caf\u00e9".getBytes(ISO_8859_1));
      await().atMost(PATIENCE).until(() -> gateway.clientCount() < Limits.MAX_CONNECTIONS_OF_USER);
      RawClient.pong(socket); // This keeps it for 10 s.
      assertThat(signsIn(gateway, "ada")).isFalse();

      socket.shutdownOutput();
      await().atMost(PATIENCE).until(() -> signsIn(gateway, "ada"));
    }
  }

  @Test
  void aStrangerIsGivenNoTimeToReadOn() throws Exception {
    try (var server = start();
        var socket = new Socket()) {
      server.node().awaitReady(PATIENCE);
      RawClient.connect(socket, server.gateway().uri());
      for (int i = 0; i < 140; i++) {
        RawClient.ping(socket, new byte[125]);
      }
      assertThat(readUpTo(RawClient.PING, socket, false)).isTrue();

      RawClient.send(socket, "caf\u00e9".getBytes(ISO_8859_1));
      assertThat(readUpTo("bad_frame", socket, false)).isTrue();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);

      // A socket that was only half closed would take pongs for 10 s.
      await().atMost(Duration.ofSeconds(8)).until(() -> !takesAPong(socket));
    }
  }

  private boolean signsIn(Gateway gateway, String user) throws Exception {
    Talker talker = Talker.connect(gateway.uri()).offer(tokens().sign(user, Talker.TOKEN_LIFE));
    await().atMost(PATIENCE).until(() -> !talker.isOpen() || !talker.heard("signed_in").isEmpty());
    return talker.isOpen();
  }

  private static boolean takesAPong(Socket socket) {
    try {
      RawClient.pong(socket);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private boolean getsTheFarewell(boolean answersPings) throws Exception {
    try (var server = start();
        var socket = new Socket()) {
      fallBehind(server, socket);

      RawClient.send(socket, "caf\u00e9".getBytes(ISO_8859_1)); // Any reason for a close will do.
      await().atMost(PATIENCE).until(() -> server.gateway().clientCount() == 1);

      return readUpTo("bad_frame", socket, answersPings);
    }
  }

  private Server start() throws Exception {
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    return Server.start(Node.builder().unsafeSingleCopy(), tokens(), anyPort, Limits.DEFAULT);
  }

  private Tokens tokens() throws Exception {
    return Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
  }

  /** Signs in on the socket, and has posts and pings sent to it that it does not read. */
  private void fallBehind(Server server, Socket socket) throws Exception {
    Tokens tokens = tokens();
    server.node().awaitReady(PATIENCE);
    Talker poster = Talker.signIn(server.gateway().uri(), tokens, "ada", "hall");
    socket.setReceiveBufferSize(4096);
    RawClient.connect(socket, server.gateway().uri());
    String signIn = "{\"type\":\"sign_in\",\"token\":\"%s\"}";
    RawClient.send(socket, signIn.formatted(tokens.sign("ada", Talker.TOKEN_LIFE)).getBytes(UTF_8));
    assertThat(readUpTo("\"live\"", socket, false)).isTrue();
    IntStream.range(0, 9).forEach(_ -> poster.say("hall", "x".repeat(4000)));
  }

  private static boolean readUpTo(String wanted, Socket socket, boolean answersPings)
      throws Exception {
    var heard = new StringBuilder();
    try {
      for (int next; (next = socket.getInputStream().read()) >= 0; ) {
        heard.append((char) next);
        if (endsWith(heard, wanted)) {
          return true;
        } else if (answersPings && endsWith(heard, RawClient.PING)) {
          RawClient.pong(socket);
        }
      }
      return false;
    } catch (SocketException _) {
      return false;
    }
  }

  private static boolean endsWith(StringBuilder text, String end) {
    return text.indexOf(end, text.length() - end.length()) >= 0;
  }
}
