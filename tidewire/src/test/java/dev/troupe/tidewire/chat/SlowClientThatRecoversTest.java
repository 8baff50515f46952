package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.Cluster;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** L14. Ada's client has been slow in a busy room, and all that has waited for it now goes on. */
class SlowClientThatRecoversTest {
  private static final String ROOM = "hall";

  /** Her user holds back half of them, and a room refuses posts while over 2,000 wait for it. */
  private static final int POSTS = 3000;

  private volatile boolean isCongested;
  private final CompletableFuture<Boolean> roomMayGoOn = new CompletableFuture<>();
  private final Hooks hooks =
      new Hooks() {
        @Override
        public boolean mayPost(String room, Post post) {
          return !post.text().equals("takes a moment") || roomMayGoOn.join();
        }
      };

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .set("retention-mb", "1")
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Cluster cluster =
      Detour.of(Cluster.class, node.cluster(), "isCongested", _ -> isCongested);
  private final Chat chat =
      new Chat(Detour.of(Node.class, node, "cluster", _ -> cluster), RestartLimit.DEFAULT, hooks);
  private final Person host = new Person(chat, "host", ROOM);
  private final Person ada = new Person(chat, "ada", ROOM);

  @AfterEach
  void stop() {
    roomMayGoOn.complete(true);
    ada.reading.complete(null);
    node.close();
  }

  @Test
  void sheGetsWhatHerUserHasHeldBackThoughTheRoomHasEvictedIt() {
    catchUp(false);
  }

  @Test
  @KnownBug("L14")
  void alsoIfTheWayToHerIsCongested() {
    catchUp(true);
  }

  @Test
  @KnownBug("L14")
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

  private void catchUp(boolean beyondCongestion) {
    blockAda();
    String text = "x".repeat(2000);
    for (int post = 1; post < POSTS; post++) {
      host.say(ROOM, text);
    }
    host.say(ROOM, "last");

    isCongested = beyondCongestion;
    ada.reading.complete(null);

    assertThat(ada.hearUpTo("last").stream().filter(heard -> !heard.equals(text)))
        .containsExactly("last");
  }

  private void blockAda() {
    host.say(ROOM, "first");
    ada.hearUpTo("first");
    ada.reading = new CompletableFuture<>();
    host.say(ROOM, "x".repeat(2000));
    await().atMost(PATIENCE).until(() -> ada.reading.getNumberOfDependents() > 0);
  }
}
