package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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
