package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W27. A join that is refused has no effect, so no later one reads from where it was made. */
class RefusedJoinTest {
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final CompletableFuture<Object> stagedPromise = new CompletableFuture<>();
  private final AtomicBoolean isNextStaged = new AtomicBoolean();
  private volatile boolean areCommitsUnanswered;
  private final Chat chat =
      new Chat(
          StagedRecords.changing(
              StagedRecords.changingCommits(node, this::commit),
              "promise",
              real -> isNextStaged.getAndSet(false) ? stagedPromise : real.call()),
          RestartLimit.DEFAULT);
  private final Person host = new Person(chat, "host", "attic");
  private final Person phone = new Person(chat, "ada");
  private final Person laptop = new Person(chat, "ada");

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void twoThatOverlapLeaveNothingBehind() throws InterruptedException {
    beginAJoinThatWillBeRefused();
    laptop.send(new Request.Join(2, "attic"));
    Thread.sleep(Duration.ofMillis(300)); // Nothing shows that the clerk has taken it up.
    refuseIt();
    laptop.next(Notice.Refused.class);
    host.say("attic", "secret");

    laptop.send(new Request.Join(3, "attic"));

    assertThatSheHearsOnlyWhatFollows();
  }

  @Test
  void oneThatFollowsARefusedOneBeginsAtItsOwnPosition() {
    beginAJoinThatWillBeRefused();
    host.say("attic", "before");
    refuseIt();

    laptop.send(new Request.Join(2, "attic"));

    assertThatSheHearsOnlyWhatFollows();
  }

  @Test
  void anImportAfterOneReadsAllThatIsRetained() {
    host.say("attic", "old");
    beginAJoinThatWillBeRefused();
    refuseIt();

    importAndWelcomeHer();

    assertThat(laptop.hearUpTo("welcome")).endsWith("old", "since", "welcome");
  }

  /** That join may have taken effect, and an import does not move the start of a member. */
  @Test
  void butAnImportAfterAnUnconfirmedJoinReadsFromThatJoin() {
    host.say("attic", "old");
    areCommitsUnanswered = true;
    phone.send(new Request.Join(1, "attic"));
    assertThat(phone.next(Notice.Answer.class)).isInstanceOf(Notice.Unconfirmed.class);
    areCommitsUnanswered = false;

    importAndWelcomeHer();

    assertThat(laptop.hearUpTo("welcome")).containsExactly("since", "welcome");
  }

  private void importAndWelcomeHer() {
    host.say("attic", "since");
    chat.enroll("ada", "attic").join();
    host.say("attic", "welcome");
  }

  private void beginAJoinThatWillBeRefused() {
    isNextStaged.set(true);
    phone.send(new Request.Join(1, "attic"));
    await().atMost(PATIENCE).until(() -> !isNextStaged.get());
  }

  private void refuseIt() {
    stagedPromise.completeExceptionally(new TimeoutException());
    assertThat(phone.next(Notice.Answer.class)).isInstanceOf(Notice.Refused.class);
  }

  private void assertThatSheHearsOnlyWhatFollows() {
    laptop.next(Notice.Done.class);
    host.say("attic", "welcome");

    assertThat(laptop.hearUpTo("welcome")).containsExactly("welcome");
  }

  private Object commit(Detour.RealCall real) {
    var commit = (CompletableFuture<?>) real.call();
    return areCommitsUnanswered
        ? commit.thenCompose(_ -> CompletableFuture.failedFuture(new TimeoutException()))
        : commit;
  }
}
