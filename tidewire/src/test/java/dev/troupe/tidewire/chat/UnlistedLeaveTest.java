package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W880. Ada's phone leaves a room of which its session has not heard. */
class UnlistedLeaveTest {
  private static final String ROOM = "attic";

  private final AtomicInteger headsRead = new AtomicInteger();
  private volatile boolean headsFail;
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReturningClientGetsThePostsOfTheStay(int hoursOnDisk) {
    Chat chat = chatThatKeepsPosts(Duration.ofHours(hoursOnDisk));
    var host = new Person(chat, "host", ROOM);
    var phone = new Person(chat, "ada");
    var laptop = new Person(chat, "ada");
    laptop.send(new Request.Close());
    node.whenDown(laptop.session()).join();
    laptop.left = Map.of();
    var leaveIsProposed = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> stayHasAPost =
        leaveIsProposed
            .thenCompose(_ -> chat.backend().addMember("ada", ROOM, PATIENCE))
            .thenApplyAsync(_ -> host.say(ROOM, "for ada") instanceof Notice.Accepted);
    phone.connected =
        () -> {
          var _ = leaveIsProposed.completeAsync(() -> true);
          return stayHasAPost;
        };

    phone.insist(List.of(ROOM), Request.Leave::new);
    host.say(ROOM, "secret");
    laptop.signIn(chat);
    laptop.next(Notice.Left.class);

    assertThat(laptop.events).singleElement().isInstanceOf(Event.Published.class);
    assertThat(laptop.hearUpTo("for ada")).containsExactly("for ada");
  }

  @Test
  void itIsRefusedIfTheEndOfKeptPostsCannotBeFound() {
    Chat chat = chatThatKeepsPosts(Chat.KEEP_POSTS);
    var phone = new Person(chat, "ada");
    var isAdded = new CompletableFuture<Boolean>();
    var leaveHasBegun = new CompletableFuture<Boolean>();
    phone.connected =
        () -> {
          leaveHasBegun.complete(true);
          return isAdded;
        };

    phone.send(new Request.Leave(1, ROOM));
    leaveHasBegun.join();
    chat.backend().addMember("ada", ROOM, PATIENCE).join();
    headsFail = true;
    isAdded.complete(true);

    assertThat(phone.next(Notice.Answer.class))
        .isEqualTo(new Notice.Refused(1, Notice.Refusal.UNAVAILABLE));
    assertThat(chat.roomsOf("ada").join()).containsKey(ROOM);
    headsFail = false;
    phone.insist(List.of(ROOM), Request.Leave::new);
  }

  @Test
  void aStrangersLeaveOpensNoRoom() {
    var phone = new Person(chatThatKeepsPosts(Chat.KEEP_POSTS), "ada");

    phone.insist(List.of(ROOM), Request.Leave::new);

    assertThat(headsRead).hasValue(0);
  }

  private Chat chatThatKeepsPosts(Duration time) {
    Detour.Change head =
        read -> {
          headsRead.incrementAndGet();
          return headsFail ? CompletableFuture.failedFuture(new TimeoutException()) : read.call();
        };
    Detour.Change room = get -> Detour.of(EntityTopic.class, get.call(), "head", head);
    Node watched =
        Detour.of(
            Node.class,
            node,
            "durableTopics",
            rooms -> Detour.of(EntityTopics.class, rooms.call(), "get", room));
    return new Chat(watched, new RestartLimit(3, Duration.ofSeconds(1)), time, Hooks.none());
  }
}
