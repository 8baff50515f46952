package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.gateway.ApiCaller.Response;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** W691 and W1240. To a node, a request that a proxy has held is like one that is sent late. */
class MemberTagsTest {
  private static final String KEY = "k".repeat(32);
  private static final String EVE = "/v1/rooms/board/members/eve";

  private final LoneServer lone;
  private final ServerApi server;
  private final ApiCaller api;

  MemberTagsTest(@TempDir Path folder) throws IOException {
    lone = LoneServer.start(folder, Hooks.none());
    Path key = Files.writeString(folder.resolve("key"), KEY);
    server = new ServerApi(lone.server().chat(), key, new InetSocketAddress("127.0.0.1", 0));
    api = new ApiCaller(server.uri(), "Bearer " + KEY);
  }

  @AfterEach
  void stop() {
    server.close();
    lone.close();
  }

  @Test
  void aDeleteWithoutATagUndoesNoAddition() {
    String added = api.call("PUT", EVE).tag();

    Response held = api.call("DELETE", EVE);

    assertThat(held).extracting(Response::status, Response::tag).containsExactly(428, added);
    assertThat(held.text("reason")).isEqualTo("needs_tag");
    assertThat(members()).containsExactly("eve");
    assertThat(api.callIf(added, "DELETE", EVE).status()).isEqualTo(204);
    assertThat(members()).isEmpty();
  }

  @Test
  void norTheUsersOwnJoin() {
    lone.signIn("eve", "board");

    assertThat(api.call("DELETE", EVE).status()).isEqualTo(428);
    assertThat(members()).containsExactly("eve");
  }

  @ParameterizedTest
  @ValueSource(strings = {EVE, EVE + "?history=all"})
  void aPutWithoutATagUndoesNoLeave(String target) {
    assertThat(type(lone.signIn("eve", "board").ask("leave", "board"))).isEqualTo("done");

    Response held = api.call("PUT", target);

    assertThat(held.status()).isEqualTo(428);
    assertThat(members()).isEmpty();
    assertThat(api.callIf(held.tag(), "PUT", target).status()).isEqualTo(204);
    assertThat(members()).containsExactly("eve");
  }

  @Test
  void whatUndoesNothingNeedsNoTag() {
    api.erase(EVE.replace("board", "hall"));

    assertThat(api.call("PUT", EVE).status()).as("a first addition").isEqualTo(204);
    assertThat(api.call("PUT", EVE).status()).as("its repeat").isEqualTo(204);
    api.erase(EVE);
    assertThat(api.call("DELETE", EVE).status()).as("a removal's repeat").isEqualTo(204);
  }

  @Test
  void aHeldTryWithATagUndoesNoLaterChange() {
    String added = api.call("PUT", EVE).tag();
    String removed = api.callIf(added, "DELETE", EVE).tag();
    String again = api.callIf(removed, "PUT", EVE).tag();

    assertThat(api.callIf(added, "DELETE", EVE).status()).isEqualTo(412);
    assertThat(api.callIf(again, "DELETE", EVE).status()).isEqualTo(204);
    assertThat(api.callIf(removed, "PUT", EVE).status()).isEqualTo(412);
    assertThat(members()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/rooms/board/members/bob", "/v1/rooms/hall/members/eve"})
  void theTagOfAnotherUserOrRoomUndoesNoRemoval(String other) {
    api.call("DELETE", EVE);
    String foreign = api.call("DELETE", other).tag();

    assertThat(api.callIf(foreign, "PUT", EVE).status()).isEqualTo(412);
    assertThat(members()).isEmpty();
  }

  private List<String> members() {
    JsonNode users = api.call("GET", "/v1/rooms/board/members").body().required("users");
    return users.valueStream().map(JsonNode::asString).toList();
  }
}
