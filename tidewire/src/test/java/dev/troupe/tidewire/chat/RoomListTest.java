package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Position;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** W43. A session is sent only what has changed in its user's rooms. */
class RoomListTest {
  private static final Position EARLY = new Position(1, 1);
  private static final Position LATE = new Position(1, 2);

  private final Map<String, Position> before = Map.of("a", EARLY, "b", EARLY, "c", EARLY);
  private final Map<String, Position> after = Map.of("a", EARLY, "b", LATE, "d", EARLY);
  private final FromUser.Changed change = RoomList.difference(before, after);

  @Test
  void aChangeHoldsOnlyTheRoomsThatDifferAndGivesTheWholeList() {
    assertThat(change.joinedAt()).isEqualTo(Map.of("b", LATE, "d", EARLY));
    assertThat(change.left()).isEqualTo(Set.of("c"));
    assertThat(RoomList.apply(before, change)).contains(after);
  }

  @Test
  void itGivesNothingOfAnotherList() {
    assertThat(RoomList.apply(Map.of(), change)).isEmpty();
    assertThat(RoomList.apply(Map.of("a", LATE), change)).isEmpty();
    assertThat(RoomList.apply(Map.of("e", EARLY), change)).isEmpty();
  }

  @Test
  void aSessionWhoseLastListWasOfAnotherRunIsPutRightByTheNextChange() {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat = new Chat(node.awaitReady(PATIENCE), RestartLimit.DEFAULT);
      var ada = new Person(chat, "ada", "attic");
      ada.session().send(new FromUser.Rooms(Map.of()));
      ada.next(Notice.Left.class);

      ada.send(new Request.Join(1, "cellar"));

      assertThat(ada.next(Notice.Answer.class)).isEqualTo(new Notice.Done(1));
      new Person(chat, "host", "attic").say("attic", "hello");
      assertThat(ada.hearUpTo("hello")).containsExactly("hello");
    }
  }
}
