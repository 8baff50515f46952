package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Placement;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.lease.Lease;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** W8. A {@code sign_in} is answered with "signed_in, or a close". */
class CutOffNodeTest {
  @Test
  void aNodeThatReachesNoOtherSendsANewClientElsewhere(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    try (var servers = new Servers(folder, 3)) {
      servers.signIn(1, "ada", "hall").close();
      servers.node(1).pause(); // To node 0, that is the same as being cut off.
      servers.node(2).pause();
      Thread.sleep(Duration.ofSeconds(6));

      Talker ada =
          Talker.connect(servers.uri(0)).offer(servers.tokens.sign("ada", Talker.TOKEN_LIFE));

      await("any frame, or a close")
          .atMost(Duration.ofSeconds(30))
          .until(() -> !ada.isOpen() || !ada.heard().isEmpty());
      assertThat(ada.heard()).isEmpty();
      assertThat(ada.closeCode()).isEqualTo(1013);
    }
  }

  /** W3060. A node without its disk cannot be admitted while the third is away. */
  @Test
  void soDoesOneThatReachesOnlyANodeThatIsNotAdmitted(@TempDir Path folder) throws Exception {
    try (var servers = new StallingServers(folder, 3, Hooks.none())) {
      servers.signIn(0, "ada", "hall").close();
      var cluster = servers.server(0).node().cluster();
      List.of(1, 2).forEach(node -> servers.server(node).close());
      await().atMost(PATIENCE).until(() -> cluster.reachable().isEmpty());
      Files.move(folder.resolve("cluster/n1/data"), folder.resolve("lost"));
      servers.startAgain(1);
      await().atMost(PATIENCE).until(() -> cluster.reachable().size() == 1);

      Talker ada = servers.connect(0).offer(servers.token("ada"));

      await().atMost(Duration.ofSeconds(18)).until(() -> !ada.isOpen()); // All end by 30 s.
      assertThat(ada.heard()).isEmpty();
      assertThat(ada.closeCode()).isEqualTo(1013);
    }
  }

  /** W3061 and W3062. */
  @Test
  void aSlowNodesClientsCountAndACutOffOneListsNoMembers(@TempDir Path folder) throws Exception {
    try (var servers = new StallingServers(folder, 3, Hooks.none())) {
      servers.signIn(1, "ada", "hall");
      var backend = servers.server(0).chat().backend();
      Callable<Map<String, Integer>> count = () -> backend.sessionsOf(List.of("ada")).join();
      await().atMost(PATIENCE).until(count, Map.of("ada", 1)::equals);

      servers.stall(Duration.ofMillis(1400), 0, 1);
      assertThat(count.call()).containsEntry("ada", 1);

      servers.stall(PATIENCE, 0, 1, 2);
      await().atMost(PATIENCE).until(servers.server(0).node().cluster()::reachable, List::isEmpty);
      assertThat(backend.listMembers("hall"))
          .failsWithin(PATIENCE)
          .withThrowableOfType(ExecutionException.class);
    }
  }

  /** W695. The node is removed long before it has sent them away. */
  @Test
  void itSendsItsOldClientsAwayTooAndNoDisconnectIsConfirmedBefore(@TempDir Path folder)
      throws Exception {
    try (var servers = new StallingServers(folder, 5, Hooks.none(), Duration.ofSeconds(10))) {
      Talker eve = servers.signIn(4, "eve", "hall");
      var backend = servers.server(1).chat().backend();

      servers.stall(PATIENCE.multipliedBy(2), 4, 0, 1, 2, 3);
      await().atMost(PATIENCE).until(() -> backend.disconnect("eve").join().isEmpty());

      assertThat(eve.isOpen()).isFalse();
      assertThat(eve.closeCode()).isEqualTo(1013);
      servers.server(4).close(); // Or else it would learn of its removal, and fail.
    }
  }

  /** W2494. Its timers stand still, while the others come to take it to have no clients. */
  @Test
  void soDoesOneThatWasPausedForAsLong(@TempDir Path folder) throws Exception {
    try (var servers = new Servers(folder, 3)) {
      Talker eve = servers.signIn(2, "eve", "hall");

      servers.node(2).pause();
      Thread.sleep(Lease.LOST_AFTER.plusSeconds(5));
      servers.node(2).resume();

      assertThat(eve.closeCode()).isEqualTo(1013);
    }
  }

  @Test
  void twoNodesOfThreeSignInAndDeliverAndAChangeThatTheyRefuseInterruptsNobody(@TempDir Path folder)
      throws Exception {
    try (var servers = new StallingServers(folder, 3, Hooks.none())) {
      Talker host = servers.signIn(0, "host", "hall");
      servers.signIn(2, "ada", "hall").close();
      servers.server(0).chat().room("hall").moveTo("n0").join();
      servers.stall(PATIENCE.multipliedBy(2), 2, 0, 1);

      assertThat(Talker.type(host.ask("join", "attic"))).isIn("unconfirmed", "refused");
      await()
          .atMost(PATIENCE)
          .until(() -> servers.server(0).node().cluster().reachable().size() == 1);
      assertThat(Talker.type(host.ask("join", "cellar"))).isEqualTo("refused");
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(
              () -> servers.server(1).chat().user("ada").reach().join().node().name(),
              node -> !node.equals("n2"));
      Talker ada = servers.signIn(1, "ada");
      ada.first("live");
      host.say("hall", "still here");

      ada.hear("still here");
      assertThat(host.heard("interrupted")).isEmpty();
    }
  }

  @Test
  void soDoesOneThatReachesAllButTheNodeOfItsClerk(@TempDir Path folder) throws Exception {
    try (var servers = new StallingServers(folder, 5, Hooks.none())) {
      servers.server(1).chat().user("ada").start(Placement.NEAR_CALLER).join();
      servers.server(2).chat().room("hall").start(Placement.NEAR_CALLER).join();
      Talker laptop = servers.signIn(1, "ada", "hall");
      servers.stall(PATIENCE, 0, 1);

      Talker ada = Talker.connect(servers.server(0).gateway().uri()).offer(servers.token("ada"));

      await("a sign-in")
          .atMost(Duration.ofSeconds(20))
          .until(
              () -> {
                laptop.ask("join", "hall"); // So her clerk goes on running there.
                return !ada.heard("live").isEmpty();
              });
      laptop.say("hall", "still here");
      ada.hear("still here");
    }
  }
}
