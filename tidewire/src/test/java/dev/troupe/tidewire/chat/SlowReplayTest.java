package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Event;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W15. A client that is slowly catching up in one room goes on hearing of its others. */
class SlowReplayTest {
  private final List<String> missed = IntStream.range(0, 300).mapToObj(it -> "post " + it).toList();

  @Test
  void aLiveRoomDoesNotWaitForAWholePageOfAnother() {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT);
      var host = new Person(chat, "host", "hall", "attic");
      var ada = new Person(chat, "ada", "hall", "attic");
      ada.send(new Request.Close());
      node.whenDown(ada.session()).join();
      missed.forEach(text -> host.say("hall", text));
      ada.reading =
          new CompletableFuture<Boolean>() {
            @Override
            public Boolean get() throws InterruptedException {
              Thread.sleep(10);
              return true;
            }
          };
      ada.signIn(chat);
      await()
          .atMost(PATIENCE)
          .until(() -> ada.events.stream().anyMatch(Event.Published.class::isInstance));

      host.say("attic", "news");

      List<String> heard = ada.hearUpTo(missed.getLast());
      assertThat(heard).contains("news");
      assertThat(heard.stream().filter(text -> !text.equals("news"))).isEqualTo(missed);
    }
  }
}
