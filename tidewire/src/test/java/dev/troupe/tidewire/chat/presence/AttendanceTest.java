package dev.troupe.tidewire.chat.presence;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Presence;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Detour;
import dev.troupe.tidewire.chat.Person;
import dev.troupe.tidewire.chat.StagedWrite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** W29. A session is counted however long writes have been impossible. */
class AttendanceTest {
  private final AtomicInteger tries = new AtomicInteger();

  @Test
  void aSessionWhosePresenceHasRunOutOfPatienceTriesAgain() {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat = new Chat(failingTwice(node.awaitReady(PATIENCE)), RestartLimit.DEFAULT);

      var ada = new Person(chat, "ada");

      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () -> assertThat(chat.presenceOf("ada").read().join()).containsKey(ada.session()));
    }
  }

  /** W2598. It used to wait for 20 s. */
  @Test
  void aSessionIsPresentWhileACrowdIsStillSigningIn() {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT);
      var _ = new Person(chat, "first");
      node.<Boolean>spawn(
              (self, again) -> {
                for (int i = 0; i < 1000; i++) {
                  chat.parts().signIns().enqueue(() -> {});
                }
                self.sendAfter(Duration.ofMillis(100), again);
              })
          .send(true);

      var ada = new Person(chat, "ada");

      await()
          .atMost(Duration.ofSeconds(15))
          .untilAsserted(
              () -> assertThat(chat.presenceOf("ada").read().join()).containsKey(ada.session()));
    }
  }

  private Node failingTwice(Node node) {
    var refusal = new WriteOutcome.Refused(WriteOutcome.Why.UNAVAILABLE, "Two disks");
    var failed = new StagedWrite(CompletableFuture.completedFuture(refusal));
    failed.completeExceptionally(new IllegalStateException(refusal.detail()));
    Detour.Change track = real -> tries.incrementAndGet() <= 2 ? failed : real.call();
    Detour.Change presence = real -> Detour.of(Presence.class, real.call(), "track", track);
    State state = Detour.of(State.class, node.state(), "presence", presence);
    return Detour.of(Node.class, node, "state", _ -> state);
  }
}
