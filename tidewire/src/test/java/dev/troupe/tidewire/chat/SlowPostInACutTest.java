package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.node.fixture.StallingProxies;
import dev.troupe.process.supervision.RestartLimit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hook that holds a post stands in for the queues of a saturated node. */
class SlowPostInACutTest {
  private static final String ROOM = "hall";
  private static final int NODES = 3;

  /** A post has been seen to wait so long. */
  private static final Duration WAIT = Duration.ofMillis(3600);

  @TempDir Path folder;

  private final StallingProxies proxies = new StallingProxies(NODES);
  private final InJvmCluster nodes = new InJvmCluster();
  private final List<Chat> chats = new ArrayList<>();
  private final CompletableFuture<Boolean> isHeld = new CompletableFuture<>();
  private final CompletableFuture<Boolean> goesOn = new CompletableFuture<>();
  private final CompletableFuture<Boolean> healed = new CompletableFuture<>();

  SlowPostInACutTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    goesOn.complete(true);
    healed.complete(true);
    nodes.parallelStream().forEach(Node::close);
    proxies.close();
  }

  @Test
  @KnownBug(value = "W855", race = true)
  void aClientBeyondTheCutIsToldWithinFiveSecondsOfThePost() throws InterruptedException {
    startCluster();
    chats.getFirst().room(ROOM).start(Placement.NEAR_CALLER).join();
    var host = new Person(chats.getFirst(), "host", ROOM);
    var ada = new Person(chats.getLast(), "ada", ROOM);

    long madeAt = System.nanoTime();
    host.send(new Request.Say(1, ROOM, "slow", null, madeAt));
    assertThat(isHeld).succeedsWithin(PATIENCE);
    Thread.sleep(WAIT);
    ada.events.clear();
    ada.notices.clear();
    proxies.stall(List.of(0, 1), List.of(2), healed);
    goesOn.complete(true);

    host.hearUpTo("slow");
    await().atMost(PATIENCE).until(() -> !ada.events.isEmpty() || !ada.notices.isEmpty());
    assertThat(Duration.ofNanos(System.nanoTime() - madeAt)).isLessThan(Duration.ofSeconds(5));
  }

  private void startCluster() {
    var hooks =
        new Hooks() {
          @Override
          public CompletableFuture<Ruling> checkPost(String room, Post post) {
            isHeld.complete(true);
            goesOn.join(); // It holds up the room.
            return CompletableFuture.completedFuture(Ruling.ALLOWED);
          }
        };
    nodes.at(proxies::addressOf).init(folder, NODES);
    for (int node = 0; node < NODES; node++) {
      nodes.add(
          nodes
              .builder("n" + node)
              .set("bind", proxies.behind(node))
              .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
              .start());
    }
    for (Node node : nodes) {
      chats.add(new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT, hooks));
    }
  }
}
