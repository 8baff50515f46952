package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2612. A session that lives does not show that its client gets anything. */
class BrokenLinkTest {
  private final Queue<String> pushed = new ConcurrentLinkedQueue<>();
  private final AtomicInteger failuresLeft = new AtomicInteger(1);

  @Test
  void aMemberWhoseClientDoesNotAnswerGetsAPushThoughTheFirstFails(@TempDir Path folder) {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node =
        Node.builder().unsafeSingleCopy().dataFolder(folder).messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT, Chat.KEEP_POSTS, push());
      var ada = new Person(chat, "ada", "hall");
      var bob = new Person(chat, "bob", "hall");
      var _ = new Person(chat, "cy", "hall");
      await().atMost(PATIENCE).until(() -> chat.sessionsNotYetPresent() == 0);
      await().atMost(PATIENCE).until(() -> bob.positions.containsKey("hall"));
      ada.connected = CompletableFuture::new;

      assertThat(bob.say("hall", "hello")).isInstanceOf(Notice.Accepted.class);

      await().atMost(PATIENCE).until(() -> !pushed.isEmpty());
      assertThat(pushed).containsOnly("ada");
    }
  }

  private Hooks push() {
    return new Hooks() {
      @Override
      public Optional<Missed.Notifier> notifier() {
        return Optional.of(all -> onMissed(all));
      }
    };
  }

  private void onMissed(List<Missed> all) {
    if (failuresLeft.getAndDecrement() > 0) {
      throw new IllegalStateException("The backend is down");
    }
    all.forEach(missed -> pushed.addAll(missed.users()));
  }
}
