package dev.troupe.tidewire.chat.forwarder;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.FromUser.Forwarded;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * L2. What a user holds back for a session keeps its order, and is not held for a client that
 * blocks.
 */
class AudienceTest {
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final List<FromUser> messages =
      IntStream.range(0, 20_000).mapToObj(AudienceTest::message).toList();

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void eachSessionGetsAllInOrderWhetherOrNotItAnswersItsMarks() {
    var ofQuick = new ConcurrentLinkedQueue<SessionMessage>();
    var ofMute = new ConcurrentLinkedQueue<SessionMessage>();

    Pid<SessionMessage> mute = session(ofMute, false);
    var blockages = new Blockages(node, Map.of(mute, new AtomicInteger(1))::get);
    var audience = new Audience(blockages);
    audience.add(session(ofQuick, true));
    audience.add(mute);
    Pid<ForwarderMessage> user =
        node.spawn(
            (self, request) -> {
              if (request instanceof ForwarderMessage.Blocked(var session)) {
                audience.stopPacing(session);

              } else {
                messages.forEach(message -> audience.sendAll(self, message));
              }
            });

    user.send(new ForwarderMessage.Retire());

    await().atMost(PATIENCE).until(() -> ofQuick.size() + ofMute.size() >= 2 * messages.size());
    assertThat(List.copyOf(ofQuick)).isEqualTo(messages);
    assertThat(List.copyOf(ofMute)).isEqualTo(messages);
  }

  /** W280. All of it happens in one handler, so no mark is answered and none times out. */
  @Test
  void nothingMoreIsHeldBackForASessionThatWasFoundBlocked() {
    var got = new ConcurrentLinkedQueue<SessionMessage>();
    var end = new Request.Close();
    Pid<SessionMessage> mute = session(got, false);
    var audience = new Audience(new Blockages(node, _ -> null));
    audience.add(mute);
    Pid<ForwarderMessage> user =
        node.spawn(
            (self, _) -> {
              messages.subList(0, 2000).forEach(message -> audience.sendAll(self, message));
              audience.stopPacing(mute);
              messages.subList(2000, 6000).forEach(message -> audience.sendAll(self, message));
              mute.send(end);
            });

    user.send(new ForwarderMessage.Retire());

    await().atMost(PATIENCE).until(() -> got.contains(end));
    assertThat(got.stream().takeWhile(message -> !message.equals(end)).count()).isEqualTo(6000);
  }

  private Pid<SessionMessage> session(Queue<SessionMessage> got, boolean answers) {
    return node.spawn(
        (_, message) -> {
          if (!(message instanceof FromUser.Mark(var reply))) {
            got.add(message);
          } else if (answers) {
            reply.send(true);
          }
        });
  }

  private static FromUser message(int number) {
    var position = new Position(1, number);
    var post = new Post("ada", number % 7 == 0 ? "x".repeat(4000) : "short", number);
    return number % 1000 == 0
        ? new FromUser.Copied()
        : new Forwarded(new Event.Published<>("hall", position, null, post));
  }
}
