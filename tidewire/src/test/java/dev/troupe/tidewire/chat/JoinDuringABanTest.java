package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
  private volatile boolean isBanned;

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void theJoinDoesNotUndoTheBan() {
    var eve = new Person(chat, "eve", ROOM);
    eve.send(new Request.Leave(0, ROOM)); // A first join meets no challenge.
    assertThat(eve.next(Notice.Answer.class)).isInstanceOf(Notice.Done.class);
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

  private final class Invitations implements Hooks {
    @Override
    public CompletableFuture<Boolean> mayJoin(String user, String room) {
      return CompletableFuture.completedFuture(!isBanned);
    }
  }
}
