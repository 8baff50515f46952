package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.tidewire.chat.Askers;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.topics.Position;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request destroys only what its sender has meant, and only while that still waits. */
@SuppressWarnings("NullAway.Init")
class LateErasureTest {
  @TempDir static Path folder;

  private static DurableServers servers;
  private static ApiCaller api;

  @BeforeAll
  static void start() throws IOException {
    var hooks =
        new Hooks() {
          @Override
          public CompletableFuture<Ruling> checkPost(String room, Post post) {
            return post.text().equals("slow")
                ? new CompletableFuture<Ruling>()
                    .completeOnTimeout(
                        Ruling.refused("No"), ApiConnection.LONGEST_WAIT, TimeUnit.NANOSECONDS)
                : completedFuture(Ruling.ALLOWED);
          }
        };
    servers = new DurableServers(folder, hooks);
    api = servers.api;
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  /** W1851. */
  @Test
  void aRoomsErasureThatWasAnswered202SparesWhatFollowsAnothers204() {
    spares("room", "/v1/rooms/room", false, it -> servers.chat().erasures().eraseRoom("room", it));
  }

  /** W1851. */
  @Test
  void soDoesThatOfAUser() {
    spares("user", "/v1/users/user", false, it -> servers.chat().erasures().eraseUser("user", it));
  }

  /** W1851. */
  @Test
  void soDoesOneWhoseCallerHasClosedItsConnection() {
    spares(
        "gone",
        "/v1/rooms/gone/posts?author=gone",
        true,
        it -> servers.chat().erasures().erasePosts("gone", "gone", it));
  }

  /** The first run, as on another node, is held up until the name is in use again. */
  private static void spares(
      String name, String path, boolean closes, Function<Askers, CompletableFuture<Void>> erasure) {
    servers.post(name, name, "earlier");
    var askers = new CompletableFuture<Askers>();
    var goesOn = new CompletableFuture<Boolean>();
    CompletableFuture<Void> first = goesOn.thenCompose(_ -> askers.thenCompose(erasure));
    var caller = new EmbeddedChannel();
    var answer =
        new ErasureJobs(closes ? Duration.ofHours(1) : Duration.ofMillis(1))
            .run(
                path,
                null,
                caller,
                given -> {
                  askers.complete(given);
                  return first;
                });
    if (closes) {
      caller.close();
    }
    assertThat(answer.join().status().code()).isEqualTo(202);
    erase(path);
    servers.chat().backend().addMember(name, name, PATIENCE).join();
    servers.post(name, name, "later");

    goesOn.complete(true);

    assertThatExceptionOfType(TimeoutException.class)
        .isThrownBy(() -> first.get(1, TimeUnit.SECONDS));
    assertThat(texts(name)).containsExactly("later");
    assertThat(servers.chat().roomsOf(name).join()).containsKey(name);

    askers.join().add("a repeat", PATIENCE);
    assertThat(first).succeedsWithin(PATIENCE);
    assertThat(texts(name)).isEmpty();
  }

  /** W1852. The edit before it waits for its check. */
  @Test
  void aRequestThatHasWaitedLongErasesNothing() throws IOException {
    long number = Position.parse(servers.post("queue", "ada", "kept")).offset();
    String edit = request("PUT /v1/rooms/queue/posts/" + number, "", "{\"text\":\"slow\"}");

    assertThat(send(edit + lastRequest("DELETE /v1/rooms/queue/posts"))).contains(" 429 ");
    assertThat(texts("queue")).containsExactly("kept");
  }

  /** W1853. */
  @Test
  void noPartOfADestructiveRequestIsIgnored() {
    String room = "/v1/rooms/parts";
    String post = room + "/posts/" + Position.parse(servers.post("parts", "a", "one")).offset();
    servers.post("parts", "b", "two");
    api.call("PUT", room + "/members/a");
    List<String> paths =
        List.of(
            room,
            room + "/posts",
            post,
            room + "/members/a",
            "/v1/users/a",
            "/v1/users/a/connections");

    assertThat(api.call("DELETE", room + "/posts?author=a&author=b").status()).isEqualTo(400);
    for (String path : paths) {
      assertThat(api.call("DELETE", path, "{'author':'a'}").status()).as(path).isEqualTo(400);
      assertThat(api.call("DELETE", path + "?before=1").status()).as(path).isEqualTo(400);
    }
    assertThat(api.callIf("\"0\"", "DELETE", room).status()).isEqualTo(400);
    assertThat(api.call("PUT", post + "?author=b", "{'text':'new'}").status()).isEqualTo(400);
    assertThat(api.call("PUT", room + "/retention?bytes=1", "{}").status()).isEqualTo(400);

    assertThat(texts("parts")).containsExactly("one", "two");
    assertThat(servers.chat().roomsOf("a").join()).containsKey("parts");
  }

  @Test
  @KnownBug("W1854")
  void anErasureThatAProxyHasHeldSparesLaterPosts() throws IOException {
    String held = lastRequest("DELETE /v1/rooms/held/posts");
    erase("/v1/rooms/held/posts");
    servers.post("held", "ada", "later");

    send(held);

    assertThat(texts("held")).containsExactly("later");
  }

  private static String lastRequest(String line) {
    return request(line, "Connection: close\r\n", "");
  }

  private static String request(String line, String headers, String body) {
    return "%s HTTP/1.1\r\nHost: chat\r\nAuthorization: %s\r\nContent-Length: %d\r\n%s\r\n%s"
        .formatted(line, api.authorization(), body.length(), headers, body);
  }

  private static String send(String requests) throws IOException {
    try (var socket = new Socket(api.api().getHost(), api.api().getPort())) {
      socket.setSoTimeout((int) PATIENCE.toMillis());
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void erase(String path) {
    var answer = api.call("DELETE", path);
    while (answer.status() == 202) {
      answer =
          api.call("DELETE", path + (path.contains("?") ? "&job=" : "?job=") + answer.text("job"));
    }
    assertThat(answer.status()).isEqualTo(204);
  }

  private static List<String> texts(String room) {
    return api.call("GET", "/v1/rooms/" + room + "/posts")
        .body()
        .path("posts")
        .valueStream()
        .map(it -> it.path("text").asString())
        .toList();
  }
}
