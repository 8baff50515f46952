package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.chat.Missed;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.gateway.MockBackend.Answer;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a backend is sent is no older than the last answer, and fits what it can take. */
@SuppressWarnings("NullAway.Init")
class LateExportTest {
  private static final Answer YES = new Answer(200, "{'allow':true}");

  @TempDir static Path folder;

  private static MockBackend backend;
  private static Path secret;
  private static DurableServers servers;

  /** The backend has a request, and answers it once this is released. */
  private record Hold(CompletableFuture<Boolean> isReached, CompletableFuture<Boolean> isOver) {
    void await() {
      assertThat(isReached).succeedsWithin(PATIENCE);
    }

    void release() {
      isOver.complete(true);
    }
  }

  @BeforeAll
  static void start() throws IOException {
    backend = new MockBackend();
    secret = Files.writeString(folder.resolve("webhook"), MockBackend.SECRET);
    servers = new DurableServers(folder, webhooks(Webhooks.Type.EXPORT, Webhooks.Type.MISSED));
  }

  @AfterEach
  void mend() {
    backend.answers = _ -> YES;
  }

  @AfterAll
  static void stop() {
    servers.close();
    backend.close();
  }

  /** W2495. */
  @Test
  void aPostThatIsDeletedDuringItsExportIsNotPushed() {
    servers.chat().backend().addMember("away", "lobby", PATIENCE).join();
    Hold export = hold("an insult");
    long number = post("lobby", "an insult");
    export.await();

    assertThat(servers.api.call("DELETE", "/v1/rooms/lobby/posts/" + number).status())
        .isEqualTo(204);
    export.release();
    post("lobby", "sorry");

    await().atMost(PATIENCE).until(() -> pushed("lobby").contains("sorry"));
    assertThat(pushed("lobby")).containsOnly("sorry");
  }

  /** W2495. */
  @Test
  void theLaterPartsOfABatchHaveItsPostsAsTheyNowStand() {
    Hold first = hold("first");
    post("long", "first");
    first.await();
    Hold part = hold("xxx");
    fill("long");
    long deleted = post("long", "a secret");
    long edited = post("long", "wrong");
    first.release();
    part.await();

    servers.api.call("DELETE", "/v1/rooms/long/posts/" + deleted);
    servers.api.call("PUT", "/v1/rooms/long/posts/" + edited, "{'text':'right','key':'k'}");
    part.release();

    await()
        .atMost(PATIENCE)
        .until(() -> exported("long").anyMatch(it -> type(it).equals("edited")));
    assertThat(exported("long").map(it -> it.path("text").asString("")))
        .doesNotContain("a secret", "wrong");
  }

  /** W2495. */
  @Test
  void aNodeThatHasLostARoomSendsNoMoreOfIt() {
    Hold first = hold("first");
    post("moved", "first");
    first.await();
    Hold part = hold("xxx");
    fill("moved");
    post("moved", "a secret");
    first.release();
    part.await();

    var room = servers.chat().room("moved");
    String owner = room.reach().join().node().name();
    var down = new Answer(503, "");
    backend.answers = _ -> down;
    room.moveTo(owner.equals("n0") ? "n1" : "n0").join();
    servers.api.erase("/v1/rooms/moved/posts");
    mend();
    await()
        .atMost(PATIENCE)
        .until(() -> exported("moved").anyMatch(it -> type(it).equals("erased")));
    part.release();
    room.moveTo(owner).join(); // Its next batch follows the old one.
    post("moved", "last");

    await()
        .atMost(PATIENCE)
        .until(() -> exported("moved").anyMatch(it -> it.path("text").asString("").equals("last")));
    assertThat(exported("moved").map(it -> it.path("text").asString("")))
        .doesNotContain("a secret");
  }

  /** W2496. */
  @Test
  void thePushOfALargeRoomComesInRequestsThatCommonServersTake() throws Exception {
    List<String> users = Stream.generate(() -> UUID.randomUUID().toString()).limit(5000).toList();
    String text = "\u0001".repeat(Inbound.MAX_TEXT_LENGTH);
    List<Event.Published<Post>> posts =
        IntStream.rangeClosed(1, 5)
            .mapToObj(
                it ->
                    new Event.Published<>(
                        "news", new Position(1, it), null, new Post("ci", text, 0)))
            .toList();

    webhooks(Webhooks.Type.MISSED)
        .notifier()
        .orElseThrow()
        .onMissed(List.of(new Missed("news", posts, users)));

    assertThat(backend.taken("missed"))
        .allMatch(it -> it.toString().getBytes(UTF_8).length <= 96 << 10);
    List<String> pairs =
        entries("news")
            .flatMap(
                it ->
                    it.path("users")
                        .valueStream()
                        .flatMap(
                            user ->
                                it.path("posts")
                                    .valueStream()
                                    .map(post -> user + " " + post.path("number"))))
            .toList();
    assertThat(pairs.size()).isEqualTo(pairs.stream().distinct().count()).isEqualTo(25_000);
  }

  /** W2497. */
  @Test
  void oneAuthorsSlowChecksLeaveRoomForAnothers() {
    Webhooks hooks = webhooks(Webhooks.Type.POST);
    var isOver = new CompletableFuture<Answer>();
    backend.answers = it -> it.path("user").asString("").equals("bot") ? isOver.join() : YES;
    IntStream.range(0, 1100).forEach(_ -> hooks.checkPost("hall", new Post("bot", "spam", 0)));

    var ruling = hooks.checkPost("hall", new Post("ada", "hello", 0));
    isOver.complete(YES);

    assertThat(ruling).succeedsWithin(PATIENCE).matches(it -> it.isAllowed());
  }

  private static Webhooks webhooks(Webhooks.Type first, Webhooks.Type... others) {
    return new Webhooks(backend.uri(), secret, EnumSet.of(first, others));
  }

  /** It holds the next request that has this text. */
  private static Hold hold(String text) {
    var hold = new Hold(new CompletableFuture<>(), new CompletableFuture<>());
    backend.answers =
        request -> {
          if (request.toString().contains(text) && hold.isReached().complete(true)) {
            hold.isOver().join();
          }
          return YES;
        };
    return hold;
  }

  /** With more than one request takes. */
  private static void fill(String room) {
    IntStream.range(0, 80).forEach(_ -> post(room, "x".repeat(Inbound.MAX_TEXT_LENGTH)));
  }

  private static long post(String room, String text) {
    return Position.parse(servers.post(room, "ada", text)).offset();
  }

  private static Stream<JsonNode> exported(String room) {
    return backend.taken("export").stream()
        .flatMap(it -> it.path("events").valueStream())
        .filter(it -> it.path("room").asString().equals(room));
  }

  private static Stream<JsonNode> entries(String room) {
    return backend.taken("missed").stream()
        .flatMap(it -> it.path("missed").valueStream())
        .filter(it -> it.path("room").asString().equals(room));
  }

  private static List<String> pushed(String room) {
    return entries(room)
        .flatMap(it -> it.path("posts").valueStream())
        .map(it -> it.path("text").asString())
        .toList();
  }
}
