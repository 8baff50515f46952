package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The backend bans a user whose join has been allowed, and waits for a slow client's pong. */
class JoinDuringABanTest {
  private static final String ROOM = "board";

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat =
      new Chat(
          node, new RestartLimit(3, Duration.ofSeconds(1)), Duration.ofHours(1), new Invitations());
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> nextPermission =
      new AtomicReference<>();
  private volatile boolean isBanned;

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void theJoinDoesNotUndoTheBan() {
    var eve = new Person(chat, "eve", ROOM);
    // Only a join that undoes another device's leave meets a challenge.
    new Person(chat, "eve").insist(List.of(ROOM), Request.Leave::new);
    eve.nextLeft();
    var ping = new CompletableFuture<Boolean>();
    var pong = new CompletableFuture<Boolean>();
    eve.connected =
        () -> {
          ping.complete(true);
          return pong;
        };
    eve.send(new Request.Join(1, ROOM));
    await().atMost(PATIENCE).until(ping::isDone);

    isBanned = true;
    chat.backend().removeMember("eve", ROOM, PATIENCE).join();
    pong.complete(true);
    Notice.Answer answer = eve.next(Notice.Answer.class);

    assertThat(eve.say(ROOM, "still here")).as("her post").isInstanceOf(Notice.Refused.class);
    assertThat(answer).as("her join").isInstanceOf(Notice.Refused.class);
  }

  /** A member's join alters nothing and meets no challenge, so the ban comes during its hook. */
  @Test
  void norDoesThatOfAMember() {
    banDuringTheHook(new Person(chat, "eve", ROOM));
  }

  @Test
  void norDoesOneThatFollowsTheClientsOwnLeave() {
    var eve = new Person(chat, "eve", ROOM);
    eve.send(new Request.Leave(0, ROOM));
    assertThat(eve.next(Notice.Answer.class)).isInstanceOf(Notice.Done.class);

    banDuringTheHook(eve);
  }

  private void banDuringTheHook(Person eve) {
    var lateYes = new CompletableFuture<Boolean>();
    nextPermission.set(lateYes);
    eve.send(new Request.Join(1, ROOM));
    await().atMost(PATIENCE).until(() -> nextPermission.get() == null);

    isBanned = true;
    chat.backend().removeMember("eve", ROOM, PATIENCE).join();
    lateYes.complete(true);
    Notice.Answer answer = eve.next(Notice.Answer.class);

    assertThat(eve.say(ROOM, "still here")).as("her post").isInstanceOf(Notice.Refused.class);
    assertThat(answer).as("her join").isInstanceOf(Notice.Refused.class);
  }

  private final class Invitations implements Hooks {
    @Override
    public CompletableFuture<Boolean> mayJoin(String user, String room) {
      return Objects.requireNonNullElse(
          nextPermission.getAndSet(null), CompletableFuture.completedFuture(!isBanned));
    }
  }
}
