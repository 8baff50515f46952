package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Erasure;
import dev.troupe.tidewire.chat.ErasureProgress;
import dev.troupe.tidewire.chat.Erasures;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.tidewire.chat.erasure.Eraser;
import dev.troupe.tidewire.chat.erasure.ErasureSteps;
import dev.troupe.tidewire.chat.erasure.Mandate;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A request destroys only what its sender has meant, however late it comes. */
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
                        Ruling.refused("No"),
                        ApiConnection.LONGEST_WAIT * 5 / 4,
                        TimeUnit.NANOSECONDS)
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

  /** W1854. */
  @ParameterizedTest
  @ValueSource(strings = {"rooms/%s/posts", "rooms/%s/posts?author=%<s", "rooms/%s", "users/%s"})
  void anErasureThatAProxyHasHeldSparesLaterPosts(String shape) {
    String name = "held" + shape.length();
    String path = "/v1/" + shape.formatted(name);
    use(name, "earlier");
    List<String> held = List.of(api.erase(path), api.erase(path));
    assertThat(texts(name)).isEmpty();
    use(name, "later");

    assertThat(api.call("DELETE", path).status()).isEqualTo(428);
    assertThat(held).map(tag -> api.callIf(tag, "DELETE", path).status()).containsExactly(412, 204);

    assertIsSpared(name);
  }

  /**
   * W1851, W1854. In turn, each step of a run is held up on its way until the name is used again.
   */
  @ParameterizedTest
  @ValueSource(strings = {"rooms/%s/posts", "rooms/%s/posts?author=%<s", "rooms/%s", "users/%s"})
  void soDoesADelayedStepOfAnEarlierRun(String shape) {
    var steps = new ErasureSteps(servers.chat().parts());
    for (int delayed = 0; ; delayed++) {
      String name = "step" + shape.length() + "-" + delayed;
      use(name, "earlier");
      var left = new AtomicInteger(delayed);
      var isHeld = new CompletableFuture<Boolean>();
      var goesOn = new CompletableFuture<Boolean>();
      Mandate mandate =
          () -> {
            if (left.getAndDecrement() == 0) {
              isHeld.complete(true);
              goesOn.join();
            } else if (isHeld.isDone()) {
              throw new IllegalStateException("Its eraser has a successor");
            }
          };
      CompletableFuture<Void> first = steps.run(erasureOf(shape, name), mandate);
      assertThat(CompletableFuture.anyOf(first, isHeld)).succeedsWithin(PATIENCE);
      if (!isHeld.isDone()) {
        assertThat(delayed).isPositive();
        return;
      }
      api.erase("/v1/" + shape.formatted(name));
      use(name, "later");

      goesOn.complete(true);

      assertThat(first.handle((_, _) -> true)).succeedsWithin(PATIENCE);
      assertIsSpared(name);
    }
  }

  /** W1854. */
  @Test
  void aRunLosesItsMandateAndItsTagWithItsEraser() {
    var mandate = new CompletableFuture<Mandate>();
    Supplier<Pid<Eraser.Message>> start =
        () ->
            servers
                .node()
                .spawn(
                    new Eraser(
                        (_, given) -> {
                          mandate.complete(given);
                          return new CompletableFuture<>();
                        }));
    var what = new Erasure.OfUser("nobody");
    Pid<Eraser.Message> first = start.get();
    ErasureProgress offer = first.call(it -> new Eraser.Ask(what, Erasures.NO_TAG, it), PATIENCE);
    long tag = ((ErasureProgress.NeedsTag) offer).tag();
    var _ = first.<ErasureProgress>ask(it -> new Eraser.Ask(what, tag, it), PATIENCE);
    mandate.join().confirm();

    servers.node().kill(first);

    assertThatExceptionOfType(CallFailedException.class).isThrownBy(mandate.join()::confirm);
    assertThat(start.get().<ErasureProgress>call(it -> new Eraser.Ask(what, tag, it), PATIENCE))
        .isInstanceOf(ErasureProgress.NeedsTag.class)
        .isNotEqualTo(offer);
  }

  /** W2150. */
  @Test
  void anyNodeAnswersForAnErasureThatAnotherHasBegun() {
    String path = "/v1/users/balanced";
    use("balanced", "earlier");
    String tag = servers.apiOf(0).call("DELETE", path).tag();
    assertThat(texts("balanced")).containsExactly("earlier");
    int node = 1;
    while (servers.apiOf(node % 3).callIf(tag, "DELETE", path).status() == 202) {
      node++;
    }
    use("balanced", "later");

    assertThat(List.of(0, 1, 2))
        .map(it -> servers.apiOf(it).callIf(tag, "DELETE", path).status())
        .containsOnly(204);
    assertIsSpared("balanced");
  }

  /** W1854. */
  @Test
  void aChangeOfRetentionThatWasHeldUndoesNoLaterOne() {
    String path = "/v1/rooms/limits/retention";
    String held = api.insist("PUT", path, "{'seconds':1}");
    api.insist("PUT", path, "{}");

    assertThat(api.call("PUT", path, "{'seconds':1}").status()).isEqualTo(428);
    assertThat(api.callIf(held, "PUT", path, "{'seconds':1}").status()).isEqualTo(412);
    assertThat(api.call("GET", path).body()).isEmpty();
  }

  /** W1854. {@code EditsTest} shows what becomes of a late try that has a key. */
  @Test
  void anEditThatCouldNotBeToldFromItsRepeatIsRefused() {
    long number = Position.parse(servers.post("keyless", "ada", "kept")).offset();

    assertThat(api.call("PUT", "/v1/rooms/keyless/posts/" + number, "{'text':'new'}").status())
        .isEqualTo(400);
    assertThat(texts("keyless")).containsExactly("kept");
  }

  /** W1852. The edit before it waits for its check, which may begin before this is read. */
  @Test
  void aRequestThatHasWaitedLongErasesNothing() throws IOException {
    assertThat(ApiConnection.LONGEST_WAIT)
        .as("the hook waits a quarter longer, and so would follow a limit that has grown")
        .isLessThanOrEqualTo(TimeUnit.SECONDS.toNanos(7));
    long number = Position.parse(servers.post("queue", "ada", "kept")).offset();
    String edit =
        request("PUT /v1/rooms/queue/posts/" + number, "", "{\"text\":\"slow\",\"key\":\"k\"}");
    String tag = api.call("DELETE", "/v1/rooms/queue/posts").tag();

    assertThat(
            send(
                edit
                    + request(
                        "DELETE /v1/rooms/queue/posts",
                        "If-Match: " + tag + "\r\nConnection: close\r\n",
                        "")))
        .contains(" 429 ");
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
    assertThat(api.callIf("*", "DELETE", room).status()).isEqualTo(400);
    assertThat(api.callIf("\"1\"", "DELETE", post).status()).isEqualTo(400);
    assertThat(api.call("PUT", post + "?author=b", "{'text':'new','key':'k'}").status())
        .isEqualTo(400);
    assertThat(api.call("PUT", room + "/retention?bytes=1", "{}").status()).isEqualTo(400);

    assertThat(texts("parts")).containsExactly("one", "two");
    assertThat(servers.chat().roomsOf("a").join()).containsKey("parts");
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

  private static Erasure erasureOf(String shape, String name) {
    return switch (shape) {
      case "rooms/%s/posts" -> new Erasure.OfPosts(name);
      case "rooms/%s" -> new Erasure.OfRoom(name);
      case "users/%s" -> new Erasure.OfUser(name);
      default -> new Erasure.OfAuthor(name, name);
    };
  }

  /** The user of this name joins the room of this name, gives it limits, posts and reads. */
  private static void use(String name, String text) {
    servers.chat().backend().addMember(name, name, PATIENCE).join();
    api.insist("PUT", "/v1/rooms/" + name + "/retention", "{'seconds':86400}");
    Position position = Position.parse(servers.post(name, name, text));
    servers.chat().backend().markRead(name, name, position).join();
  }

  private static void assertIsSpared(String name) {
    assertThat(texts(name)).containsExactly("later");
    assertThat(api.call("GET", "/v1/rooms/" + name + "/retention").body()).isNotEmpty();
    JsonNode rooms = api.call("GET", "/v1/users/" + name + "/conversations").body();
    assertThat(rooms.at("/conversations/0/room").asString("")).isEqualTo(name);
    assertThat(rooms.at("/conversations/0").has("read")).as("its mark").isTrue();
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
