package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Notice.Accepted;
import dev.troupe.tidewire.chat.Notice.Done;
import dev.troupe.tidewire.chat.Notice.Gap;
import dev.troupe.tidewire.chat.Notice.Interrupted;
import dev.troupe.tidewire.chat.Notice.Left;
import dev.troupe.tidewire.chat.Notice.Live;
import dev.troupe.tidewire.chat.Notice.Members;
import dev.troupe.tidewire.chat.Notice.Online;
import dev.troupe.tidewire.chat.Notice.Refusal;
import dev.troupe.tidewire.chat.Notice.Refused;
import dev.troupe.tidewire.chat.Notice.Said;
import dev.troupe.tidewire.chat.Notice.SignedIn;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The service on one node. Each test has its own users and rooms. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ChatTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(PATIENCE);
  private final Chat chat = new Chat(node, new RestartLimit(3, Duration.ofSeconds(1)));

  private final class Person implements Client {
    final String name;
    final BlockingQueue<Notice> notices = new LinkedBlockingQueue<>();
    final CompletableFuture<Reason> failure = new CompletableFuture<>();
    volatile CompletableFuture<?> reading = CompletableFuture.completedFuture(true);
    volatile @Nullable Pid<SessionMessage> session;

    Person(String name, String... rooms) {
      this.name = name;
      chat.open(this).join();
      next(SignedIn.class);
      for (String room : rooms) {
        send(new Request.Join(0, room));
        next(Done.class);
      }
    }

    @Override
    public String user() {
      return name;
    }

    @Override
    public void onStart(Pid<SessionMessage> started) {
      session = started;
    }

    @Override
    public void onNotice(Notice notice) throws Exception {
      reading.get();
      notices.add(notice);
    }

    @Override
    public void onFailure(Reason reason, boolean restarting) {
      failure.complete(reason);
    }

    void send(Request request) {
      Objects.requireNonNull(session).send(request);
    }

    void post(String room, String text) {
      send(new Request.Post(7, room, text, node.nanoTime()));
    }

    /** Skips notices of other types. */
    <N extends Notice> N next(Class<N> type) {
      try {
        for (Notice notice;
            (notice = notices.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS)) != null; ) {
          if (type.isInstance(notice)) {
            return type.cast(notice);
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      return fail(name + " got no " + type.getSimpleName());
    }
  }

  @AfterAll
  void stop() {
    node.close();
  }

  @Test
  void aPostReachesEverySessionOfEveryMemberAndItsPosterIsTold() {
    Person ada = new Person("ada", "lobby");
    Person phone = new Person("bob", "lobby");
    Person laptop = new Person("bob");
    ada.post("lobby", "hello");
    Said said = new Said("lobby", ada.next(Accepted.class).number(), "ada", "hello", 7);
    assertThat(List.of(phone.next(Said.class), laptop.next(Said.class))).containsOnly(said);
    ada.send(new Request.ListMembers(1, "lobby"));
    assertThat(ada.next(Members.class).users()).containsExactlyInAnyOrder("ada", "bob");
  }

  @Test
  void onlyMembersMayPost() {
    Person cy = new Person("cy", "club");
    cy.send(new Request.Leave(1, "club"));
    cy.next(Left.class);
    cy.next(Done.class);
    cy.post("club", "hello");
    assertThat(cy.next(Refused.class).why()).isEqualTo(Refusal.NOT_IN_ROOM);
    cy.send(new Request.Join(2, "a\0b"));
    assertThat(cy.next(Refused.class).why()).isEqualTo(Refusal.BAD_NAME);
  }

  @Test
  void aMemberWhomARestartedRoomDoesNotKnowYetIsNotToldThatItIsNotInTheRoom() {
    Person lu = new Person("lu", "study");
    Pid<UserMessage> user = chat.users().get("lu").reach().join();
    // The room forgets the user, as it does when it restarts, and the user has yet to notice.
    chat.rooms().get("study").reach().join().send(new RoomMessage.Detach(user));

    lu.post("study", "hello");

    assertThat(lu.next(Refused.class).why()).isEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  void aRoomsCrashIsAGapAfterWhichNumbersGoOnRising() {
    Person di = new Person("di", "attic");
    di.post("attic", "before");
    long before = di.next(Said.class).number();
    node.kill(chat.room("attic").start().join());
    assertThat(di.next(Gap.class)).isEqualTo(new Gap("attic", Reason.KILLED));
    di.next(Live.class);
    di.post("attic", "after");
    assertThat(di.next(Said.class).number()).isGreaterThan(before);
  }

  @Test
  void aRoomThatKeepsCrashingIsTriedAgainAfterARest() {
    Person ed = new Person("ed", "cellar");
    for (int crash = 0; crash < 6; crash++) {
      node.kill(chat.room("cellar").whereIs().join().orElseThrow());
      ed.next(Gap.class);
      ed.next(Live.class);
    }
  }

  @Test
  void aRestartedUserFindsItsRoomsInSharedState() {
    Person flo = new Person("flo", "garden");
    node.kill(chat.user("flo").start().join());
    assertThat(flo.next(Interrupted.class).reason()).isEqualTo(Reason.KILLED);
    assertThat(flo.next(SignedIn.class).rooms()).containsExactly("garden");
    assertThat(flo.next(Live.class).room()).isEqualTo("garden");
  }

  @Test
  void aClientThatStopsReadingIsToldOfTheGapAndHarmsNobody() {
    Person gus = new Person("gus", "hall");
    Person stuck = new Person("hal", "hall");
    stuck.reading = new CompletableFuture<>();
    for (int i = 0; i < 5000; i++) {
      gus.post("hall", "post " + i);
      assertThat(gus.next(Said.class).text()).isEqualTo("post " + i);
    }
    assertThat(stuck.failure).succeedsWithin(PATIENCE).isEqualTo(Reason.MAILBOX_OVERFLOW);
    stuck.reading.complete(null);
    stuck.next(Live.class);
  }

  @Test
  void aPostThatHasWaitedTooLongIsRefused() {
    Person ida = new Person("ida", "porch");
    ida.send(new Request.Post(1, "porch", "stale", node.nanoTime() - 2_000_000_000L));
    assertThat(ida.next(Refused.class).why()).isEqualTo(Refusal.OVERLOADED);
  }

  @Test
  void presenceFollowsSessions() {
    Person jo = new Person("jo");
    jo.send(new Request.Watch("kim"));
    assertThat(jo.next(Online.class)).isEqualTo(new Online("kim", 0));
    Person kim = new Person("kim");
    assertThat(jo.next(Online.class)).isEqualTo(new Online("kim", 1));
    kim.send(new Request.Close());
    assertThat(jo.next(Online.class)).isEqualTo(new Online("kim", 0));
    await().until(() -> !node.isAlive(Objects.requireNonNull(kim.session)));
  }
}
