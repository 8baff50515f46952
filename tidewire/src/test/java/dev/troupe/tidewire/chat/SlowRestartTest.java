package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** L8. A list that is called complete has every member, however long a clerk takes to come back. */
class SlowRestartTest {
  private volatile CompletableFuture<Boolean> recordsMayAnswer =
      CompletableFuture.completedFuture(true);

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aUserWhoseClerkHasYetToReadItsRecordIsNotLeftOut() {
    var chat =
        new Chat(StagedRecords.changing(node, "promise", this::promise), RestartLimit.DEFAULT);
    var host = new Person(chat, "host", "hall");
    var _ = new Person(chat, "ada", "hall");
    await().atMost(PATIENCE).until(() -> members(host).complete());

    recordsMayAnswer = new CompletableFuture<>();
    node.kill(chat.user("ada").reach().join());
    Executor later = CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS);
    recordsMayAnswer.completeAsync(() -> true, later);

    assertThatNoCompleteListLacksAda(host);
  }

  @Test
  void norIsOneWhoseClerkWasGivenUp() {
    var chat = new Chat(node, new RestartLimit(0, Duration.ofSeconds(3)));
    var host = new Person(chat, "host", "hall");
    var ada = new Person(chat, "ada", "hall");
    ada.send(new Request.Close());
    node.whenDown(ada.session()).join();
    await().atMost(PATIENCE).until(() -> members(host).complete());

    node.kill(chat.user("ada").reach().join());

    assertThatNoCompleteListLacksAda(host);
  }

  @Test
  void norIsOneThatWasImportedAndHasNeverSignedIn() {
    var chat = new Chat(node, RestartLimit.DEFAULT);
    var host = new Person(chat, "host", "hall");
    await().atMost(PATIENCE).until(() -> members(host).complete());

    chat.enroll("ada", "hall").join();

    assertThatNoCompleteListLacksAda(host);
  }

  /** T31. Her clerk's last run is remembered for 2 s, and stands in for her. */
  @Test
  void oneWhoLeavesJustAfterARestartIsNotOnACompleteList() {
    var chat = new Chat(node, RestartLimit.DEFAULT);
    var host = new Person(chat, "host", "hall");
    var ada = new Person(chat, "ada", "hall");
    await().atMost(PATIENCE).until(() -> members(host).complete());
    node.kill(chat.user("ada").reach().join());

    ada.send(new Request.Leave(1, "hall"));
    ada.next(Notice.Done.class);

    Notice.Members list =
        await().atMost(PATIENCE).until(() -> members(host), Notice.Members::complete);
    assertThat(list.users()).containsExactly("host");
  }

  /** It watches for longer than a clerk that has crashed is remembered, and until she is back. */
  private static void assertThatNoCompleteListLacksAda(Person host) {
    long end = System.nanoTime() + Duration.ofMillis(2500).toNanos();
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              Notice.Members list = members(host);
              assertThat(list).matches(it -> it.users().contains("ada") || !it.complete());
              return list.complete() && System.nanoTime() - end > 0;
            });
  }

  private static Notice.Members members(Person asker) {
    asker.send(new Request.ListMembers(1, "hall"));
    return asker.next(Notice.Members.class);
  }

  private Object promise(Detour.RealCall real) {
    return recordsMayAnswer.thenCompose(_ -> (CompletableFuture<?>) real.call());
  }
}
