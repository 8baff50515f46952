package dev.troupe.tidewire.chat.forwarder;

import static dev.troupe.tidewire.chat.Household.ROOM;
import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Household;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Person;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A forwarder reads its user's record as seldom as will do, and misses none of its changes. */
class ForwarderTest {
  private final Household home = new Household();
  private final Chat chat = home.chat;

  ForwarderTest() {
    home.writeUnheard(new Effect.In(ROOM, Stay.LONG_AGO));
    home.reads.clear();
  }

  @AfterEach
  void stop() {
    home.close();
  }

  @Test
  void aSignInIsOneReadAndTheForwarderEndsAfterTheLastSession() {
    var ada = new Person(chat, "ada");
    await().atMost(PATIENCE).until(() -> ada.positions.containsKey(ROOM));

    ada.send(new Request.Close());

    await().atMost(PATIENCE).until(() -> chat.forwarder("ada").isEmpty());
    assertThat(home.reads).hasSize(1);
  }

  @Test
  void sessionsThatWaitTogetherShareOneRead() {
    home.readsEnd = new CompletableFuture<>();
    long since = chat.nanoTime();
    var firsts = new ArrayList<CompletableFuture<SessionMessage>>();

    for (int session = 0; session < 5; session++) {
      firsts.add(new CompletableFuture<>());
      open(since, firsts.getLast());
    }
    home.readsEnd.complete(true);

    firsts.forEach(first -> assertThat(first).succeedsWithin(PATIENCE));
    assertThat(home.reads).hasSize(1);
  }

  @Test
  void aReadEndsWithTheLastSession() {
    home.readsEnd = new CompletableFuture<>();
    Pid<SessionMessage> session = open(chat.nanoTime(), new CompletableFuture<>());
    await().atMost(PATIENCE).until(() -> !home.reads.isEmpty());

    home.node.kill(session);

    await().atMost(PATIENCE).until(() -> chat.forwarder("ada").isEmpty());
    assertThat(home.reads).singleElement().matches(CompletableFuture::isCancelled);
  }

  /** W1222. However long that takes, a room begins without a gap. */
  @Test
  void aReadThatFailsIsTriedAgainWhileASessionWaits() {
    var ada = new Person(chat, "ada");
    home.close(ada);
    ada.positions.clear();
    home.post("first");
    home.reads.clear();
    home.readsEnd = CompletableFuture.failedFuture(new TimeoutException());

    chat.open(ada).join();
    await().atMost(PATIENCE).until(() -> home.reads.size() >= 3);
    home.readsEnd = CompletableFuture.completedFuture(true);

    assertThat(ada.hearUpTo("first")).containsExactly("first");
  }

  @Test
  void changesThatAreHeardNeedNoRead() {
    var ada = new Person(chat, "ada");
    var phone = new Person(chat, "ada");
    home.reads.clear();

    phone.insist(List.of("hall"), Request.Join::new);
    phone.insist(List.of(ROOM), Request.Leave::new);

    assertThat(ada.next(Notice.Left.class).room()).isEqualTo(ROOM);
    await().atMost(PATIENCE).until(() -> ada.positions.containsKey("hall"));
    assertThat(home.reads).isEmpty();
  }

  @Test
  void aSignInHasAChangeOfWhichTheForwarderHasNotHeard() {
    var ada = new Person(chat, "ada");
    home.close(ada);
    home.writeUnheard(new Effect.Out(ROOM, null, true));

    chat.open(ada).join();

    assertThat(ada.next(Notice.SignedIn.class).rooms()).isEmpty();
  }

  @Test
  void soHasTheRefusalOfAStranger() {
    var ada = new Person(chat, "ada");
    assertThat(ada.say("hall", "hi")).isEqualTo(new Notice.Refused(7, Notice.Refusal.NOT_IN_ROOM));

    home.writeUnheard(new Effect.In("hall", Stay.LONG_AGO));

    assertThat(ada.say("hall", "hi")).isEqualTo(new Notice.Refused(7, Notice.Refusal.UNAVAILABLE));
  }

  @Test
  void whoIsNotCalledOneWithoutARead() {
    var ada = new Person(chat, "ada");
    home.readsEnd = new CompletableFuture<>();

    assertThat(ada.say("hall", "hi")).isEqualTo(new Notice.Refused(7, Notice.Refusal.UNAVAILABLE));
  }

  @Test
  void aChangeThatCannotBeReadInterruptsUntilItCan() {
    var ada = new Person(chat, "ada");
    home.writeUnheard(new Effect.Out(ROOM, home.post("last"), true));
    Stays latest = chat.parts().memberships().read("ada").join();
    home.readsEnd = new CompletableFuture<>();

    chat.parts().forwarders().onChange(new Revision("ada", latest.era(), latest.version(), null));

    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Interrupted(Reason.TIMEOUT));
    home.readsEnd.complete(true);
    assertThat(((Notice.SignedIn) ada.next(Notice.class)).rooms()).isEmpty();
    assertThat(ada.next(Notice.class)).isInstanceOf(Notice.Left.class);
  }

  private Pid<SessionMessage> open(long since, CompletableFuture<SessionMessage> first) {
    Pid<SessionMessage> session = home.node.spawn((_, message) -> first.complete(message));
    chat.parts()
        .forwarders()
        .start("ada")
        .send(new ForwarderMessage.Open(session, Set.of(), since));
    return session;
  }
}
