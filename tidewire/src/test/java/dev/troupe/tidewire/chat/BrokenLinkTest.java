package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W2612. A session that lives does not show that its client gets anything. */
class BrokenLinkTest {
  private final Map<Position, CompletableFuture<List<String>>> pushed = new ConcurrentHashMap<>();
  private final AtomicInteger failuresLeft = new AtomicInteger(1);
  private volatile boolean hangs;

  @Test
  void aMemberWhoseClientDoesNotAnswerGetsAPushThoughTheFirstFails(@TempDir Path folder) {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node =
        Node.builder().unsafeSingleCopy().dataFolder(folder).messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT, Chat.KEEP_POSTS, push());
      List.of("ada", "bob", "cy").forEach(user -> chat.enroll(user, "hall").join());
      var ada = new Person(chat, "ada");
      var bob = new Person(chat, "bob");
      var _ = new Person(chat, "cy");
      await().atMost(PATIENCE).until(() -> chat.sessionsNotYetPresent() == 0);
      ada.connected = CompletableFuture::new;

      // A node that is slow to vouch for its sessions has all of them told of, which is allowed.
      await()
          .atMost(PATIENCE.multipliedBy(2))
          .untilAsserted(() -> assertThat(pushedForAPostBy(bob)).containsOnly("ada"));
    }
  }

  /**
   * W3064. The backend refuses every push that has the room "bad", and may leave the first
   * unanswered.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPushThatIsRefusedHoldsUpNoOtherRooms(boolean hangs, @TempDir Path folder) {
    this.hangs = hangs;
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node =
        Node.builder().unsafeSingleCopy().dataFolder(folder).messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT, Chat.KEEP_POSTS, push());
      List.of("bad", "hall").forEach(room -> chat.enroll("ada", room).join());
      var ada = new Person(chat, "ada");
      await().atMost(PATIENCE).until(() -> chat.sessionsNotYetPresent() == 0);
      ada.connected = CompletableFuture::new;

      var posts = new ArrayList<Position>();
      for (int round = 0; round < 20; round++) {
        post(chat, "bad");
        posts.add(post(chat, "hall"));
      }

      posts.forEach(
          it ->
              assertThat(pushedFor(it))
                  .succeedsWithin(PATIENCE.multipliedBy(hangs ? 6 : 1))
                  .isEqualTo(List.of("ada")));
    }
  }

  private static Position post(Chat chat, String room) {
    return await()
        .atMost(PATIENCE)
        .until(
            () ->
                chat.backend().publish(room, new Post("bot", "hi", 0), null).join()
                        instanceof Receipt.Accepted it
                    ? Optional.of(it.position())
                    : Optional.<Position>empty(),
            Optional::isPresent)
        .orElseThrow();
  }

  private List<String> pushedForAPostBy(Person author) throws Exception {
    return author.say("hall", "hello") instanceof Notice.Accepted accepted
        ? pushedFor(accepted.position()).get(PATIENCE.toSeconds(), TimeUnit.SECONDS)
        : List.of();
  }

  private CompletableFuture<List<String>> pushedFor(Position post) {
    return pushed.computeIfAbsent(post, _ -> new CompletableFuture<>());
  }

  private Hooks push() {
    return new Hooks() {
      @Override
      public Optional<Missed.Notifier> notifier() {
        return Optional.of(all -> onMissed(all));
      }
    };
  }

  private void onMissed(List<Missed> all) throws InterruptedException {
    if (hangs && all.stream().anyMatch(it -> it.room().equals("bad"))) {
      hangs = false;
      new CountDownLatch(1).await();
    }
    if (failuresLeft.getAndDecrement() > 0
        || all.stream().anyMatch(it -> it.room().equals("bad"))) {
      throw new IllegalStateException("The backend is down");
    }
    for (Missed missed : all) {
      missed.posts().forEach(post -> pushedFor(post.position()).complete(missed.users()));
    }
  }
}
