package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.erasure.ErasureSteps;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an erasure costs, in reads and commits. */
class ErasureCostsTest {
  private static final List<String> ROOMS =
      IntStream.range(0, 100).mapToObj(it -> "r" + it).toList();

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final AtomicInteger commits = new AtomicInteger();
  private final AtomicInteger scans = new AtomicInteger();
  private final AtomicInteger pages = new AtomicInteger();
  private final Chat chat =
      new Chat(
          countingReads(StagedRecords.changingCommits(node, slowed(counted(commits)))),
          RestartLimit.DEFAULT,
          Duration.ofHours(1),
          new Hooks() {});

  @AfterEach
  void stop() {
    node.close();
  }

  /** Each commit has the user's whole record. */
  @Test
  void aUserLeavesManyRoomsInFewCommits() {
    StagedRecords.fill(chat, "ada", ROOMS);
    commits.set(0);

    erase(new Erasure.OfUser("ada"));

    assertThat(commits).hasValueLessThan(5);
  }

  @Test
  @KnownBug("L2616")
  void fewRoomsAreReadInWhichTheUserHasNoPost() {
    ROOMS.forEach(room -> post(room, "bob"));

    erase(new Erasure.OfUser("ada"));

    assertThat(scans).hasValueLessThan(ROOMS.size() / 4);
  }

  @Test
  void historyLeapsOverWhatWasErased() {
    post("hall", "bob");
    fill("hall", "ada");
    erase(new Erasure.OfAuthor("hall", "ada"));
    pages.set(0);

    assertThat(authorsIn("hall")).containsExactly("bob");

    assertThat(pages).hasValueLessThan(3);
  }

  @Test
  void itLeapsOverNoPostAndLearnsWhatNoErasureHasNoted() {
    post("hall", "bob");
    fill("hall", "ada");
    post("hall", "eve");
    fill("hall", "ada");
    erase(new Erasure.OfAuthor("hall", "ada"));
    History<Post> newest = chat.history("hall", null, 10, null).join();
    Position ofEve = newest.messages().getFirst().position();
    assertThat(newest.messages()).map(it -> it.message().author()).containsExactly("eve");
    assertThat(chat.history("hall", ofEve, 10, null).join().messages())
        .map(it -> it.message().author())
        .containsExactly("bob");

    chat.parts().bareStretchesOf("hall").dropAll().join();

    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> {
              pages.set(0);
              assertThat(authorsIn("hall")).containsExactly("eve");
              assertThat(pages).hasValueLessThan(3);
            });
  }

  private List<String> authorsIn(String room) {
    return chat.history(room, null, 10, null).join().messages().stream()
        .map(it -> it.message().author())
        .toList();
  }

  private void fill(String room, String author) {
    for (int batch = 0; batch < 4 * History.MAX_MESSAGES / 100; batch++) {
      IntStream.range(0, 100)
          .mapToObj(_ -> publish(room, author))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void erase(Erasure what) {
    new ErasureSteps(chat.parts()).run(what, () -> {}).join();
  }

  private void post(String room, String author) {
    await()
        .atMost(PATIENCE)
        .pollDelay(Duration.ZERO)
        .until(() -> publish(room, author).join() instanceof Receipt.Accepted);
  }

  private CompletableFuture<Receipt> publish(String room, String author) {
    return chat.backend().publish(room, new Post(author, "hello", 0), null);
  }

  private Node countingReads(Node real) {
    Detour.Change ofATopic =
        topic ->
            Detour.of(
                EntityTopic.class,
                Detour.of(EntityTopic.class, topic.call(), "scan", counted(scans)),
                "history",
                counted(pages));
    return Detour.of(
        Node.class,
        real,
        "durableTopics",
        kind -> Detour.of(EntityTopics.class, kind.call(), "get", ofATopic));
  }

  /** So what is sent together shares a commit, however its threads are scheduled. */
  private static Detour.Change slowed(Detour.Change commit) {
    return real ->
        ((CompletableFuture<?>) commit.apply(real))
            .thenApplyAsync(it -> it, CompletableFuture.delayedExecutor(500, MILLISECONDS));
  }

  private static Detour.Change counted(AtomicInteger count) {
    return real -> {
      count.incrementAndGet();
      return real.call();
    };
  }
}
