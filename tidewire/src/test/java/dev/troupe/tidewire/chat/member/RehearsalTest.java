package dev.troupe.tidewire.chat.member;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Naming;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** L2609. */
class RehearsalTest {
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);

  private final Chat chat = new Chat(node, RestartLimit.DEFAULT);
  private final String name = Rehearsal.nameOn(node);
  private final SharedSet<String> list = chat.parts().memberLists().of(name);

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aNewNodeIsWarmOnlyOnceAJoinOfItsOwnHasWorked() {
    await().atMost(PATIENCE).until(chat::isWarm);

    assertThat(list.read().join()).containsExactly(name);
    assertThat(chat.parts().memberships().read(name).join().open()).containsOnlyKeys(name);
    assertThat(Naming.isName(name)).isFalse();
  }

  @Test
  void oneThatComesBackMakesNoSecond() {
    list.add(name).join();

    await().atMost(PATIENCE).until(chat::isWarm);

    assertThat(chat.parts().memberships().read(name).join().open()).isEmpty();
  }
}
