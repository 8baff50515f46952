package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.node.fixture.StallingProxies;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** L5. A session's grace is for its forwarder alone, which no other node can hold up. */
class GraceTest {
  private static final Duration A_STALL = Duration.ofMillis(1500);
  private static final RestartLimit NO_RESTARTS = new RestartLimit(0, Duration.ofSeconds(10));
  private static final Class<?>[] MESSAGES = Chat.MESSAGES.toArray(Class<?>[]::new);

  /** The forwarder may not be restarted, and rests for longer than any session waits. */
  @Test
  void aSessionWaitsForItsForwarderAndTellsWithinFiveSeconds() {
    try (Node node = Node.builder().unsafeSingleCopy().messages(MESSAGES).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), NO_RESTARTS);
      var ada = new Person(chat, "ada", "hall");
      long began = System.nanoTime();

      node.kill(chat.forwarder("ada").orElseThrow());

      assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Interrupted(Reason.KILLED));
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .isBetween(A_STALL, Duration.ofSeconds(5));
    }
  }

  /** W1671. The cut has taken 3 s to notice, and the forwarder may have died with the news. */
  @Test
  void itDoesNotWaitBesideANodeThatHasFallenSilent(@TempDir Path folder) throws IOException {
    var healed = new CompletableFuture<Boolean>();
    try (var proxies = new StallingProxies(3);
        var nodes = new InJvmCluster().at(proxies::addressOf).init(folder, 3)) {
      for (int index = 0; index < 3; index++) {
        nodes.add(
            nodes
                .builder("n" + index)
                .set("bind", proxies.behind(index))
                .messages(MESSAGES)
                .start());
      }
      nodes.awaitReady(PATIENCE);
      Chat chat = nodes.stream().map(node -> new Chat(node, NO_RESTARTS)).toList().getFirst();
      var ada = new Person(chat, "ada", "hall");
      try {
        proxies.stall(List.of(0, 1), List.of(2), healed);
        await().atMost(PATIENCE).until(chat.parts().disconnections()::hasANodeFallenSilent);
        long began = System.nanoTime();

        nodes.getFirst().kill(chat.forwarder("ada").orElseThrow());

        assertThat(ada.next(Notice.class)).isInstanceOf(Notice.Interrupted.class);
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(A_STALL);
      } finally {
        healed.complete(true);
      }
    }
  }

  @Test
  void aUserThatStaysAwayForLongerThanAStallAndAMoveInterruptsNobody() {
    try (Node node = Node.builder().unsafeSingleCopy().messages(MESSAGES).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), NO_RESTARTS);
      chat.preload("ada", "hall").join();
      var ada = new Person(chat, "ada");
      var host = new Person(chat, "host", "hall");

      node.kill(chat.user("ada").reach().join());

      await().atMost(PATIENCE).during(Duration.ofSeconds(3)).until(ada.notices::isEmpty);
      host.say("hall", "hello");
      assertThat(ada.hearUpTo("hello")).containsExactly("hello");
    }
  }
}
