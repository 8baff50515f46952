package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class SignalsTest implements Hooks {
  private LoneServer server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    server = LoneServer.start(folder, this);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Override
  public boolean mayPost(String room, Post post) {
    if (room.equals("broken")) {
      throw new IllegalStateException("A hook's own bug");
    }
    return !room.equals("news");
  }

  @Test
  void aSignalReachesOnlyThoseWhoListenJustThenAndTakesNoNumber() {
    Talker ada = server.signIn("ada", "hall");
    Talker early = server.signIn("early", "hall");
    Talker late = server.signIn("late", "hall");
    Talker deaf = server.signIn("deaf", "hall");
    long before = ada.say("hall", "before");

    assertThat(type(early.ask("listen", "hall"))).isEqualTo("done");
    assertThat(type(signal(ada, "hall", "{'typing':true}"))).isEqualTo("done");
    early.first("signal");
    late.ask("listen", "hall");
    signal(ada, "hall", "2");

    assertThat(early.first("signal"))
        .hasToString(
            "{'type':'signal','room':'hall','author':'ada','data':{'typing':true}}"
                .replace('\'', '"'));
    assertThat(late.first("signal").path("data").asInt()).isEqualTo(2);
    assertThat(ada.say("hall", "after")).isEqualTo(before + 1);
    deaf.hear("after");
    assertThat(deaf.heard("signal")).isEmpty();
  }

  @Test
  void listeningEndsWithAnUnlistenOrALeave() {
    Talker ada = server.signIn("ada", "hall");
    Talker bored = server.signIn("bored", "hall");
    Talker gone = server.signIn("gone", "hall");
    List.of(bored, gone, ada).forEach(each -> each.ask("listen", "hall"));

    bored.send(Map.of("type", "unlisten", "room", "hall"));
    bored.ask("members", "hall");
    gone.ask("leave", "hall");
    gone.ask("join", "hall");
    signal(ada, "hall", "1");
    ada.first("signal");
    ada.say("hall", "after");

    for (Talker each : List.of(bored, gone)) {
      each.hear("after");
      assertThat(each.heard("signal")).isEmpty();
    }
  }

  @Test
  void onlyMembersListenAndOnlyThoseWhoMayPostSignal() {
    Talker ada = server.signIn("ada", "news", "broken");

    assertThat(reason(ada.ask("listen", "hall"))).isEqualTo("not_in_room");
    assertThat(reason(signal(ada, "hall", "1"))).isEqualTo("not_in_room");
    assertThat(reason(signal(ada, "broken", "1"))).isEqualTo("unavailable");
    assertThat(reason(signal(ada, "news", "1"))).isEqualTo("forbidden");
    assertThat(reason(signal(ada, "news", "null"))).isEqualTo("invalid");
  }

  @Test
  void aConnectionListensToOnlySoManyRooms() {
    Talker ada = server.signIn("ada", "one more");
    for (int i = 0; i < Chat.MAX_LISTENED; i++) {
      ada.ask("join", "room " + i);
      assertThat(type(ada.ask("listen", "room " + i))).isEqualTo("done");
    }

    assertThat(reason(ada.ask("listen", "one more"))).isEqualTo("too_many_rooms");
    assertThat(type(ada.ask("listen", "room 0"))).isEqualTo("done");
    ada.ask("leave", "room 0");
    assertThat(type(ada.ask("listen", "one more"))).isEqualTo("done");
  }

  private static JsonNode signal(Talker from, String room, String data) {
    return from.request("'type':'signal','room':'" + room + "','data':" + data);
  }

  private static String reason(JsonNode answer) {
    return answer.path("reason").asString();
  }
}
