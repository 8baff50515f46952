package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.stays.Draft;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the users' records cost a node. */
class StoredStaysTest {
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aSignInStartsNoClerkAndSavesNothing() {
    var chat = new Chat(node, RestartLimit.DEFAULT);
    chat.whenMembersAreListed().join();
    chat.enroll("ada", "hall").join();
    await().atMost(PATIENCE).until(() -> chat.user("ada").whereIs().join().isEmpty());
    long before = saves();

    var ada = new Person(chat, "ada");
    await().atMost(PATIENCE).until(() -> ada.positions.containsKey("hall"));
    assertThat(ada.say("hall", "hi")).isInstanceOf(Notice.Accepted.class);

    assertThat(chat.user("ada").whereIs().join()).isEmpty();
    assertThat(saves()).isEqualTo(before);
  }

  /** So no leave is ever refused for the size of its record. */
  @ParameterizedTest
  @ValueSource(ints = {10, Chat.MAX_NAME_LENGTH})
  void theLargestRecordFits(int length) {
    var far = new Position(Long.MIN_VALUE, Long.MAX_VALUE - 1);
    Stays none = Stays.NONE;
    var draft =
        new Draft(
            new Stays(
                -1, 1L << 40, none.open(), none.ended(), 0, none.leaves(), none.removals(), 0));
    for (int room = 0; room < 2 * Stays.MAX_MARKS; room++) {
      draft.apply(new Effect.In(name(room, Chat.MAX_NAME_LENGTH), far));
      draft.apply(new Effect.Out(name(room, Chat.MAX_NAME_LENGTH), far, room % 2 == 0));
    }
    int rooms = 0;
    while (!draft.lacksRoomFor(new Effect.In(name(5000 + rooms, length), far))) {
      draft.apply(new Effect.In(name(5000 + rooms++, length), far));
    }
    assertThat(rooms).isEqualTo(Math.min(Stays.MAX_OPEN, Stays.MAX_NAME_BYTES / (4 * length)));
    RecordStore<Stays> records = node.recordStore("largest", Stays.class, Stays.NONE);

    assertThat(records.promise("ada").join().commit(draft.toStays())).succeedsWithin(PATIENCE);
  }

  private static String name(int number, int length) {
    return Character.toString(0x20000 + number).repeat(length);
  }

  private long saves() {
    var meters = new SimpleMeterRegistry();
    node.metrics().bindTo(meters);
    return (long) meters.get("troupe.saved.saves").functionCounter().count();
  }
}
