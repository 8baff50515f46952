package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
  private final CompletableFuture<WriteOutcome> outcome = new CompletableFuture<>();
  private final AtomicInteger toRefuse = new AtomicInteger();
  private final Chat chat = refusingJoins();
  private final Person host = new Person(chat, "host", "attic");
  private final Person phone = new Person(chat, "ada");
  private final Person laptop = new Person(chat, "ada");

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void twoThatOverlapLeaveNothingBehind() throws InterruptedException {
    overlapTwoJoins(2);
    laptop.next(Notice.Refused.class);
    host.say("attic", "secret");

    laptop.send(new Request.Join(3, "attic"));

    assertThatSheHearsOnlyWhatFollows();
  }

  @Test
  void oneThatOverlapsARefusedOneBeginsAtItsOwnPosition() throws InterruptedException {
    overlapTwoJoins(1);

    assertThatSheHearsOnlyWhatFollows();
  }

  @Test
  void anImportAfterOneReadsAllThatIsRetained() {
    importAfter(new WriteOutcome.Refused(WriteOutcome.Why.UNAVAILABLE, "Two disks"));

    assertThat(laptop.hearUpTo("welcome")).endsWith("old", "since", "welcome");
  }

  /** That join may have taken effect, and an import does not move the start of a member. */
  @Test
  void butAnImportAfterAnUnconfirmedJoinReadsFromThatJoin() {
    importAfter(new WriteOutcome.Unknown("It is on its way"));

    assertThat(laptop.hearUpTo("welcome")).containsExactly("since", "welcome");
  }

  private void importAfter(WriteOutcome ofTheJoin) {
    host.say("attic", "old");
    toRefuse.set(1);
    outcome.complete(ofTheJoin);
    phone.send(new Request.Join(1, "attic"));
    phone.next(Notice.Answer.class);
    host.say("attic", "since");
    chat.enroll("ada", "attic").join();
    host.say("attic", "welcome");
  }

  private void overlapTwoJoins(int refused) throws InterruptedException {
    toRefuse.set(refused);
    phone.send(new Request.Join(1, "attic"));
    await().atMost(PATIENCE).until(() -> toRefuse.get() < refused);
    host.say("attic", "before");
    laptop.send(new Request.Join(2, "attic"));
    Thread.sleep(Duration.ofMillis(300)); // Nothing shows that the user has taken it up.
    outcome.complete(new WriteOutcome.Refused(WriteOutcome.Why.UNAVAILABLE, "Two disks"));
    phone.next(Notice.Refused.class);
  }

  private void assertThatSheHearsOnlyWhatFollows() {
    laptop.next(Notice.Done.class);
    host.say("attic", "welcome");

    assertThat(laptop.hearUpTo("welcome")).containsExactly("welcome");
  }

  private Chat refusingJoins() {
    Detour.Change add =
        real -> toRefuse.getAndDecrement() > 0 ? new StagedWrite(outcome) : real.call();
    Detour.Change at = real -> Detour.of(SharedSet.class, real.call(), "add", add);
    Detour.Change map = real -> Detour.of(SharedMap.class, real.call(), "at", at);
    State state = Detour.of(State.class, node.state(), "map", map);
    return new Chat(Detour.of(Node.class, node, "state", _ -> state), RestartLimit.DEFAULT);
  }
}
