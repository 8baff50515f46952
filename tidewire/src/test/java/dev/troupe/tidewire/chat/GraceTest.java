package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * L5. A stall of up to 1.5 s must pass without a signal, also if it holds up a user that is being
 * moved or restarted. That takes up to 0.3 s of its own.
 */
class GraceTest {
  private static final Duration A_STALL_AND_A_MOVE = Duration.ofMillis(1500 + 300);

  /** The user may not be restarted, and rests for longer than any session waits. */
  @Test
  void aSessionWaitsForItsUserThroughAStallAndAMoveAndTellsWithinFiveSeconds() {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), new RestartLimit(0, Duration.ofSeconds(10)));
      var ada = new Person(chat, "ada", "hall");
      Pid<?> user = chat.user("ada").reach().join();
      long began = System.nanoTime();

      node.kill(user);

      assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Interrupted(Reason.KILLED));
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .isBetween(A_STALL_AND_A_MOVE, Duration.ofSeconds(5));
    }
  }
}
