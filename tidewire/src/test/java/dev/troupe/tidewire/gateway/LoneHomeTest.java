package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Hooks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W5. Among six nodes, Ada's user runs on n0, and two of her homes are n4 and n5. */
class LoneHomeTest {
  private StallingServers servers;
  private Node node;
  private String user;
  private String room;
  private Talker ada;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    servers = new StallingServers(folder, 6, Hooks.none());
    node = servers.server(0).node();
    await().atMost(PATIENCE).until(() -> node.cluster().view().orElseThrow().members().size() == 6);
    await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == 5);
    room = name("hall", it -> staysInReach("room/" + it));
    user =
        name(
            "ada",
            it ->
                staysInReach("user/" + it)
                    && node.state().homes("rooms/" + it).containsAll(List.of("n4", "n5")));
    ada = servers.signIn(0, user, room);
  }

  @AfterEach
  void stop() throws IOException {
    servers.close();
  }

  @Test
  void leftIsToldOnlyOnceASecondHomeHasTheLeave() throws InterruptedException {
    cutTwoHomesOffFrom(0, 1, 2, 3);
    Thread.sleep(Duration.ofMillis(5200)); // They have long been away.

    assertThat(type(ada.ask("leave", room))).isEqualTo("unconfirmed");
    Talker laptop = servers.signIn(1, user); // It waits for 5 s of the doubt, and no longer.
    assertThat(laptop.first("signed_in").path("rooms").toString()).contains(room);
    assertThat(ada.heard("left")).isEmpty();

    servers.heal();
    ada.first("left");
    laptop.first("left");
  }

  @Test
  void alsoByALaterRunOfTheUser() {
    cutTwoHomesOffFrom(0, 1, 2, 3);
    Server home = servers.server(0);
    home.chat().roomsOf(user).remove(room).retrying(PATIENCE).join();
    await().atMost(PATIENCE).until(() -> home.chat().roomsOf(user).read().join().isEmpty());

    node.kill(home.chat().user(user).reach().join());

    await().atMost(PATIENCE).until(() -> !ada.isOpen() || !ada.heard("left").isEmpty());
    assertThat(ada.heard("left")).isEmpty();
    Talker back = servers.resume(1, user, ada.positions());
    servers.heal();
    back.first("left");
  }

  /** The session's node reaches all homes, but it is the user that reads them. */
  @Test
  void aRoomWithoutAPositionIsNotTakenOnTheWordOfOneHome() {
    ada.say(room, "once");
    cutTwoHomesOffFrom(0);

    Talker other = servers.resume(1, user, Map.of());

    assertThat(other.first("signed_in").path("rooms").toString()).doesNotContain(room);
    servers.heal();
    other.hear("once");
  }

  @Test
  void aLeaveOfAWithheldRoomIsNotDoneWhileTheUserStaysInIt() throws InterruptedException {
    cutTwoHomesOffFrom(0, 1, 2, 3);
    Thread.sleep(Duration.ofMillis(5200)); // They have long been away.
    Talker phone = servers.resume(1, user, Map.of());
    assertThat(phone.first("signed_in").path("rooms").toString()).doesNotContain(room);

    assertThat(type(phone.ask("leave", room))).isEqualTo("unconfirmed");

    servers.heal();
    ada.first("left");
    phone.first("left");
  }

  private void cutTwoHomesOffFrom(Integer... others) {
    servers.stall(PATIENCE, List.of(4, 5), List.of(others));
    await().atMost(PATIENCE).until(() -> node.cluster().reachable().size() == 3);
  }

  private boolean staysInReach(String name) {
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
