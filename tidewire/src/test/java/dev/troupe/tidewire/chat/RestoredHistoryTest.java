package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** T897. A member has joined in an epoch that a restore has lost. */
class RestoredHistoryTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final List<Node> nodes = new ArrayList<>();
  private final InJvmCluster cluster;

  RestoredHistoryTest(@TempDir Path folder) {
    cluster = new InJvmCluster().init(folder, 3);
  }

  @Test
  void postsThatMayBeFromBeforeTheJoinAreToldAsLost() {
    post(start(node -> node), "before");
    stop();
    cluster.names().forEach(name -> cluster.builder(name).cluster("restored").markRestored());
    Chat chat = start(node -> node.cluster("restored"));
    post(chat, "after");
    var joinedAt = new Position(7, 2);

    History<Post> newest = chat.history("hall", null, 9, joinedAt).join();

    assertThat(newest.messages()).map(it -> it.message().text()).containsExactly("after");
    assertThat(newest.more()).isTrue();
    assertThat(chat.history("hall", newest.messages().getFirst().position(), 9, joinedAt).join())
        .isEqualTo(new History<>(List.of(), false, true, true));
  }

  @AfterEach
  void stop() {
    nodes.parallelStream().forEach(Node::close);
    nodes.clear();
  }

  private Chat start(UnaryOperator<NodeBuilder> changes) {
    var chats = new ArrayList<Chat>();
    for (String name : cluster.names()) {
      nodes.add(
          changes
              .apply(cluster.builder(name))
              .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
              .start());
      chats.add(new Chat(nodes.getLast(), RestartLimit.DEFAULT, Chat.KEEP_POSTS, Hooks.none()));
    }
    nodes.forEach(node -> node.awaitReady(PATIENCE));
    return chats.getFirst();
  }

  private static void post(Chat chat, String text) {
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                chat.backend().publish("hall", new Post("ada", text, 0), text).join()
                    instanceof Receipt.Accepted);
  }
}
