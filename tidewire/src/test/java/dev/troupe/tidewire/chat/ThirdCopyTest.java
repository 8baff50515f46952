package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.membership.Memberships;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code done} means three disks, also in a group of three of which one is away. */
class ThirdCopyTest {
  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @Test
  void aRemovalAndAJoinOutliveBothDisksThatHadTheirRecord(@TempDir Path folder) throws IOException {
    nodes.init(folder, 4);
    Chat chat = startAll();
    String user = aUserOn(List.of("n0", "n1", "n3"));
    chat.backend().addMember(user, "hall", PATIENCE).join();

    nodes.removeLast().close();
    chat.backend().removeMember(user, "hall", PATIENCE).join();
    chat.backend().addMember(user, "attic", PATIENCE).join();

    assertThat(roomsAfterALoss(folder, user)).containsOnly("attic");
  }

  @Test
  void soDoesAUsersFirstJoin(@TempDir Path folder) throws IOException {
    nodes.init(folder, 4);
    Chat chat = startAll();
    String user = aUserOn(List.of("n0", "n1", "n3"));
    chat.backend().addMember("bob", "hall", PATIENCE).join();

    nodes.removeLast().close();
    chat.backend().addMember(user, "attic", PATIENCE).join();

    assertThat(roomsAfterALoss(folder, user)).containsOnly("attic");
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .alias("later reads need no spares")
        .until(
            () ->
                !nodes
                    .getFirst()
                    .state()
                    .set("spare-stays/replayed", String.class)
                    .read()
                    .join()
                    .isEmpty());
  }

  private Set<String> roomsAfterALoss(Path folder, String user) throws IOException {
    nodes.parallelStream().forEach(Node::close);
    nodes.clear();
    for (String name : List.of("n0", "n1")) {
      Files.move(folder.resolve(name + "/data/logs"), folder.resolve("lost by " + name));
    }
    Chat restarted = startAll();

    return await()
        .atMost(PATIENCE.multipliedBy(2))
        .ignoreExceptions()
        .until(
            () -> {
              nodes.getFirst().acceptLoss();
              return restarted.roomsOf(user).join();
            },
            _ -> true)
        .keySet();
  }

  private String aUserOn(List<String> seats) {
    View view = nodes.getFirst().cluster().view().orElseThrow();
    return IntStream.range(0, 1000)
        .mapToObj(number -> "ada" + number)
        .filter(
            it -> view.group(view.shardOf(Memberships.STAYS_OF + it)).seats().containsAll(seats))
        .findFirst()
        .orElseThrow();
  }

  private Chat startAll() {
    nodes.startAll(node -> node.messages(Chat.MESSAGES.toArray(Class<?>[]::new)));
    nodes.awaitReady(PATIENCE);
    return nodes.stream().map(node -> new Chat(node, RestartLimit.DEFAULT)).toList().getFirst();
  }
}
