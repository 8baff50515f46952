package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.view.Address;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * L5. A stall of up to 1.5 s must pass without a signal, also if it holds up a user that is being
 * moved or restarted. That takes up to 0.3 s of its own.
 */
class GraceTest {
  private static final Duration A_STALL_AND_A_MOVE = Duration.ofMillis(1500 + 300);
  private static final RestartLimit NO_RESTARTS = new RestartLimit(0, Duration.ofSeconds(10));
  private static final Class<?>[] MESSAGES = Chat.MESSAGES.toArray(Class<?>[]::new);

  /** The user may not be restarted, and rests for longer than any session waits. */
  @Test
  void aSessionWaitsForItsUserThroughAStallAndAMoveAndTellsWithinFiveSeconds() {
    try (Node node = Node.builder().unsafeSingleCopy().messages(MESSAGES).start()) {
      killAUserAndTimeTheNews(node, new Chat(node.awaitReady(PATIENCE), NO_RESTARTS), "hall");
    }
  }

  @Test
  void soItDoesWhileAMemberHasBeenAwayForLong(@TempDir Path folder) throws Exception {
    timeTheNewsAfterALoss(folder, Duration.ofMillis(5500), GraceTest::takingLossesForSilent);
  }

  @Test
  void soItDoesJustAfterTheLossOfAMember(@TempDir Path folder) throws Exception {
    timeTheNewsAfterALoss(folder, Duration.ZERO, node -> node);
  }

  /** The loss has nothing to do with this user, but shortens the wait all the same. */
  @Test
  @KnownBug(value = "L5", race = true)
  void orJustAfterOneHasFallenSilent(@TempDir Path folder) throws Exception {
    timeTheNewsAfterALoss(folder, Duration.ZERO, GraceTest::takingLossesForSilent);
  }

  private static Node takingLossesForSilent(Node node) {
    UnaryOperator<NodeEvent> silent =
        event ->
            event instanceof NodeEvent.Down ? new NodeEvent.Down(event.node(), "", false) : event;
    InvocationHandler handler =
        (_, called, arguments) ->
            called.getName().equals("subscribe")
                ? called.invoke(node.cluster(), arguments[0], silent)
                : called.invoke(node.cluster(), arguments);
    Object cluster =
        Proxy.newProxyInstance(
            Cluster.class.getClassLoader(), new Class<?>[] {Cluster.class}, handler);
    return Detour.of(Node.class, node, "cluster", _ -> cluster);
  }

  private static void timeTheNewsAfterALoss(
      Path folder, Duration sinceTheLoss, UnaryOperator<Node> asSeenByChat) throws Exception {
    int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
    List<Plan> plans =
        IntStream.range(0, 4)
            .mapToObj(
                it -> new Plan("n" + it, new Address("127.0.0.1" + it, port), "z", Path.of("d")))
            .toList();
    var cluster = ClusterFolder.init(folder, plans);
    var nodes = new ArrayList<Node>();
    var chats = new ArrayList<Chat>();
    try {
      for (Plan plan : plans) {
        nodes.add(Node.fromFile(cluster.configuration(plan.name())).messages(MESSAGES).start());
        chats.add(new Chat(asSeenByChat.apply(nodes.getLast()), NO_RESTARTS));
      }
      nodes.forEach(node -> node.awaitReady(PATIENCE));
      await().atMost(PATIENCE).until(chats.getFirst()::reachesAllNodes);
      nodes.removeLast().close();
      await().atMost(PATIENCE).until(() -> !chats.getFirst().reachesAllNodes());
      Thread.sleep(sinceTheLoss);

      killAUserAndTimeTheNews(nodes.getFirst(), chats.getFirst());
    } finally {
      nodes.parallelStream().forEach(Node::close);
    }
  }

  private static void killAUserAndTimeTheNews(Node node, Chat chat, String... rooms) {
    var ada = new Person(chat, "ada", rooms);
    Pid<?> user = chat.user("ada").reach().join();
    long began = System.nanoTime();

    node.kill(user);

    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Interrupted(Reason.KILLED));
    assertThat(Duration.ofNanos(System.nanoTime() - began))
        .isBetween(A_STALL_AND_A_MOVE, Duration.ofSeconds(5));
  }
}
