package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.membership.Memberships;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W19. Ada's phone is on n0, which cannot reach some seats of her record, and has been cut off from
 * all for a moment. Her laptop joins a room.
 */
class WithheldRoomTest {
  @TempDir Path folder;
  private boolean keepsLeftRooms;

  @Test
  void thePhoneGetsItsPostsWhileOneSeatIsOutOfReach() throws Exception {
    joinOnTheLaptop(Set.of("n1", "n2", "n4"), 4);
  }

  @Test
  void andWhileTwoAre() throws Exception {
    joinOnTheLaptop(Set.of("n1", "n3", "n4"), 3, 4);
  }

  /** W31. To n0 all seats were long away together, and one is not back. */
  @Test
  void thePhoneGetsThemAmongSixNodesAfterALongCutThatHealsButForOneLink() throws Exception {
    joinOnTheLaptop(6, Duration.ofSeconds(3), Set.of("n1", "n2", "n4"), 4);
  }

  /** W31. To n0 two seats were away while it had the third in reach. Her clerk reaches all. */
  @Test
  void andIfThatLinkFailedSecondsAfterTheOthers() throws Exception {
    joinAfterAStaggeredCut(1);
  }

  @Test
  void alsoIfHerClerkRunsOnThePhonesNode() throws Exception {
    joinAfterAStaggeredCut(0);
  }

  @Test
  void aPhoneThatKeepsItsLeftRoomsGetsThemEvenThen() throws Exception {
    keepsLeftRooms = true;
    joinAfterAStaggeredCut(0);
  }

  private void joinAfterAStaggeredCut(int nodeOfClerk) throws Exception {
    try (var servers = new StallingServers(folder, 6, Hooks.none())) {
      var node = servers.server(0).node();
      await()
          .atMost(PATIENCE)
          .until(() -> node.cluster().view().orElseThrow().members().size() == 6);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == 5);
      String room = name("hall", it -> isInReach(node, "room/" + it));
      String user = userWith(node, Set.of("n1", "n2", "n4"));

      servers.stall(PATIENCE, 0, 1, 2, 3, 5);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == 1);
      servers.stall(PATIENCE, 0, 1, 2, 3, 4, 5);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().isEmpty());
      servers.heal();
      servers.stall(PATIENCE, 0, 4);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == 4);

      Talker first =
          keepsLeftRooms
              ? servers.connect(nodeOfClerk).remember(servers.token(user), Map.of(), Map.of())
              : servers.signIn(nodeOfClerk, user);
      Talker second = servers.signIn(1 - nodeOfClerk, user);
      Talker phone = nodeOfClerk == 0 ? first : second;
      servers.server(nodeOfClerk).chat().user(user).reach().join();
      joinAndPost(nodeOfClerk == 0 ? second : first, room, phone);
    }
  }

  private void joinOnTheLaptop(Set<String> seats, Integer... away) throws Exception {
    joinOnTheLaptop(5, Duration.ZERO, seats, away);
  }

  private void joinOnTheLaptop(int nodes, Duration cutOff, Set<String> seats, Integer... away)
      throws Exception {
    int inReach = nodes - 1 - away.length;
    try (var servers = new StallingServers(folder, nodes, Hooks.none())) {
      var node = servers.server(0).node();
      await()
          .atMost(PATIENCE)
          .until(() -> node.cluster().view().orElseThrow().members().size() == nodes);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == nodes - 1);
      String room = name("hall", it -> isInReach(node, "room/" + it));
      String user = userWith(node, seats);

      servers.stall(PATIENCE, 0, away);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == inReach);
      servers.stall(PATIENCE, 0, IntStream.range(1, nodes).boxed().toArray(Integer[]::new));
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().isEmpty());
      Thread.sleep(cutOff);
      servers.heal();
      servers.stall(PATIENCE, 0, away);
      await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == inReach);

      Talker laptop = servers.signIn(1, user);
      Talker phone = servers.signIn(0, user);
      joinAndPost(laptop, room, phone);
    }
  }

  private static void joinAndPost(Talker laptop, String room, Talker phone) {
    await().atMost(PATIENCE).until(() -> type(laptop.ask("join", room)).equals("done"));
    laptop.say(room, "hello");

    await()
        .atMost(Duration.ofSeconds(5))
        .untilAsserted(() -> assertThat(phone.heard("post")).isNotEmpty());
  }

  private static String userWith(Node node, Set<String> seats) {
    View view = node.cluster().view().orElseThrow();
    return name(
        "ada",
        it ->
            isInReach(node, Memberships.STAYS_OF + it)
                && view.group(view.shardOf(Memberships.STAYS_OF + it)).seats().containsAll(seats));
  }

  private static boolean isInReach(Node node, String name) {
    View view = node.cluster().view().orElseThrow();
    return view.group(view.shardOf(name)).seats().containsAll(List.of("n0", "n1", "n2"));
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
