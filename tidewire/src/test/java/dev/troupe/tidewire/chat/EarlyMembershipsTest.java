package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import org.junit.jupiter.api.Test;

/** W222. In folders of format 2, a user's rooms are a set. */
class EarlyMembershipsTest {
  @Test
  void aUserIsStillInItsRoomsAndCanLeaveThem() {
    try (Node node =
        Node.builder()
            .unsafeSingleCopy()
            .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
            .start()
            .awaitReady(PATIENCE)) {
      var early = node.state().set("rooms/ada", String.class);
      early.add("attic").join();
      early.add("cellar").join();
      var chat = new Chat(node, RestartLimit.DEFAULT);

      var ada = new Person(chat, "ada");
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> assertThat(ada.positions).containsOnlyKeys("attic", "cellar"));
      new Person(chat, "host", "attic").say("attic", "hello");
      assertThat(ada.hearUpTo("hello")).containsExactly("hello");

      ada.send(new Request.Leave(1, "cellar"));
      assertThat(ada.next(Notice.Answer.class)).isEqualTo(new Notice.Done(1));
      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> assertThat(chat.roomsOf("ada").join()).containsOnlyKeys("attic"));

      chat.backend().removeMember("ada", "attic", PATIENCE).join(); // W350.
      assertThat(ada.next(Notice.Left.class).room()).isEqualTo("attic");
    }
  }
}
