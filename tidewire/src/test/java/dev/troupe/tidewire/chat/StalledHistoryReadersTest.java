package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.session.WaitingPages;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W642. */
class StalledHistoryReadersTest {
  private static final int POSTS = 13;
  private static final String TEXT = "€".repeat(4000);

  @Test
  void pagesBeyondTheBudgetAreDroppedOldestFirst() {
    try (Node node =
        Node.builder()
            .unsafeSingleCopy()
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .start()
            .awaitReady(PATIENCE)) {
      var chat = new Chat(node, RestartLimit.DEFAULT, Chat.KEEP_POSTS, Hooks.none());
      var author = new Person(chat, "author", "hall");
      IntStream.range(0, POSTS).forEach(_ -> author.say("hall", TEXT));
      int tooMany = 2 + (int) (WaitingPages.MOST_BYTES / (2L * POSTS * TEXT.length()));
      var readsAgain = new CompletableFuture<Boolean>();
      List<Person> readers =
          IntStream.range(0, tooMany)
              .mapToObj(it -> stall(chat, "reader " + it, readsAgain))
              .toList();
      readsAgain.complete(true);

      assertThat(readers.getFirst().next(Notice.Answer.class))
          .isEqualTo(new Notice.Refused(1, Notice.Refusal.OVERLOADED));
      assertThat(readers.getLast().next(Notice.History.class).posts()).hasSize(POSTS);
    }
  }

  private static Person stall(Chat chat, String user, CompletableFuture<?> until) {
    chat.preload(user, "hall").join();
    var reader = new Person(chat, user);
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(PATIENCE)
        .until(() -> reader.events.stream().anyMatch(Event.Live.class::isInstance));
    var hasItsPage = new Semaphore(0);
    reader.beforeCapacity =
        () -> {
          hasItsPage.release();
          until.join();
        };
    reader.send(new Request.History(1, "hall", null, POSTS));
    hasItsPage.acquireUninterruptibly();
    return reader;
  }
}
