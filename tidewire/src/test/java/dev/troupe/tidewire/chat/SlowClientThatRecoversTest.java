package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.forwarder.FromUser;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** L14. Ada's client has been slow in a busy room, and all that has waited for it now goes on. */
class SlowClientThatRecoversTest {
  private static final String ROOM = "hall";

  /** Her user holds back half of them, and a room refuses posts while over 2,000 wait for it. */
  private static final int POSTS = 3000;

  /** After so long, she counts as slow for as long as any client does. */
  private static final Duration BLOCKED_FOR = Duration.ofMillis(1250);

  private final CompletableFuture<Boolean> roomMayGoOn = new CompletableFuture<>();
  private final Hooks hooks =
      new Hooks() {
        @Override
        public CompletableFuture<Ruling> checkPost(String room, Post post) {
          if (post.text().equals("takes a moment")) {
            roomMayGoOn.join(); // It holds up the room.
          }
          return CompletableFuture.completedFuture(Ruling.ALLOWED);
        }
      };

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .set("retention-mb", "1")
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);

  private final Chat chat = new Chat(node, RestartLimit.DEFAULT, hooks);
  private final Person host = new Person(chat, "host", ROOM);
  private final Person ada = new Person(chat, "ada", ROOM);

  @AfterEach
  void stop() {
    roomMayGoOn.complete(true);
    ada.reading.complete(null);
    ada.forEachReplayedPost = Duration.ZERO;
    node.close();
  }

  @Test
  void sheGetsWhatHerUserHasHeldBackThoughTheRoomHasEvictedIt() {
    catchUp();
  }

  @Test
  void herWaitingPostsGetNobodyElsesRefused() {
    blockAda();
    long neverTooLate = System.nanoTime() + PATIENCE.toNanos();
    for (int tag = 1; tag <= POSTS; tag++) {
      ada.send(new Request.Say(tag, ROOM, "post", null, neverTooLate));
    }
    host.send(new Request.Say(1, ROOM, "takes a moment", null, neverTooLate));
    await().atMost(PATIENCE).until(() -> roomMayGoOn.getNumberOfDependents() > 0);

    ada.reading.complete(null);
    ada.session().call(FromUser.Mark::new, PATIENCE); // Her session has now passed on all posts.
    roomMayGoOn.complete(true);

    assertThat(host.next(Notice.Answer.class)).isInstanceOf(Notice.Accepted.class);
  }

  @Test
  void herPostsKeepTheirOrderWhileTheyArePaced() {
    postAfterABlock(12, List.of());
  }

  @Test
  void herLeaveDoesNotOvertakeThem() {
    postAfterABlock(500, List.of(new Request.Leave(0, ROOM)));
  }

  @Test
  void norDoesTheEndOfHerSession() {
    postAfterABlock(500, List.of(new Request.Close()));
  }

  @Test
  void thoseThatWaitTooLongAreRefused() {
    blockAda();
    host.send(new Request.Say(1, ROOM, "takes a moment", null, System.nanoTime()));
    await().atMost(PATIENCE).until(() -> roomMayGoOn.getNumberOfDependents() > 0);
    sayNumbers(500);

    ada.reading.complete(null);

    assertThat(ada.next(Notice.Answer.class))
        .isInstanceOfSatisfying(
            Notice.Refused.class, it -> assertThat(it.why()).isEqualTo(Notice.Refusal.OVERLOADED));
  }

  /** At eight for each post of the replay, they would take over a minute. */
  @Test
  void herPostsKeepUpWhileSheReadsAReplaySlowly() {
    var busy = new Person(chat, "busy", "archive");
    ada.send(new Request.Join(0, "archive"));
    ada.next(Notice.Done.class);
    ada.send(new Request.Close());
    node.whenDown(ada.session()).join();
    IntStream.range(0, 100).forEach(_ -> busy.say("archive", "missed"));
    ada.events.clear();
    ada.forEachReplayedPost = BLOCKED_FOR;
    ada.signIn(chat);
    await()
        .atMost(PATIENCE)
        .until(() -> ada.events.stream().anyMatch(Event.Live.class::isInstance));
    ada.hearUpTo("missed");

    List<String> texts = sayNumbers(500);

    await().atMost(PATIENCE).until(() -> host.events.size() >= texts.size());
    assertThat(host.hearUpTo(texts.getLast())).isEqualTo(texts);
  }

  private void postAfterABlock(int posts, List<Request> then) {
    blockAda();
    host.hearUpTo("x".repeat(2000));
    List<String> texts = sayNumbers(posts);
    then.forEach(ada::send);

    ada.reading.complete(null);

    assertThat(host.hearUpTo(texts.getLast())).isEqualTo(texts);
  }

  private List<String> sayNumbers(int posts) {
    long neverTooLate = System.nanoTime() + PATIENCE.toNanos();
    for (int tag = 1; tag <= posts; tag++) {
      ada.send(new Request.Say(tag, ROOM, String.valueOf(tag), null, neverTooLate));
    }
    return IntStream.rangeClosed(1, posts).mapToObj(String::valueOf).toList();
  }

  private void catchUp() {
    blockAda();
    String text = "x".repeat(2000);
    for (int post = 1; post < POSTS; post++) {
      host.say(ROOM, text);
    }
    host.say(ROOM, "last");

    ada.reading.complete(null);

    assertThat(ada.hearUpTo("last").stream().filter(heard -> !heard.equals(text)))
        .containsExactly("last");
  }

  private void blockAda() {
    host.say(ROOM, "first");
    ada.hearUpTo("first");
    ada.reading = new CompletableFuture<>();
    host.say(ROOM, "x".repeat(2000));
    await()
        .atMost(PATIENCE)
        .during(BLOCKED_FOR)
        .until(() -> ada.reading.getNumberOfDependents() > 0);
  }
}
