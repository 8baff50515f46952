package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.forwarder.FromUser;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * L2. A room that has fallen behind answers a busy poster's posts all at once, while its session is
 * held up for a moment.
 */
class BurstOfReceiptsTest {
  private static final int POSTS = 6000;

  private final CompletableFuture<Boolean> roomMayGoOn = new CompletableFuture<>();
  private final Hooks hooks =
      new Hooks() {
        @Override
        public CompletableFuture<Ruling> checkPost(String room, Post post) {
          if (!post.text().equals("first")) {
            roomMayGoOn.join(); // It holds up the room.
          }
          return CompletableFuture.completedFuture(Ruling.ALLOWED);
        }
      };

  @Test
  void thatDoesNotOverflowItsSession() {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT, hooks);
      var ada = new Person(chat, "ada", "hall", "attic");
      var host = new Person(chat, "host", "hall", "attic");
      ada.say("hall", "first");
      for (int tag = 1; tag <= POSTS; tag++) {
        ada.send(new Request.Say(tag, "hall", "post", null, System.nanoTime()));
        if (tag % 1000 == 0) { // Its answer shows that the session has taken up those before.
          ada.session().call(FromUser.Mark::new, PATIENCE);
        }
      }

      ada.hearUpTo("first");
      ada.reading = new CompletableFuture<>();
      host.say("attic", "first");
      await().atMost(PATIENCE).until(() -> ada.reading.getNumberOfDependents() > 0);
      roomMayGoOn.complete(true);
      await().atMost(PATIENCE).until(() -> host.say("hall", "last") instanceof Notice.Accepted);
      ada.reading.complete(null);

      await().atMost(PATIENCE).until(() -> ada.failure.isDone() || ada.notices.size() == POSTS);
      assertThat(ada.failure).as("the end of her session").isNotDone();
    }
  }
}
