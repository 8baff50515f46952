package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W5. Ada's client keeps its last position in the rooms that she has left. */
class LeftRoomsTest {
  private final StallingServers servers;
  private final Talker host;
  private final Talker ada;
  private final Position joinedAt;
  private final Map<String, String> inTheHall;

  LeftRoomsTest(@TempDir Path folder) throws IOException {
    servers = new StallingServers(folder, 3, Hooks.none());
    host = servers.signIn(0, "host", "hall");
    host.say("hall", "open");
    ada = signIn(Map.of(), Map.of());
    assertThat(type(ada.ask("join", "hall"))).isEqualTo("done");
    joinedAt = Position.parse(ada.first("live").path("position").asString());
    host.say("hall", "once");
    inTheHall = Map.of("hall", ada.hear("once").path("position").asString());
    assertThat(type(ada.ask("leave", "hall"))).isEqualTo("done");
  }

  @AfterEach
  void stop() throws IOException {
    servers.close();
  }

  @Test
  void anImportAfterTheLeaveGivesTheNextConnectionNoPostTwice() {
    ada.close();
    importHer();

    assertThat(postsUpToANewOne(signIn(Map.of(), inTheHall))).containsExactly("new");
  }

  @Test
  void norTheSameConnectionAfterManyOtherLeaves() {
    for (int room = 0; room < 20; room++) {
      assertThat(type(ada.ask("join", "room" + room))).isEqualTo("done");
      assertThat(type(ada.ask("leave", "room" + room))).isEqualTo("done");
    }
    importHer();

    assertThat(postsUpToANewOne(ada)).containsExactly("once", "new");
  }

  @Test
  void norOneThatIsToldOfTheLeaveAsItComesBack() {
    Talker back = signIn(inTheHall, Map.of());
    back.first("left");
    importHer();

    assertThat(postsUpToANewOne(back)).containsExactly("new");
  }

  @Test
  void aRoomThatIsJoinedAgainBeginsAtThatJoinWithoutAGap() {
    host.say("hall", "not for her");
    assertThat(type(ada.ask("join", "hall"))).isEqualTo("done");
    host.say("hall", "missed");

    Talker back = signIn(Map.of(), inTheHall);

    assertThat(postsUpToANewOne(back)).containsExactly("missed", "new");
    assertThat(back.heard("gap")).isEmpty();
  }

  @Test
  void aForgedPositionGetsAGapAndNothingFromBeforeTheJoin() {
    assertThat(type(ada.ask("join", "hall"))).isEqualTo("done");
    host.say("hall", "missed");

    for (long epoch : List.of(joinedAt.epoch(), joinedAt.epoch() + 1)) {
      Talker back =
          signIn(Map.of(), Map.of("hall", new Position(epoch, Long.MAX_VALUE).toString()));
      back.first("live");
      assertThat(back.first("gap").path("lost").asBoolean()).isTrue();
      assertThat(texts(back)).containsExactly("missed");
    }
  }

  @Test
  void aGarbledOneIsRefused() {
    Talker back = servers.connect(1);
    back.send(Map.of("type", "sign_in", "token", servers.token("ada"), "left", Map.of("a", "b")));

    assertThat(back.first("error").path("message").asString()).contains("'left'");
  }

  @Test
  void soIsAGarbledCursor() {
    Talker back = servers.connect(1);
    back.send(Map.of("type", "sign_in", "token", servers.token("ada"), "cursor", "1-"));

    assertThat(back.first("error").path("message").asString()).contains("'cursor'");
  }

  @Test
  void aCursorDoesWithoutTheMap() {
    String before = ada.first("signed_in").path("cursor").asString();
    String after = ada.first("left").path("cursor").asString();
    assertThat(type(ada.ask("join", "hall"))).isEqualTo("done");

    assertThat(postsUpToANewOne(signInWith(after))).containsExactly("new");
    host.say("hall", "last");
    Talker behind = signInWith(before);
    behind.hear("last");
    assertThat(texts(behind)).containsExactly("once", "new", "last");
  }

  private Talker signInWith(String cursor) {
    Talker back = servers.connect(1);
    back.send(Map.of("type", "sign_in", "token", servers.token("ada"), "cursor", cursor));
    return back;
  }

  private Talker signIn(Map<String, String> positions, Map<String, String> left) {
    return servers.connect(1).remember(servers.token("ada"), positions, left);
  }

  /** An import may read all that is retained, but is not sent again what it has had. */
  private void importHer() {
    servers.server(0).chat().enroll("ada", "hall").join();
  }

  private List<String> postsUpToANewOne(Talker talker) {
    host.say("hall", "new");
    talker.hear("new");
    return texts(talker);
  }

  private static List<String> texts(Talker talker) {
    return talker.heard("post").stream().map(post -> post.path("text").asString()).toList();
  }
}
