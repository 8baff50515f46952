package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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

    assertThat(new Person(chat, "ada").say("hall", "hi")).isInstanceOf(Notice.Accepted.class);

    assertThat(chat.user("ada").whereIs().join()).isEmpty();
    assertThat(saves()).isEqualTo(before);
  }

  /** So no change is ever refused for the size of its record. */
  @Test
  void theLargestRecordFits() {
    var far = new Position(Long.MIN_VALUE, Long.MAX_VALUE - 1);
    var effects = new ArrayList<Effect>();
    for (int room = 0; room < 2 * Stays.MAX_MARKS; room++) {
      effects.add(new Effect.In(longestName(room), far));
      effects.add(new Effect.Out(longestName(room), far, room % 2 == 0));
    }
    IntStream.range(0, Stays.MAX_OPEN)
        .forEach(room -> effects.add(new Effect.In(longestName(5000 + room), far)));
    Stays none = Stays.NONE;
    Stays largest =
        new Stays(-1, 1L << 40, none.open(), none.ended(), 0, none.leaves(), none.removals(), 0)
            .after(effects);
    RecordStore<Stays> records = node.recordStore("largest", Stays.class, Stays.NONE);

    assertThat(records.promise("ada").join().commit(largest)).succeedsWithin(PATIENCE);
  }

  private static String longestName(int number) {
    return Character.toString(0x20000 + number).repeat(Chat.MAX_NAME_LENGTH);
  }

  private long saves() {
    var meters = new SimpleMeterRegistry();
    node.metrics().bindTo(meters);
    return (long) meters.get("troupe.saved.saves").functionCounter().count();
  }
}
