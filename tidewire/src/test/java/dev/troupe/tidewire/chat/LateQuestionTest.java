package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.member.Enrolment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** W873. A removal's own read fails, and the clerk's answer that it is stale is long on its way. */
class LateQuestionTest {
  private final AtomicBoolean isNextLate = new AtomicBoolean();

  @Test
  void aRemovalThatCameAfterAnAdditionIsNotTakenForOlder() {
    try (Node node =
        Node.builder()
            .unsafeSingleCopy()
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .start()
            .awaitReady(PATIENCE)) {
      Node blind =
          StagedRecords.changing(
              Unfinalized.of(node),
              "read",
              _ -> CompletableFuture.failedFuture(new TimeoutException()));
      Backend backend =
          new Chat(Detour.of(Node.class, blind, "nanoTime", this::readClock), RestartLimit.DEFAULT)
              .backend();
      backend.addMember("ada", "hall", PATIENCE).join();
      isNextLate.set(true);

      assertThat(backend.setMember("ada", "hall", false, PATIENCE, node.nanoTime()))
          .succeedsWithin(PATIENCE);
      assertThat(isNextLate).isFalse();
    }
  }

  private Object readClock(Detour.RealCall clock) {
    boolean isForTheAnswer =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(
                        it ->
                            it.getClassName().equals(Enrolment.class.getName())
                                && it.getMethodName().equals("onStale")));
    return (long) clock.call()
        + (isForTheAnswer && isNextLate.getAndSet(false) ? PATIENCE.toNanos() : 0);
  }
}
