package dev.troupe.tidewire.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.tidewire.chat.Hooks;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.net.InetSocketAddress;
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
  @KnownBug("W663")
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
