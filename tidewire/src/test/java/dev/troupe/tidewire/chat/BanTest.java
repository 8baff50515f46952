package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** W766. The hook allows only the first join, and that answer is late. */
class BanTest implements Hooks {
  private final CompletableFuture<Boolean> wasAsked = new CompletableFuture<>();
  private final CompletableFuture<Boolean> permission = new CompletableFuture<>();

  @Override
  public CompletableFuture<Boolean> mayJoin(String user, String room) {
    return wasAsked.complete(true) ? permission : CompletableFuture.completedFuture(false);
  }

  @Test
  void aPermissionFromBeforeARemovalDoesNotUndoIt() {
    try (Node node =
        Node.builder()
            .unsafeSingleCopy()
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .start()
            .awaitReady(PATIENCE)) {
      var chat = new Chat(node, new RestartLimit(3, Duration.ofSeconds(1)), Chat.KEEP_POSTS, this);
      chat.enroll("ada", "club").join();
      var ada = new Person(chat, "ada");
      ada.send(new Request.Join(1, "club"));
      assertThat(wasAsked).succeedsWithin(PATIENCE);

      chat.backend().removeMember("ada", "club", PATIENCE).join();
      permission.complete(true);

      assertThat(ada.next(Notice.Answer.class)).isInstanceOf(Notice.Refused.class);
      assertThat(chat.roomsOf("ada").join()).isEmpty();
    }
  }
}
