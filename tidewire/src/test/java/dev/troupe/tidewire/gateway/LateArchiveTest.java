package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.NodeId;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Missed;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2592. An archive is added to a chat that has had only push. */
class LateArchiveTest implements Hooks {
  private final List<String> archived = new CopyOnWriteArrayList<>();
  private final AtomicInteger refusalsLeft = new AtomicInteger(2);
  private final Path folder;
  private final Tokens tokens;
  private boolean hasArchive;

  LateArchiveTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
  }

  @Override
  public Optional<Missed.Notifier> notifier() {
    return Optional.of(_ -> {});
  }

  @Override
  public Optional<Exporter<Post>> exporter() {
    return hasArchive ? Optional.of(new Archive()) : Optional.empty();
  }

  @Test
  void itGetsTheKeptPostsThoughItFailsAtFirst() {
    Server pushing = start();
    try (var server = new LoneServer(pushing, tokens);
        Talker ada = server.signIn("ada", "hall")) {
      ada.say("hall", "a");
      ada.say("hall", "b");
      await().atMost(PATIENCE).until(() -> !pushedAlone(pushing.node()).isEmpty());
    }

    hasArchive = true;
    Server archiving = start();
    try (var _ = new LoneServer(archiving, tokens)) {
      await().atMost(PATIENCE).until(() -> pushedAlone(archiving.node()).isEmpty());

      assertThat(archived).containsExactly("a", "b");
    }
  }

  /** It ignores the ordinary export, which has the posts too if their mark was not stored yet. */
  private final class Archive implements Exporter<Post> {
    @Override
    public void export(List<Event<Post>> events) {}

    @Override
    public void exportAgain(List<Event<Post>> events) {
      if (refusalsLeft.getAndDecrement() > 0) {
        throw new IllegalStateException("a failure that the test has asked for");
      }
      events.forEach(it -> archived.add(((Event.Published<Post>) it).message().text()));
    }
  }

  private static Set<NodeId> pushedAlone(Node node) {
    return node.state().set("pushed-without-an-archive", NodeId.class).read().join();
  }

  private Server start() {
    Server server =
        Server.start(
            Node.builder().dataFolder(folder.resolve("data")).unsafeSingleCopy(),
            tokens,
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT,
            node -> new Chat(node, Server.RESTARTS, Chat.KEEP_POSTS, this));
    server.node().awaitReady(PATIENCE);
    return server;
  }
}
