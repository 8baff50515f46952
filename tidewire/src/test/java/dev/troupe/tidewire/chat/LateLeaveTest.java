package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Household.ROOM;
import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A leave that was unconfirmed takes effect around the next join. No stay may begin before posts
 * that the client has read since, or it would get those again.
 */
class LateLeaveTest {
  private final AtomicBoolean isLeaveDue = new AtomicBoolean();
  private final Household home = new Household(Chat.KEEP_POSTS, this::withALeaveAfterAHead);
  private final Chat chat = home.chat;
  private final Person ada = new Person(chat, "ada", ROOM);
  private final Version base = chat.parts().memberships().read("ada").join().asBase();
  private final Position end = home.post("first");

  @AfterEach
  void stop() {
    home.close();
  }

  @Test
  void noPostComesAgainIfItTakesEffectBeforeTheJoin() {
    readOnAndLeave();

    ada.insist(List.of(ROOM), Request.Join::new);

    assertThatNothingComesAgain();
  }

  @Test
  void norIfItDoesOnceTheJoinHasReadTheHead() {
    ada.hearUpTo("first");
    isLeaveDue.set(true);

    ada.insist(List.of(ROOM), Request.Join::new);

    assertThat(isLeaveDue).isFalse();
    assertThatNothingComesAgain();
  }

  @Test
  void andAfterTheJoinItHasNoEffect() {
    ada.insist(List.of(ROOM), Request.Join::new);

    readOnAndLeave();

    assertThat(chat.roomsOf("ada").join()).containsKey(ROOM);
    assertThat(ada.notices).isEmpty();
    assertThatNothingComesAgain();
  }

  private void readOnAndLeave() {
    home.post("second");
    ada.hearUpTo("second");
    var leave = new Intent(new Effect.Out(ROOM, end, false), base, true);
    chat.parts().memberships().change("ada", leave, PATIENCE).join();
  }

  private void assertThatNothingComesAgain() {
    home.close(ada);
    ada.signIn(chat);
    home.post("third");
    assertThat(ada.hearUpTo("third")).containsExactly("third");
  }

  private Node withALeaveAfterAHead(Node real) {
    Detour.Change head =
        read ->
            isLeaveDue.getAndSet(false)
                ? ((CompletableFuture<?>) read.call())
                    .whenCompleteAsync((_, _) -> readOnAndLeave(), Thread::startVirtualThread)
                : read.call();
    Detour.Change room = get -> Detour.of(EntityTopic.class, get.call(), "head", head);
    return Detour.of(
        Node.class,
        real,
        "durableTopics",
        rooms -> Detour.of(EntityTopics.class, rooms.call(), "get", room));
  }
}
