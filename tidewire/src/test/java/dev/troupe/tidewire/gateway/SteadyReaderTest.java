package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.RawClient.PING;
import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W22. A client reads its replay without a pause, but so slowly that the kernel reports room only
 * every two seconds. Unless a story says so, it answers no ping.
 */
class SteadyReaderTest {
  private static final Duration AGES = Duration.ofHours(1);
  private static final int POSTS = 100;

  @TempDir Path folder;

  @Test
  void itIsNotClosedAsTooSlow() throws Exception {
    readSlowly(AGES, Duration.ofSeconds(1));
  }

  @Test
  void norAsSilent() throws Exception {
    readSlowly(Duration.ofSeconds(4), AGES);
  }

  /** W32. It answers each ping when it has read as far, and sends nothing else. */
  @Test
  void norWhileItReadsWhatTheKernelsHold() throws Exception {
    assertThat(readSlowly(Duration.ofSeconds(2), AGES, 15, 1 << 20, true)).doesNotContain("silent");
  }

  /** It may send 40 frames at once, and its replay holds about 120 pings. */
  @Test
  void theAnswersOfAQuickReaderToItsPingsAreNoFlood() throws Exception {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var limits = Limits.DEFAULT.withFramesPerSecond(10);
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    try (var server = Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, limits)) {
      server.node().awaitReady(PATIENCE);
      URI uri = server.gateway().uri();
      Talker.signIn(uri, tokens, "ada", "hall").close();
      for (int user = 0; user < 80; user++) {
        try (Talker poster = Talker.signIn(uri, tokens, "user " + user, "hall")) {
          IntStream.range(0, 3).forEach(_ -> poster.say("hall", "語".repeat(4000)));
        }
      }

      Talker ada = Talker.resume(uri, tokens, "ada", Map.of());
      await().atMost(PATIENCE).until(() -> !ada.isOpen() || !ada.heard("live").isEmpty());

      assertThat(ada.heard("post")).hasSize(240);
      assertThat(Talker.type(ada.ask("leave", "hall"))).isEqualTo("done");
    }
  }

  private void readSlowly(Duration maxSilence, Duration maxStall) throws Exception {
    readSlowly(maxSilence, maxStall, POSTS, 4096, false);
  }

  /** Returns what has come behind the last post. */
  private String readSlowly(
      Duration maxSilence, Duration maxStall, int posts, int bufferBytes, boolean answersPings)
      throws Exception {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var limits = new Limits(100_000, AGES, maxSilence, maxStall, 1 << 20, Long.MAX_VALUE);
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    try (var server = Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, limits);
        var socket = new Socket()) {
      server.node().awaitReady(PATIENCE);
      Talker poster = Talker.signIn(server.gateway().uri(), tokens, "ada", "hall");
      IntStream.range(0, posts).forEach(_ -> poster.say("hall", "x".repeat(4000)));
      socket.setReceiveBufferSize(bufferBytes);
      RawClient.connect(socket, server.gateway().uri());
      String signIn = "{\"type\":\"sign_in\",\"positions\":{},\"token\":\"%s\"}";
      RawClient.send(
          socket, signIn.formatted(tokens.sign("ada", Talker.TOKEN_LIFE)).getBytes(UTF_8));

      var heard = new StringBuilder();
      byte[] bytes = new byte[1024];
      long slowUntil = System.nanoTime() + Duration.ofSeconds(5).toNanos();
      int answeredUpTo = 0;
      for (int count;
          heard.indexOf("\"live\"") < 0 && (count = socket.getInputStream().read(bytes)) > 0; ) {
        heard.append(new String(bytes, 0, count, ISO_8859_1));
        if (answersPings && heard.indexOf(PING, answeredUpTo) >= 0) {
          answeredUpTo = heard.lastIndexOf(PING) + PING.length();
          RawClient.pong(socket);
        }
        Thread.sleep(System.nanoTime() - slowUntil < 0 ? count / 16 : 0);
      }

      assertThat(heard.toString().split("\"author\"").length - 1).isEqualTo(posts);
      InputStream rest = socket.getInputStream();
      heard.append(new String(rest.readNBytes(rest.available()), UTF_8));
      return heard.substring(heard.lastIndexOf("xxx"));
    }
  }
}
