package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * W36. The phone's close has reached the kernel, but its session runs before its gateway reads
 * that, as after a pause of their node. The laptop has another gateway.
 */
class UnreadCloseTest implements Hooks {
  enum Ending {
    CLOSE_FRAME,
    END_OF_STREAM
  }

  private final CompletableFuture<Boolean> permission = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stalled = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private volatile boolean isJoining;

  @Override
  public CompletableFuture<Boolean> mayJoin(String user, String room) {
    isJoining = true;
    return permission;
  }

  @ParameterizedTest
  @EnumSource
  void aLeaveThatIsDoneAfterACloseStands(Ending ending, @TempDir Path folder) throws Exception {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    try (var server =
            Server.start(
                Node.builder().unsafeSingleCopy(),
                tokens,
                anyPort,
                Limits.DEFAULT,
                node -> new Chat(node.awaitReady(PATIENCE), Server.RESTARTS, this));
        var stalling =
            new Gateway(stalling(server.node()), server.chat(), tokens, anyPort, Limits.DEFAULT)) {
      Talker laptop = Talker.signIn(server.gateway().uri(), tokens, "ada");
      Talker phone = Talker.signIn(stalling.uri(), tokens, "ada");
      phone.send(Map.of("type", "join", "id", 100, "room", "hall"));
      await().atMost(PATIENCE).until(() -> isJoining);
      phone.send(Map.of("type", "unwatch", "user", "bob"));
      assertThat(stalled).succeedsWithin(PATIENCE);
      switch (ending) {
        case CLOSE_FRAME -> phone.socket().sendClose(1000, "").join();
        case END_OF_STREAM -> phone.close();
      }

      assertThat(type(laptop.ask("leave", "hall"))).isEqualTo("done");
      permission.complete(true);
      Thread.sleep(500); // Time for the join to be saved, if nothing holds it back.
      resumed.complete(true);

      await().atMost(PATIENCE).until(() -> stalling.clientCount() == 0);
      assertThat(type(laptop.ask("join", "attic"))).isEqualTo("done");
      assertThat(server.chat().roomsOf("ada").join()).containsOnlyKeys("attic");
    }
  }

  /**
   * The phone has sent its leave and closed before the laptop joins. The network holds both back,
   * and the close for longer, so the test sends them only when they arrive.
   */
  @Test
  void soDoesAJoinAfterACloseThatIsStillOnTheNetwork(@TempDir Path folder) throws Exception {
    var tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    var anyPort = new InetSocketAddress("127.0.0.1", 0);
    try (var server =
        Server.start(Node.builder().unsafeSingleCopy(), tokens, anyPort, Limits.DEFAULT)) {
      server.node().awaitReady(PATIENCE);
      Talker laptop = Talker.signIn(server.gateway().uri(), tokens, "ada", "hall");
      try (var phone = new Socket()) {
        RawClient.connect(phone, server.gateway().uri());
        String signIn = "{\"type\":\"sign_in\",\"token\":\"%s\"}";
        RawClient.send(
            phone, signIn.formatted(tokens.sign("ada", Talker.TOKEN_LIFE)).getBytes(UTF_8));
        assertThat(hears(phone, "signed_in")).isTrue();

        assertThat(type(laptop.ask("join", "hall"))).isEqualTo("done");
        RawClient.send(phone, "{\"type\":\"leave\",\"id\":1,\"room\":\"hall\"}".getBytes(UTF_8));
        assertThat(hears(phone, "\"id\"")).isTrue();
      }

      assertThat(type(laptop.ask("join", "attic"))).isEqualTo("done");
      assertThat(server.chat().roomsOf("ada").join()).containsKey("hall");
    }
  }

  private static boolean hears(Socket socket, String text) throws IOException {
    return new Scanner(socket.getInputStream(), ISO_8859_1).findWithinHorizon(text, 0) != null;
  }

  /** A gateway reads the time for each request. The one after the join holds up its event loop. */
  private Node stalling(Node node) {
    InvocationHandler handler =
        (_, called, arguments) -> {
          if (called.getName().equals("nanoTime") && isJoining) {
            stalled.complete(true);
            resumed.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
          }
          return called.invoke(node, arguments);
        };
    return (Node)
        Proxy.newProxyInstance(Node.class.getClassLoader(), new Class<?>[] {Node.class}, handler);
  }
}
