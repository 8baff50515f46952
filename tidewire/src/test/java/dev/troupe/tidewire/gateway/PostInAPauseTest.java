package dev.troupe.tidewire.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.tidewire.chat.Hooks;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W663. A post that has waited in a socket may have been sent again, and its key forgotten. */
class PostInAPauseTest {
  private static final String KEY = "k".repeat(32);
  private static final String POSTS = "/v1/rooms/hall/posts";

  @Test
  void whatWasSentWhileTheLoopStoodStillIsRefusedAndItsRetryAccepted(@TempDir Path folder)
      throws Exception {
    try (var servers = new StallingServers(folder, 3, new Hooks() {});
        var server =
            new ServerApi(
                servers.server(0).chat(),
                Files.writeString(folder.resolve("key"), KEY),
                new InetSocketAddress("127.0.0.1", 0))) {
      Talker ada = servers.signIn(0, "ada", "hall");
      ada.say("hall", "first");

      pause(servers.server(0).gateway().loops);

      assertThat(ada.post("hall", "old", "a").path("reason").asString()).isEqualTo("overloaded");
      await().atMost(Talker.PATIENCE).until(() -> ada.post("hall", "again", "a").has("number"));
      ada.hear("again");

      var api = new ApiCaller(server.uri(), "Bearer " + KEY);
      pause(server.loop);

      assertThat(api.call("POST", POSTS, "{'author':'bot','text':'old','key':'b'}").status())
          .isEqualTo(429);
      String retry = "{'author':'bot','text':'once more','key':'b'}";
      await().atMost(Talker.PATIENCE).until(() -> api.call("POST", POSTS, retry).status() == 200);
      ada.hear("once more");
      assertThat(ada.heard("post")).hasSize(3);
    }
  }

  /** A keyed post that is 7 s old must be refused. This one takes longer to arrive. */
  @Test
  void soIsWhatWasHeldUpOnItsWay(@TempDir Path folder) throws Exception {
    try (var servers = new StallingServers(folder, 3, new Hooks() {})) {
      Talker ada = servers.signIn(0, "ada", "hall");
      String most = "{'type':'post','id':99,'room':'hall','text':'old','key':'a'";

      ada.socket().sendText(most.replace('\'', '"'), false).join();
      Thread.sleep(7_200);
      ada.send("}");

      assertThat(Talker.type(ada.answerTo(99))).isNotEqualTo("accepted");
    }
  }

  /** The client's pong is held up too, behind its post. */
  @Test
  void andWhatComesLongAfterAPingButAheadOfItsPong(@TempDir Path folder) throws Exception {
    assertThat(answerToAPostThatIsHeldUp(folder, true)).contains("overloaded");
  }

  @Test
  void andWhatIsHeldUpWholeWhileNoPingIsDue(@TempDir Path folder) throws Exception {
    assertThat(answerToAPostThatIsHeldUp(folder, false)).contains("overloaded");
  }

  @Test
  void andARequestToTheApiWhoseEndIsHeldUp(@TempDir Path folder) throws Exception {
    assertThat(answerToARequestThatIsHeldUp(folder, 100)).contains(" 429 ");
  }

  @Test
  @KnownBug(value = "W663", race = true)
  void andOneThatIsHeldUpWhole(@TempDir Path folder) throws Exception {
    assertThat(answerToARequestThatIsHeldUp(folder, 0)).contains(" 429 ");
  }

  private static String answerToARequestThatIsHeldUp(Path folder, int inTime) throws Exception {
    String body = "{'author':'bot','text':'old','key':'b'}".replace('\'', '"');
    byte[] request =
        "POST %s HTTP/1.1\r\nHost: here\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(POSTS, KEY, body.length(), body)
            .getBytes(UTF_8);
    Path key = Files.writeString(folder.resolve("key"), KEY);
    try (var lone = LoneServer.start(folder, Hooks.none());
        var api = new ServerApi(lone.server().chat(), key, new InetSocketAddress("127.0.0.1", 0));
        var proxy = new Socket("127.0.0.1", api.uri().getPort())) {
      proxy.setSoTimeout((int) Talker.PATIENCE.toMillis());
      String first =
          "GET /none HTTP/1.1\r\nHost: here\r\nAuthorization: Bearer " + KEY + "\r\n\r\n";
      proxy.getOutputStream().write(first.getBytes(UTF_8));
      readUpTo(proxy, "\"}");
      proxy.getOutputStream().write(request, 0, inTime);
      Thread.sleep(10_200);
      proxy.getOutputStream().write(request, inTime, request.length - inTime);
      return readUpTo(proxy, "\r\n");
    }
  }

  private static String answerToAPostThatIsHeldUp(Path folder, boolean beyondAPing)
      throws Exception {
    try (var lone = LoneServer.start(folder, Hooks.none());
        var socket = new Socket()) {
      lone.server().chat().backend().addMember("ada", "hall", Talker.PATIENCE).join();
      RawClient.connect(socket, lone.uri());
      send(
          socket,
          "{'type':'sign_in','token':'" + lone.tokens().sign("ada", Talker.TOKEN_LIFE) + "'}");
      readUpTo(socket, "\"live\"");
      if (beyondAPing) {
        socket.setSoTimeout((int) Limits.DEFAULT.maxSilence().toMillis());
        readUpTo(socket, RawClient.PING);
      }
      Thread.sleep(beyondAPing ? 10_200 : 20_200); // A key lasts 35 s, and may wait for 12 more.

      send(socket, "{'type':'post','id':99,'room':'hall','text':'old','key':'a'}");

      return readUpTo(socket, "\"id\":99");
    }
  }

  private static void send(Socket socket, String json) throws IOException {
    RawClient.send(socket, json.replace('\'', '"').getBytes(UTF_8));
  }

  private static String readUpTo(Socket socket, String end) throws IOException {
    var read = new StringBuilder();
    while (read.indexOf(end) < 0) {
      read.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
    }
    return read.toString();
  }

  private static void pause(EventExecutorGroup loops) {
    for (EventExecutor loop : loops) {
      var begun = new CompletableFuture<Boolean>();
      var _ =
          loop.submit(
              () -> {
                begun.complete(true);
                Thread.sleep(3_200);
                return true;
              });
      begun.join();
    }
  }
}
