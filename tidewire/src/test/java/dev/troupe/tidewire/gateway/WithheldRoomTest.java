package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.View;
import dev.troupe.tidewire.chat.Hooks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W19. Ada's phone is on n0, which cannot reach some of her homes, and has been cut off from all
 * for a moment. Her laptop joins a room.
 */
class WithheldRoomTest {
  @TempDir Path folder;

  @Test
  void thePhoneGetsItsPostsWhileOneHomeIsOutOfReach() throws Exception {
    joinOnTheLaptop("post", Set.of("n1", "n2", "n4"), 4);
  }

  @Test
  void whileTwoAreItIsToldThatTheRoomIsOutOfReach() throws Exception {
    joinOnTheLaptop("gap", Set.of("n1", "n3", "n4"), 3, 4);
  }

  private void joinOnTheLaptop(String expected, Set<String> homes, Integer... away)
      throws Exception {
    try (var servers = new StallingServers(folder, 5, Hooks.none())) {
      var node = servers.server(0).node();
      await()
          .atMost(PATIENCE)
          .until(() -> node.cluster().view().orElseThrow().members().size() == 5);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == 4);
      View view = node.cluster().view().orElseThrow();
      Predicate<String> isInReach =
          name -> view.group(view.shardOf(name)).seats().containsAll(List.of("n0", "n1", "n2"));
      String room = name("hall", it -> isInReach.test("room/" + it));
      String user =
          name(
              "ada",
              it ->
                  isInReach.test("user/" + it)
                      && homes.containsAll(node.state().homes("rooms/" + it)));

      servers.stall(PATIENCE, 0, away);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == 4 - away.length);
      servers.stall(PATIENCE, 0, 1, 2, 3, 4);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().isEmpty());
      servers.heal();
      servers.stall(PATIENCE, 0, away);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == 4 - away.length);

      Talker laptop = servers.signIn(1, user);
      Talker phone = servers.signIn(0, user);
      await().atMost(PATIENCE).until(() -> type(laptop.ask("join", room)).equals("done"));
      laptop.say(room, "hello");

      await()
          .atMost(Duration.ofSeconds(5))
          .untilAsserted(() -> assertThat(phone.heard(expected)).isNotEmpty());
    }
  }

  /** The first such name that fits. */
  private static String name(String prefix, Predicate<String> fits) {
    return IntStream.range(0, 100_000)
        .mapToObj(it -> prefix + it)
        .filter(fits)
        .findFirst()
        .orElseThrow();
  }
}
