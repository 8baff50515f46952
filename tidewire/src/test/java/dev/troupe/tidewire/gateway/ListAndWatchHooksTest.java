package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ListAndWatchHooksTest implements Hooks {
  private final CompletableFuture<Boolean> slowVerdict = new CompletableFuture<>();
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
  public CompletableFuture<Boolean> mayList(String user, String room, boolean isMember) {
    return room.equals("hall") ? Hooks.super.mayList(user, room, isMember) : verdictOn(room);
  }

  @Override
  public CompletableFuture<Boolean> mayWatch(String user, String other) {
    return verdictOn(other);
  }

  @Test
  void byDefaultOnlyMembersListARoom() {
    assertThat(type(server.signIn("ada", "hall").ask("members", "hall"))).isEqualTo("members");
    assertThat(reason(server.signIn("eve").ask("members", "hall"))).isEqualTo("not_in_room");
  }

  @Test
  void aHookOpensAListToStrangersOrClosesItToMembers() {
    Talker ada = server.signIn("ada", "secret", "broken", "slow");

    assertThat(type(ada.ask("members", "public"))).isEqualTo("members");
    assertThat(reason(ada.ask("members", "secret"))).isEqualTo("forbidden");
    assertThat(reason(ada.ask("members", "broken"))).isEqualTo("unavailable");
    assertThat(reason(ada.ask("members", "slow"))).isEqualTo("unavailable");
    assertThat(slowVerdict).as("the hook's own future").isNotDone();
  }

  /** W2499. */
  @Test
  void aListThatWasAllowedToAMemberIsNotSentOnceItIsOut() {
    Talker ada = server.signIn("ada", "slow");
    ada.send(Map.of("type", "members", "id", 99, "room", "slow"));
    assertThat(type(ada.ask("leave", "slow"))).isEqualTo("done");

    slowVerdict.complete(true);

    assertThat(reason(ada.answerTo(99))).isEqualTo("unavailable");
  }

  @Test
  void aHookForbidsAWatch() {
    Talker ada = server.signIn("ada");

    assertThat(reason(watch(ada, "secret"))).isEqualTo("forbidden");
    assertThat(reason(watch(ada, "broken"))).isEqualTo("unavailable");
    assertThat(List.of(watch(ada, "public"))).isEqualTo(ada.heard("presence"));
  }

  @Test
  void anUnwatchEndsAWatchWhoseVerdictIsStillOpen() {
    Talker ada = server.signIn("ada");
    ada.send(Map.of("type", "watch", "user", "slow"));
    ada.send(Map.of("type", "unwatch", "user", "slow"));
    ada.ask("members", "public");

    slowVerdict.complete(true);

    assertThat(List.of(watch(ada, "public"))).isEqualTo(ada.heard("presence"));
  }

  private CompletableFuture<Boolean> verdictOn(String name) {
    return switch (name) {
      case "broken" -> throw new IllegalStateException("A hook's own bug");
      case "slow" -> slowVerdict;
      default -> CompletableFuture.completedFuture(name.equals("public"));
    };
  }

  private static JsonNode watch(Talker watcher, String user) {
    watcher.send(Map.of("type", "watch", "user", user));
    return watcher.first(message -> message.path("user").asString().equals(user));
  }

  private static String reason(JsonNode answer) {
    return answer.path("reason").asString();
  }
}
