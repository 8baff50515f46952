package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Kept;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.state.Subscription;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** N1052. A subscription ends with its process, so a move cannot wait for that. */
class MovingSubscriberTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  sealed interface Message {}

  record Subscribe(Pid<String> reply) implements Message {}

  record Changed() implements Message {}

  @TempDir private static Path folder;
  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @Test
  void anEntityThatAwaitsTheEndOfItsOwnSubscriptionHasNoWorkLeft() {
    nodes
        .init(folder.resolve("open"), 3)
        .startAll(node -> node.messages(Message.class))
        .awaitReady(PATIENCE);
    List<Kept<Message>> handles =
        nodes.stream()
            .map(node -> node.<Message>keepAlive("fan", _ -> subscriber(node)).get("ada"))
            .toList();
    Kept<Message> fan = handles.getFirst();
    String home = fan.call(Subscribe::new, PATIENCE);
    CompletableFuture<Reason> end = nodes.getFirst().whenDown(fan.reach().join());

    // It is false until the nodes know who hosts the kind.
    await()
        .atMost(PATIENCE)
        .until(() -> fan.moveTo(home.equals("n1") ? "n2" : "n1").exceptionally(_ -> true).join());

    assertThat(end).succeedsWithin(PATIENCE).isEqualTo(Kept.MOVED);
  }

  @Test
  void butItHasOnceThatSubscriptionIsClosed() {
    nodes
        .init(folder.resolve("closed"), 3)
        .startAll(node -> node.messages(Message.class))
        .awaitReady(PATIENCE);
    List<Kept<Message>> handles =
        nodes.stream()
            .map(node -> node.<Message>keepAlive("fan", _ -> leaver(node)).get("ada"))
            .toList();
    Kept<Message> fan = handles.getFirst();

    CompletableFuture<String> reply = fan.ask(Subscribe::new, PATIENCE);
    var _ = fan.stop();

    assertThat(reply).succeedsWithin(PATIENCE).isEqualTo("closed");
  }

  private static Behavior<Message> leaver(Node node) {
    return (self, message) -> {
      if (message instanceof Subscribe(var reply)) {
        Subscription subscription =
            node.state().set("news", String.class).subscribe(self.pid(), _ -> new Changed());
        var later = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);
        self.onComplete(subscription.ended().thenApplyAsync(_ -> "closed", later), reply::send);
        subscription.close();
      }
    };
  }

  private static Behavior<Message> subscriber(Node node) {
    return (self, message) -> {
      if (message instanceof Subscribe(var reply)) {
        Subscription subscription =
            node.state().set("news", String.class).subscribe(self.pid(), _ -> new Changed());
        self.onComplete(subscription.ended(), _ -> {});
        reply.send(node.id().name());
      }
    };
  }
}
