package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W2461. */
class BlockingHookTest {
  /** It blocks on whatever Ada sends, until it is let go. */
  public static final class SlowForAda implements Hooks {
    final CompletableFuture<Boolean> entered = new CompletableFuture<>();
    final CompletableFuture<Boolean> verdict = new CompletableFuture<>();

    @Override
    public boolean mayPost(String room, Post post) {
      if (!post.author().equals("ada")) {
        return true;
      }
      entered.complete(true);
      return verdict.join();
    }
  }

  @Test
  void aClientGetsItsPostsWhileTheCheckOfItsSignalBlocks() {
    var hooks = new SlowForAda();
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat =
          new Chat(node.awaitReady(PATIENCE), new RestartLimit(5, Duration.ofSeconds(10)), hooks);
      var ada = new Person(chat, "ada", "hall");
      var bob = new Person(chat, "bob", "hall");
      try {
        ada.send(new Request.Signal(1, "hall", "typing"));
        assertThat(hooks.entered).succeedsWithin(PATIENCE);

        bob.say("hall", "hello");

        assertThat(ada.hearUpTo("hello")).containsExactly("hello");
        assertThat(ada.next(Notice.Answer.class))
            .isEqualTo(new Notice.Refused(1, Notice.Refusal.UNAVAILABLE));
      } finally {
        hooks.verdict.complete(true);
      }
    }
  }

  @Test
  void aBurstOfSignalsJustBeforeACloseIsPassedOnWhole() {
    var hooks = new SlowForAda();
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat =
          new Chat(node.awaitReady(PATIENCE), new RestartLimit(5, Duration.ofSeconds(10)), hooks);
      var ada = new Person(chat, "ada", "hall");
      var bob = new Person(chat, "bob", "hall");
      bob.send(new Request.Listen(1, "hall"));
      assertThat(bob.next(Notice.Answer.class)).isEqualTo(new Notice.Done(1));

      IntStream.range(0, 40).forEach(tag -> ada.send(new Request.Signal(tag, "hall", "" + tag)));
      ada.send(new Request.Close());
      assertThat(hooks.entered).succeedsWithin(PATIENCE);
      hooks.verdict.complete(true);

      IntStream.range(0, 40)
          .forEach(tag -> assertThat(bob.next(Notice.Signalled.class).data()).isEqualTo("" + tag));
    }
  }
}
