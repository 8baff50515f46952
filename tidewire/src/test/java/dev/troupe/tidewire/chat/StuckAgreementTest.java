package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ada's laptop returns while agreed reads of shared state are stuck, as behind a recovery. */
class StuckAgreementTest {
  private static final String ROOM = "attic";

  private volatile boolean isStuck;
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(withStuckReads(), RestartLimit.DEFAULT, Chat.KEEP_POSTS, Hooks.none());
  private final Person host = new Person(chat, "host", ROOM);

  @AfterEach
  void stop() {
    node.close();
  }

  /** W1222. */
  @Test
  void anImportedRoomWithoutAPositionBeginsWithoutAGap() {
    var laptop = new Person(chat, "ada", Map.of());
    close(laptop);
    chat.enroll("ada", ROOM).join();
    host.say(ROOM, "first");
    isStuck = true;

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("first")).containsExactly("first");
  }

  /** W1223. */
  @Test
  void aRoomThatTheSignInOmitsGetsItsLastPostsAndLeft() {
    var laptop = new Person(chat, "ada", Map.of(), ROOM);
    close(laptop);
    host.say(ROOM, "before the leave");
    new Person(chat, "ada").insist(List.of(ROOM), Request.Leave::new);
    isStuck = true;

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("before the leave")).hasSize(1);
    laptop.next(Notice.Left.class);
  }

  private void close(Person person) {
    person.send(new Request.Close());
    node.whenDown(person.session()).join();
  }

  private Node withStuckReads() {
    Detour.Change read = real -> isStuck ? new CompletableFuture<>() : real.call();
    Detour.Change set = real -> Detour.of(SharedSet.class, real.call(), "readAgreed", read);
    Detour.Change map = real -> Detour.of(SharedMap.class, real.call(), "readAgreed", read);
    State state =
        Detour.of(State.class, Detour.of(State.class, node.state(), "set", set), "map", map);
    return Detour.of(Node.class, node, "state", _ -> state);
  }
}
