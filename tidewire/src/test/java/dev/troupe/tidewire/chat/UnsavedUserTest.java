package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Notice.Members;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W37. A member is listed by its user, which must therefore outlive a restart of all nodes. */
class UnsavedUserTest implements Hooks {
  private static final int NODES = 3;

  /** Longer than the ledger tries to write a start. */
  private static final Duration UNTIL_THE_START_HAS_FAILED = Duration.ofSeconds(6);

  @TempDir Path folder;

  private final List<Node> nodes = new ArrayList<>();

  /** The guest lists the room without a join, which would stir it. */
  @Override
  public CompletableFuture<Boolean> mayList(String user, String room, boolean isMember) {
    return CompletableFuture.completedFuture(true);
  }

  @AfterEach
  void stopAll() {
    nodes.parallelStream().forEach(Node::close);
    nodes.clear();
  }

  @Test
  void aMemberWhoFirstSignedInWhileNothingCouldBeSavedIsListedAfterARestart() throws Exception {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    var cluster =
        ClusterFolder.init(folder, IntStream.range(0, NODES).mapToObj(i -> plan(i, port)).toList());
    Chat chat = startAll(cluster);
    nodes.removeLast().close();
    var ada = new Person(chat, "ada");
    Thread.sleep(UNTIL_THE_START_HAS_FAILED); // Nothing shows that.
    start(cluster, NODES - 1);
    await().atMost(PATIENCE).until(() -> join(ada) instanceof Notice.Done);

    stopAll();
    var guest = new Person(startAll(cluster), "guest");

    Notice.Answer list =
        await()
            .atMost(PATIENCE)
            .until(() -> members(guest), it -> it instanceof Members found && found.complete());
    assertThat(list).isEqualTo(new Members(1, List.of("ada"), 1, true));
  }

  private static Notice.Answer join(Person person) {
    person.send(new Request.Join(1, "hall"));
    return person.next(Notice.Answer.class);
  }

  private static Notice.Answer members(Person asker) {
    asker.send(new Request.ListMembers(1, "hall"));
    return asker.next(Notice.Answer.class);
  }

  private static Plan plan(int node, int port) {
    return new Plan("n" + node, new Address("127.0.0." + (11 + node), port), "z", Path.of("d"));
  }

  private Chat startAll(ClusterFolder cluster) {
    List<Chat> chats = IntStream.range(0, NODES).mapToObj(node -> start(cluster, node)).toList();
    nodes.forEach(node -> node.awaitReady(PATIENCE));
    return chats.getFirst();
  }

  private Chat start(ClusterFolder cluster, int index) {
    Node node =
        Node.fromFile(cluster.configuration("n" + index))
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .start();
    nodes.add(node);
    return new Chat(node, RestartLimit.DEFAULT, this);
  }
}
