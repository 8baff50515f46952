package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.gateway.ApiCaller.Response;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A post or an edit that its sender has given up changes nothing later. */
@SuppressWarnings("NullAway.Init")
class HeldTextsTest {
  @TempDir static Path folder;

  private static DurableServers servers;
  private static ApiCaller api;

  @BeforeAll
  static void start() throws IOException {
    servers = new DurableServers(folder, Hooks.none());
    api = servers.api;
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  /** W1854. */
  @Test
  void aLaterEditNeedsTheTagOfTheLastOrAPositionBeyondIt() {
    String post = "/v1/rooms/tags/posts/" + numberOfAPost("tags");
    assertThat(api.call("PUT", post, "{'text':'two','key':'a'}").status()).isEqualTo(200);

    Response untagged = api.call("PUT", post, "{'text':'three','key':'b'}");
    Response tagged = api.callIf(untagged.tag(), "PUT", post, "{'text':'three','key':'b'}");
    Response held = api.callIf(untagged.tag(), "PUT", post, "{'text':'held','key':'c'}");

    assertThat(List.of(untagged, tagged, held))
        .map(Response::status)
        .containsExactly(428, 200, 412);
    assertThat(textsOf("tags")).containsExactly("three");
    String next = "{'text':'four','key':'d','after':'" + tagged.text("position") + "'}";
    assertThat(api.call("PUT", post, next).status()).isEqualTo(200);
  }

  /** W1854. */
  @Test
  void anEditThatIsHeldUpAfterItsPostWasReadUndoesNoLaterOne() {
    long number = numberOfAPost("steps");
    var edit = new Request.Edit(0, "steps", number, "held", null, "a", null);
    var step = servers.chat().parts().corrections().prepare(null, edit, 0).join();
    api.call("PUT", "/v1/rooms/steps/posts/" + number, "{'text':'later','key':'b'}");

    assertThat(step.take(null).join()).isInstanceOf(Notice.Refused.class);
    assertThat(textsOf("steps")).containsExactly("later");
  }

  /** W1854. Nobody is behind the first connection any more, so it answers no ping. */
  @Test
  void norDoesOneOnAConnectionThatItsClientHasGivenUp() throws IOException {
    Talker present = servers.signIn(2, "ada", "sockets");
    long number = numberOfAPost("sockets");
    String edit = "'type':'edit','room':'sockets','number':" + number + ",'text':'%s','key':'%1$s'";
    try (var old = new Socket()) {
      RawClient.connect(old, servers.uriOf(1));
      RawClient.sendJson(old, "{'type':'sign_in','token':'" + servers.tokenOf("ada") + "'}");
      RawClient.textUpTo(old, "\"live\"");
      assertThat(type(present.request(edit.formatted("two")))).isEqualTo("accepted");
      assertThat(type(present.request(edit.formatted("three")))).isEqualTo("accepted");

      RawClient.sendJson(old, "{'id':99," + edit.formatted("held") + "}");

      assertThat(RawClient.textUpTo(old, "\"id\":99")).contains("unavailable");
    }
    assertThat(textsOf("sockets")).containsExactly("three");
  }

  /** W663. A room in memory never knows that it has all keys, and so is like one that is old. */
  @Test
  void aPostWhoseKeyMayHaveBeenDroppedNeedsATag(@TempDir Path own) throws Exception {
    String posts = "/v1/rooms/spam/posts";
    String post = "{'author':'bot','text':'buy','key':'a'}";
    assertThat(api.call("POST", posts, post).status()).as("in a new room").isEqualTo(200);
    Path key = Files.writeString(own.resolve("key"), "k".repeat(32));
    try (var lone = LoneServer.start(own, Hooks.none());
        var server =
            new ServerApi(lone.server().chat(), key, new InetSocketAddress("127.0.0.1", 0))) {
      var brief = new ApiCaller(server.uri(), "Bearer " + Files.readString(key));

      Response held =
          await()
              .atMost(PATIENCE)
              .until(() -> brief.call("POST", posts, post), it -> it.status() < 429);

      assertThat(held.status()).isEqualTo(428);
      assertThat(brief.call("GET", posts).body().path("posts")).isEmpty();
      assertThat(brief.callIf(held.tag(), "POST", posts, post).text("repeat")).isEqualTo("false");
      assertThat(brief.call("POST", posts, post).text("repeat")).isEqualTo("true");
      assertThat(brief.callIf("\"7\"", "POST", posts, post).status()).isEqualTo(400);
    }
  }

  /** W3066. */
  @Test
  void aFirstAdditionOfAUserWhoWasErasedNeedsATag() {
    String member = "/v1/rooms/lobby/members/gone";
    String former = "/v1/rooms/former/members/gone";
    String removed = api.call("DELETE", former).tag();
    api.erase("/v1/users/gone");
    assertThat(api.callIf(removed, "PUT", former).status()).as("an earlier tag").isEqualTo(412);

    Response held = api.call("PUT", member);

    assertThat(held.status()).isEqualTo(428);
    assertThat(api.callIf(held.tag(), "PUT", member).status()).isEqualTo(204);
    assertThat(type(servers.signIn(1, "gone").ask("join", "attic"))).isEqualTo("done");
  }

  /** The post is one that its sender gave up before the erasure. */
  @Test
  @KnownBug("W3066")
  void norDoesANewPostThatAProxyHasHeldOutlastAnErasure() {
    String held = "{'author':'ada','text':'secret'}";
    api.erase("/v1/rooms/closed");

    api.call("POST", "/v1/rooms/closed/posts", held);

    assertThat(textsOf("closed")).isEmpty();
  }

  private static long numberOfAPost(String room) {
    return Position.parse(servers.post(room, "ada", "one")).offset();
  }

  private static List<String> textsOf(String room) {
    return api.call("GET", "/v1/rooms/" + room + "/posts").body().findValuesAsString("text");
  }
}
