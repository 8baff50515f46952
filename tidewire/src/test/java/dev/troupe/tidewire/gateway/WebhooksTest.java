package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.gateway.MockBackend.Answer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A backend that has no Java checks, archives, and learns who is online and who was not. */
@SuppressWarnings("NullAway.Init")
class WebhooksTest {
  private static final Answer YES = new Answer(200, "{'allow':true}");

  @TempDir static Path folder;

  private static MockBackend backend;
  private static Path secret;
  private static DurableServers servers;

  @BeforeAll
  static void start() throws IOException {
    backend = new MockBackend();
    secret = Files.writeString(folder.resolve("webhook"), MockBackend.SECRET + "\n");
    servers =
        new DurableServers(
            folder, new Webhooks(backend.uri(), secret, EnumSet.allOf(Webhooks.Type.class)));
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

  @Test
  void eachCheckIsAskedAndARefusedPostHasItsReason() {
    Talker ada = servers.signIn(1, "ada", "hall");
    backend.answers = _ -> new Answer(200, "{'allow':false,'reason':'No links, please'}");

    JsonNode refusal = ada.request("'type':'post','room':'hall','text':'żółw','data':{'a':1}");
    var ofTheApi = servers.api.call("POST", "/v1/rooms/hall/posts", "{'author':'bot','text':'hi'}");
    ada.send("{\"type\":\"watch\",\"user\":\"bob\"}");

    assertThat(refusal.path("message").asString()).isEqualTo("No links, please");
    assertThat(ofTheApi.status()).isEqualTo(403);
    assertThat(ofTheApi.text("message")).isEqualTo("No links, please");
    assertThat(
            List.of(
                refusal,
                ada.ask("join", "vault"),
                ada.ask("members", "hall"),
                ada.request("'type':'signal','room':'hall','data':7"),
                ada.first("watch_refused")))
        .allMatch(it -> it.path("reason").asString().equals("forbidden"));
    assertThat(List.of("post", "join", "list", "signal", "watch"))
        .flatMap(backend::taken)
        .map(it -> it.toString().replace('"', '\''))
        .contains(
            "{'type':'post','user':'ada','room':'hall','text':'żółw','data':{'a':1}}",
            "{'type':'join','user':'ada','room':'vault'}",
            "{'type':'list','user':'ada','room':'hall','member':true}",
            "{'type':'signal','user':'ada','room':'hall','data':7}",
            "{'type':'watch','user':'ada','other':'bob'}");
  }

  @Test
  void theBackendDecidesWhoChangesAPostAndIsToldOfIt() {
    Talker author = servers.signIn(1, "author", "desk");
    Talker editor = servers.signIn(2, "editor", "desk");
    String about = "'room':'desk','number':" + author.say("desk", "draft");
    backend.answers =
        it ->
            it.path("user").asString("").equals("author") && it.has("post")
                ? new Answer(200, "{'allow':false}")
                : YES;

    assertThat(author.request("'type':'delete'," + about).path("reason").asString())
        .isEqualTo("forbidden");
    assertThat(Talker.type(editor.request("'type':'edit','text':'final','key':'k'," + about)))
        .isEqualTo("accepted");

    assertThat(backend.taken("edit").getLast().at("/post/text").asString()).isEqualTo("draft");
    assertThat(backend.taken("post").getLast().path("user").asString()).isEqualTo("author");
    await()
        .atMost(Talker.PATIENCE)
        .until(() -> backend.taken("export").toString().contains("\"type\":\"edited\""));
  }

  @Test
  void nothingButAPlainYesLetsAPostThrough() {
    Talker bob = servers.signIn(2, "bob", "strict");

    for (Answer odd :
        List.of(
            new Answer(500, "{'allow':true}"),
            new Answer(302, ""),
            new Answer(200, ""),
            new Answer(200, "<html>"),
            new Answer(200, "{'allow':'true'}"),
            new Answer(200, "{'allow':true,'pad':'" + "x".repeat(100_000) + "'}"))) {
      backend.answers = _ -> odd;
      assertThat(bob.post("strict", "hello", "k").path("reason").asString())
          .isEqualTo("unavailable");
    }
    assertThat(
            servers
                .api
                .call("POST", "/v1/rooms/strict/posts", "{'author':'bot','text':'hi'}")
                .status())
        .isEqualTo(503);
    mend();

    assertThat(bob.post("strict", "hello", "k").path("repeat").asBoolean(true)).isFalse();
  }

  @Test
  void anExportThatIsDownLosesNothing() {
    var refused = new AtomicInteger();
    backend.answers =
        event ->
            type(event).equals("export") && refused.incrementAndGet() > 0
                ? new Answer(503, "")
                : YES;
    List<String> positions =
        IntStream.range(0, 10).mapToObj(it -> servers.post("ledger", "cy", "line " + it)).toList();
    await().atMost(PATIENCE).until(() -> refused.get() > 1);
    mend();

    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(exported("ledger"))
                    .map(it -> it.path("position").asString())
                    .isEqualTo(positions));
    assertThat(exported("ledger"))
        .allMatch(it -> type(it).equals("post") && it.path("time").asLong() > 0);
  }

  @Test
  void theBackendLearnsWhoIsOnlineAndWhoWasOfflineForAPost() {
    List.of("away", "here", "writer")
        .forEach(user -> servers.api.call("PUT", "/v1/rooms/push/members/" + user));
    servers.signIn(1, "here");
    servers.signIn(2, "here");
    await().atMost(PATIENCE).until(() -> connections("here") == 2);
    backend.answers = event -> type(event).equals("post") ? YES : new Answer(503, "");

    servers.post("push", "writer", "first");
    servers.api.call("PUT", "/v1/rooms/push/members/late");
    servers.post("push", "writer", "second");
    mend();

    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(missed("push"))
                    .containsExactlyInAnyOrder("away: first", "away: second", "late: second"));
    assertThat(connections("away")).isZero();
    assertThat(servers.api.call("GET", "/v1/rooms/push/members?online=true").body().path("online"))
        .map(JsonNode::asString)
        .containsExactly("here");
  }

  @Test
  void anAddressThatIsNotOneOfHttpIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new Webhooks(
                    URI.create("backend:8000/chat"), secret, EnumSet.of(Webhooks.Type.POST)))
        .withMessageContaining("https://");
  }

  private static int connections(String user) {
    return servers
        .api
        .call("GET", "/v1/users/" + user + "/connections")
        .body()
        .path("connections")
        .asInt();
  }

  private static List<JsonNode> exported(String room) {
    return backend.taken("export").stream()
        .flatMap(it -> it.path("events").valueStream())
        .filter(it -> it.path("room").asString().equals(room))
        .distinct()
        .toList();
  }

  private static List<String> missed(String room) {
    return backend.taken("missed").stream()
        .flatMap(it -> it.path("missed").valueStream())
        .filter(it -> it.path("room").asString().equals(room))
        .flatMap(
            it ->
                it.path("users")
                    .valueStream()
                    .flatMap(
                        user ->
                            it.path("posts")
                                .valueStream()
                                .map(
                                    post -> user.asString() + ": " + post.path("text").asString())))
        .distinct()
        .toList();
  }
}
