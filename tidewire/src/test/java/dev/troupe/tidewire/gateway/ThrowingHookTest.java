package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W3. {@code Hooks.mayJoin}: "If it fails, the join is unavailable." */
@SuppressWarnings("NullAway.Init")
class ThrowingHookTest implements Hooks {
  private static final String UPGRADE =
      "GET /chat HTTP/1.1\r\nHost: h\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
          + "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n";

  private final CompletableFuture<Throwable> nodeFailure = new CompletableFuture<>();
  private final AtomicInteger joins = new AtomicInteger();
  private Tokens tokens;
  private Server server;

  /** This deployment's rooms are numbered, and a client may ask for one that is not. */
  @Override
  public CompletableFuture<Boolean> mayJoin(String user, String room) {
    joins.incrementAndGet();
    return CompletableFuture.completedFuture(Integer.parseInt(room) < 100);
  }

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    server =
        Server.start(
            Node.builder().unsafeSingleCopy().onFailure(nodeFailure::complete),
            tokens,
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT,
            node -> new Chat(node, Server.RESTARTS, this));
    server.node().awaitReady(PATIENCE);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  @KnownBug("W3")
  void aHookThatThrowsMakesTheJoinUnavailable() {
    Talker ada = Talker.signIn(server.gateway().uri(), tokens, "ada", "1");
    ada.send(Map.of("type", "join", "id", 100, "room", "lobby"));

    await().until(() -> !ada.isOpen() || !ada.heard("refused").isEmpty());
    assertThat(ada.isOpen()).as("the connection is open").isTrue();
  }

  /** It shows the failure only on a machine that makes 1,000 connections a second. */
  @Test
  @KnownBug(value = "W3", race = true)
  void oneUserCannotStopTheNodeByMakingTheHookThrow() throws InterruptedException {
    joinOnConnectionAfterConnection("lobby");
  }

  /** The control. */
  @Test
  void norByAskingForARoomThatIsForbidden() throws InterruptedException {
    joinOnConnectionAfterConnection("500");
  }

  private void joinOnConnectionAfterConnection(String room) throws InterruptedException {
    String token = tokens.sign("mallory", PATIENCE);
    long end = System.nanoTime() + Duration.ofSeconds(20).toNanos();
    Runnable attack =
        () -> {
          while (System.nanoTime() < end && !nodeFailure.isDone() && joins.get() < 40_000) {
            signInAndJoin(server.gateway().uri(), token, room);
          }
        };
    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().start(attack)).limit(16).toList();
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(nodeFailure).as("the node's failure, after %s joins", joins).isNotDone();
  }

  private static void signInAndJoin(URI uri, String token, String room) {
    try (var socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.setSoLinger(true, 0);
      socket.setSoTimeout(1000);
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(UPGRADE.getBytes(ISO_8859_1));
      readUntil(socket, "\r\n\r\n");
      send(socket, "{\"type\":\"sign_in\",\"token\":\"" + token + "\"}");
      readUntil(socket, "signed_in");
      send(socket, "{\"type\":\"join\",\"id\":1,\"room\":\"" + room + "\"}");
      readUntil(socket, "reason");
    } catch (IOException _) {
      // The next one will do.
    }
  }

  /** One text frame, whose mask is zero. */
  private static void send(Socket socket, String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var frame = new DataOutputStream(bytes);
    String padded = text + " ".repeat(126);
    frame.writeShort(0x81FE);
    frame.writeShort(padded.length());
    frame.writeInt(0);
    frame.writeBytes(padded);
    socket.getOutputStream().write(bytes.toByteArray());
  }

  private static void readUntil(Socket socket, String wanted) throws IOException {
    var text = new StringBuilder();
    byte[] bytes = new byte[512];
    while (text.indexOf(wanted) < 0) {
      int count = socket.getInputStream().read(bytes);
      if (count < 0) {
        throw new IOException("closed");
      }
      text.append(new String(bytes, 0, count, ISO_8859_1));
    }
  }
}
