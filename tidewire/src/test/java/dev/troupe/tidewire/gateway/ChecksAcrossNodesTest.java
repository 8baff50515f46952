package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Kept;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.tidewire.gateway.ApiCaller.Response;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of texts whose room or whose retry is on another node. */
@SuppressWarnings("NullAway.Init")
class ChecksAcrossNodesTest {
  /** The checks of the texts that begin with "held", which the tests end. */
  private static final Queue<CompletableFuture<Ruling>> HELD = new ConcurrentLinkedQueue<>();

  private static final Queue<String> CHECKED = new ConcurrentLinkedQueue<>();

  @TempDir static Path folder;

  private static DurableServers servers;

  @BeforeAll
  static void start() throws IOException {
    var hooks =
        new Hooks() {
          @Override
          public CompletableFuture<Ruling> checkPost(String room, Post post) {
            CHECKED.add(post.text());
            if (!post.text().startsWith("held")) {
              return completedFuture(Ruling.ALLOWED);
            }
            var ruling = new CompletableFuture<Ruling>();
            HELD.add(ruling);
            return ruling;
          }
        };
    servers = new DurableServers(folder, hooks);
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  /** W2593. */
  @Test
  void aRetriedEditIsNotCheckedAgain() {
    String post = postIn("edited");
    Response first = edit(0, post, "final");

    Response retry = edit(1, post, "final");

    assertThat(retry.text("position")).isEqualTo(first.text("position"));
    assertThat(CHECKED).containsOnlyOnce("final");
  }

  /** W2593. */
  @Test
  void aRetryIsNotRefusedOnceTheFirstTryStands() {
    String post = postIn("raced");
    var first =
        CompletableFuture.supplyAsync(() -> edit(0, post, "held edit"), Thread::startVirtualThread);
    CompletableFuture<Ruling> ofTheFirst = nextCheck();
    var retry =
        CompletableFuture.supplyAsync(() -> edit(1, post, "held edit"), Thread::startVirtualThread);
    CompletableFuture<Ruling> ofTheRetry = nextCheck();

    ofTheFirst.complete(Ruling.ALLOWED);
    String position = first.join().text("position");
    ofTheRetry.complete(Ruling.refused("You have said that already"));

    assertThat(retry.join().status()).isEqualTo(200);
    assertThat(retry.join().text("position")).isEqualTo(position);
  }

  /** W2604. */
  @Test
  void aRoomMovesWithoutWaitingForASlowCheckAndItsRetryAppearsOnce() {
    String posts = "/v1/rooms/moving/posts";
    String body = "{'author':'ada','text':'held post','key':'k'}";
    servers.post("moving", "bob", "before");
    assertThat(servers.api.call("POST", posts, body).status()).isEqualTo(504);
    CompletableFuture<Ruling> abandoned = nextCheck();

    Kept<?> room = servers.chat().room("moving");
    room.moveTo(room.reach().join().node().name().equals("n0") ? "n1" : "n0").join();
    servers.post("moving", "bob", "after");

    assertThat(abandoned).as("the check, which times out after 30 s").isNotDone();
    assertThat(servers.api.call("POST", posts, body).status()).isEqualTo(504);
    abandoned.complete(Ruling.ALLOWED);
    nextCheck().complete(Ruling.ALLOWED);
    servers.post("moving", "ada", "last");
    assertThat(servers.api.call("GET", posts).body().findValuesAsString("text"))
        .isEqualTo(List.of("before", "after", "held post", "last"));
  }

  private static String postIn(String room) {
    long number = Position.parse(servers.post(room, "ada", "draft")).offset();
    return "/v1/rooms/" + room + "/posts/" + number;
  }

  private static Response edit(int node, String post, String text) {
    return servers.apiOf(node).call("PUT", post, "{'text':'" + text + "','key':'k'}");
  }

  private static CompletableFuture<Ruling> nextCheck() {
    await().atMost(PATIENCE).until(() -> !HELD.isEmpty());
    return HELD.remove();
  }
}
