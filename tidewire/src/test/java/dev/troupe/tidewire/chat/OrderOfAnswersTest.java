package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.member.ChangeQueue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W20. "The last join or leave that was answered with done stands", also in a slow session. */
class OrderOfAnswersTest {
  @Test
  void aJoinIsNotAnsweredBeforeAnOlderLeaveIsTold() {
    try (Node node =
        Node.builder()
            .unsafeSingleCopy()
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .start()
            .awaitReady(PATIENCE)) {
      var chat = new Chat(node, RestartLimit.DEFAULT);
      var host = new Person(chat, "host", "hall");
      var phone = new Person(chat, "ada", "hall", "attic");
      var laptop = new Person(chat, "ada");
      var stall = new CompletableFuture<Boolean>();
      phone.reading =
          new CompletableFuture<Boolean>() {
            @Override
            public Boolean get() {
              LockSupport.parkNanos(100_000);
              return stall.join();
            }
          };
      for (int post = 0;
          post < 8000;
          post += 20) { // One by one, they could outlast the forwarder's patience.
        IntStream.range(post, post + 20)
            .forEach(
                it -> host.send(new Request.Say(7, "hall", "post " + it, null, chat.nanoTime())));
        IntStream.range(0, 20).forEach(_ -> host.next(Notice.Answer.class));
      }
      laptop.send(new Request.Leave(1, "attic"));
      laptop.next(Notice.Done.class);

      long sentAt = System.nanoTime();
      phone.send(new Request.Join(2, "attic"));
      stall.complete(true);

      await().atMost(PATIENCE).until(() -> phone.notices.size() >= 2);
      // Only if the backlog outlasts the join's 3 s may that be told first, as unconfirmed.
      assertThat(phone.notices.peek()).isNotInstanceOf(Notice.Done.class);
      assertThat(phone.notices)
          .anyMatch(it -> it instanceof Notice.Left left && left.room().equals("attic"));
      assertThat(phone.notices).hasAtLeastOneElementOfType(Notice.Answer.class);
      if (!phone.notices.contains(new Notice.Done(2))) { // W871. It may have had no effect.
        assertThat(Duration.ofNanos(System.nanoTime() - sentAt))
            .isGreaterThan(ChangeQueue.ANSWER_WITHIN);
        phone.reading = stall;
        phone.notices.clear();
        phone.insist(List.of("attic"), Request.Join::new);
      }
      assertThat(phone.positions).containsKey("attic");
    }
  }
}
