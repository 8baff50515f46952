package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.suite.Cores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The times that it takes to notice two faults must not add up. */
@Cores(4)
class TwoFaultsTest {
  private static final Duration JUST_BEFORE_IT_IS_NOTICED = Duration.ofMillis(2600);

  /** A durable room that is back so soon gives no signal. */
  private static final Duration QUIET_RETURN = Duration.ofMillis(3500);

  @Test
  void aClientIsToldOrServedWithinFiveSecondsThoughItsUsersNodeFailsJustAfterItsRooms(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    try (var servers = new Servers(folder, 5)) {
      Talker ada = liveInTheHall(servers);

      servers.node(1).pause();
      long pausedAt = System.nanoTime();
      Thread.sleep(JUST_BEFORE_IT_IS_NOTICED);
      servers.node(2).pause();
      Thread.sleep(QUIET_RETURN.minusNanos(System.nanoTime() - pausedAt));
      ada.post("hall", "back");

      JsonNode news = ada.first(it -> isSignal(it) || it.path("text").asString().equals("back"));
      assertThat(Duration.ofNanos(System.nanoTime() - pausedAt)).isLessThan(Duration.ofSeconds(5));
      servers.node(2).resume();
      servers.node(1).resume();
      if (isSignal(news)) {
        await().atMost(PATIENCE).until(() -> ada.heard("live").size() > 1);
      }
      await()
          .atMost(PATIENCE)
          .until(() -> type(ada.post("hall", "again", "retried")).equals("accepted"));
      ada.hear("again");
      assertThat(ada.numbersHeard()).isSorted().doesNotHaveDuplicates();
    }
  }

  @Test
  void itIsToldWithinFiveSecondsIfItsRoomCannotReturn(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    try (var servers = new Servers(folder, 5)) {
      Talker ada = liveInTheHall(servers);

      servers.node(1).pause();
      long pausedAt = System.nanoTime();
      Thread.sleep(JUST_BEFORE_IT_IS_NOTICED);
      servers.node(2).pause();
      servers.node(3).pause();

      ada.first(TwoFaultsTest::isSignal);
      assertThat(Duration.ofNanos(System.nanoTime() - pausedAt)).isLessThan(Duration.ofSeconds(5));
      servers.node(3).resume();
      servers.node(2).resume();
      servers.node(1).resume();
      await().atMost(PATIENCE).until(() -> ada.heard("live").size() > 1);
    }
  }

  /** A room and a user start on the node that first needs them, here 1 and 2. */
  private static Talker liveInTheHall(Servers servers) {
    servers.signIn(1, "founder", "hall").say("hall", "open");
    servers.signIn(2, "ada", "hall");
    Talker ada = servers.signIn(0, "ada");
    ada.first("live");
    return ada;
  }

  private static boolean isSignal(JsonNode message) {
    return Set.of("gap", "interrupted").contains(type(message));
  }
}
