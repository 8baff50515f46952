package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Placement;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Hooks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A user or a forwarder that has crashed too often rests for 10 s. */
class GivenUpUserTest {
  /** L8. Nothing but its own node knew of it. */
  @Test
  void aUserWhoseNodeIsDeployedWhileItIsGivenUpIsStillListed(@TempDir Path folder)
      throws Exception {
    try (var servers = new StallingServers(folder, 5, Hooks.none())) {
      Talker host = servers.signIn(0, "host", "hall");
      Server home = servers.server(1);
      home.chat().user("ada").start(Placement.NEAR_CALLER).join();
      servers.signIn(1, "ada", "hall").close();
      giveUpAda(home);

      home.node().drain().join();
      servers.restart(1);

      JsonNode list =
          await()
              .atMost(PATIENCE)
              .pollInterval(Duration.ofMillis(200))
              .until(() -> host.ask("members", "hall"), it -> it.path("complete").asBoolean(false));
      assertThat(list.path("users").toString()).contains("ada");
    }
  }

  /** W28. The news that a fetch is delayed comes while the session is interrupted. */
  @Test
  void roomsBeyondACutKeepNoOtherFromCatchingUpAfterTheRest(@TempDir Path folder) throws Exception {
    try (var servers = new StallingServers(folder, 5, Hooks.none())) {

      String[] far = IntStream.range(0, 8).mapToObj(it -> "far " + it).toArray(String[]::new);
      Talker host = servers.signIn(4, "host", "hall");
      Talker stranger = servers.signIn(2, "stranger", far);
      servers.signIn(3, "ada", "hall");
      servers.signIn(3, "ada", far);
      Stream.of(far).forEach(room -> stranger.say(room, "missed"));
      servers.stall(PATIENCE.multipliedBy(2), 1, 2);
      Talker ada = servers.resume(1, "ada", Map.of());
      ada.first("live");

      giveUpHerForwarder(servers.server(1));
      ada.first("interrupted");
      host.say("hall", "meanwhile");

      ada.hear("meanwhile");
    }
  }

  /** The client was told {@code interrupted}, and that stands for each room until it is live. */
  @Test
  void aRoomBeyondACutStaysInterruptedUntilTheHealAndLosesNothing(@TempDir Path folder)
      throws Exception {
    try (var servers = new StallingServers(folder, 5, Hooks.none())) {

      servers.server(2).chat().room("far").start(Placement.NEAR_CALLER).join();
      Talker stranger = servers.signIn(2, "stranger", "far");
      servers.signIn(3, "ada", "far");
      stranger.say("far", "missed");
      servers.stall(PATIENCE.multipliedBy(2), 1, 2);
      Talker ada = servers.resume(1, "ada", Map.of());

      giveUpHerForwarder(servers.server(1));
      ada.first("interrupted");
      await().atMost(PATIENCE).until(() -> ada.heard("signed_in").size() >= 2);
      stranger.say("far", "meanwhile");
      await().during(Duration.ofSeconds(2)).until(() -> ada.heard("live").isEmpty());
      servers.heal();

      ada.first("live");
      ada.hear("meanwhile");
      assertThat(ada.heard("post"))
          .extracting(post -> post.path("text").asString())
          .containsExactly("missed", "meanwhile");
      assertThat(ada.heard("gap")).noneMatch(gap -> gap.path("lost").asBoolean());
    }
  }

  private static void giveUpHerForwarder(Server server) {
    for (int crash = 0; crash <= Server.RESTARTS.restarts(); crash++) {
      Pid<?> forwarder =
          await()
              .atMost(PATIENCE)
              .pollInterval(Duration.ofMillis(2))
              .until(() -> server.chat().forwarder("ada").orElseThrow(), server.node()::isAlive);
      server.node().kill(forwarder);
      server.node().whenDown(forwarder).join();
    }
  }

  private static void giveUpAda(Server home) {
    for (int crash = 0; crash <= Server.RESTARTS.restarts(); crash++) {
      Pid<?> user =
          await()
              .atMost(PATIENCE)
              .pollInterval(Duration.ofMillis(2))
              .until(() -> home.chat().user("ada").reach().join(), home.node()::isAlive);
      home.node().kill(user);
    }
    await().atMost(PATIENCE).until(() -> isResting(home));
  }

  private static boolean isResting(Server home) {
    return home.chat().user("ada").reach().handle((_, failure) -> failure != null).join();
  }
}
