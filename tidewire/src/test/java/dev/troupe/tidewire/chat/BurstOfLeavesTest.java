package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W43. Each leave is told to each of a user's sessions, and a whole list of rooms is heavy. */
class BurstOfLeavesTest {
  private static final int LEAVES = 120;
  private static final List<String> ROOMS =
      IntStream.range(0, 1000).mapToObj("%064d"::formatted).toList();

  @Test
  void leavesOnOneDeviceDoNotOverflowTheSessionOfAnotherThatWaitsForItsClient() {
    leaveWhileThePhoneWaits(Duration.ZERO);
  }

  @Test
  void norIfItWaitsForOverTenSeconds() {
    leaveWhileThePhoneWaits(Duration.ofSeconds(25));
  }

  private void leaveWhileThePhoneWaits(Duration afterThem) {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT);
      ROOMS.stream()
          .map(room -> chat.preload("ada", room).retrying(PATIENCE))
          .toList()
          .forEach(Write::join);
      var laptop = new Person(chat, "ada");
      var phone = new Person(chat, "ada");
      await().atMost(PATIENCE).until(() -> phone.events.size() == ROOMS.size());
      await().atMost(PATIENCE).until(() -> laptop.events.size() == ROOMS.size());
      phone.reading = new CompletableFuture<>();
      laptop.say(ROOMS.getLast(), "The phone waits with this.");

      for (String room : ROOMS.subList(0, LEAVES)) {
        laptop.send(new Request.Leave(1, room));
        laptop.next(Notice.Answer.class);
      }
      phone.failure.copy().completeOnTimeout(null, afterThem.toSeconds(), TimeUnit.SECONDS).join();
      phone.reading.complete(null);

      await()
          .atMost(PATIENCE)
          .until(() -> phone.failure.isDone() || phone.notices.size() >= LEAVES);
      assertThat(phone.failure).isNotDone();
    }
  }
}
