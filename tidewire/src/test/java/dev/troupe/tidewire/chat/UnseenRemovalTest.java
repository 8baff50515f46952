package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The backend adds a user to a room, and that stay ends, while the user's laptop is away. */
class UnseenRemovalTest {
  private static final String ROOM = "board";

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(node, new RestartLimit(3, Duration.ofSeconds(1)), Duration.ofHours(1), Hooks.none());

  @AfterEach
  void stop() {
    node.close();
  }

  /** W765. */
  @Test
  void itGetsAGapAndLeftIfTheUserWasRemoved() {
    Person laptop = awayDuringAPost();
    chat.backend().removeMember("ada", ROOM, PATIENCE).join();

    laptop.signIn(chat);

    await().atMost(PATIENCE).until(() -> laptop.notices.contains(new Notice.Left(ROOM)));
    assertThat(laptop.events).singleElement().isInstanceOf(Event.Gap.class);
  }

  @Test
  void itGetsThePostAndLeftIfTheUserLeft() {
    Person laptop = awayDuringAPost();
    var phone = new Person(chat, "ada");
    phone.send(new Request.Leave(1, ROOM));
    phone.next(Notice.Done.class);

    laptop.signIn(chat);

    laptop.next(Notice.Left.class);
    assertThat(laptop.hearUpTo("for ada")).containsExactly("for ada");
  }

  private Person awayDuringAPost() {
    var host = new Person(chat, "host", ROOM);
    var laptop = new Person(chat, "ada");
    laptop.send(new Request.Close());
    node.whenDown(laptop.session()).join();
    laptop.left = Map.of();
    chat.backend().addMember("ada", ROOM, PATIENCE).join();
    host.say(ROOM, "for ada");
    return laptop;
  }
}
