package dev.troupe.tidewire.chat.session;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Detour;
import dev.troupe.tidewire.chat.Household;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Person;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.SessionMessage;
import dev.troupe.tidewire.chat.forwarder.ForwarderMessage;
import dev.troupe.tidewire.chat.forwarder.FromUser;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.AdmissionControl;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W708. The waits that a live client is not told of do not add up. */
class LateRoomsTest {
  private static final String ROOM = "hall";
  private static final Event<Post> LATE = new Event.Suspended<>(ROOM, Reason.TIMEOUT);

  private volatile boolean isOverloaded;
  private volatile boolean leasesRunOut;

  private final Household home = new Household(Duration.ZERO, this::withFaults);
  private final Node node = home.node;
  private final Chat chat = home.chat;

  LateRoomsTest() {
    home.writeUnheard(new Effect.In(ROOM, Stay.LONG_AGO));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aWithheldPostIsSignalledBeforeTheForwarderGivesUpAndComesLater() {
    Person ada = signIn();
    distrustUntilTheNextCheck();

    post("withheld");

    await().atMost(PATIENCE).until(() -> !ada.events.isEmpty() || !ada.notices.isEmpty());
    assertThat(ada.events).containsExactly(LATE);
  }

  @Test
  void aPostIsSignalledAtOnceIfTheLeaseHasRunOut() {
    Person ada = signIn();
    leasesRunOut = true;

    assertThatAPostIsSignalledAtOnce(ada);
    leasesRunOut = false;
    assertThat(ada.hearUpTo("withheld")).containsExactly("Suspended", "withheld");
    await().atMost(PATIENCE).until(() -> ada.events.peek() instanceof Event.Live);
  }

  @Test
  void aPostThatIsWithheldForAMomentIsNotSignalled() {
    Person ada = signIn();
    ada.reading = new CompletableFuture<>();
    post("first");
    post("withheld");

    hearOfAnUnknownChange();
    ada.reading.complete(null);

    assertThat(ada.hearUpTo("withheld")).containsExactly("first", "withheld");
  }

  @Test
  void unlessTheNodeIsOverloaded() {
    Person ada = signIn();
    isOverloaded = true;
    distrustUntilTheNextCheck();

    assertThatAPostIsSignalledAtOnce(ada);
  }

  @Test
  void anOverloadedNodeGivesAForwarderNoGrace() {
    Person ada = signIn();
    isOverloaded = true;

    node.kill(chat.forwarder("ada").orElseThrow());

    assertThat(ada.next(Notice.class)).isEqualTo(new Notice.Interrupted(Reason.KILLED));
    assertThat(ada.next(Notice.class)).isInstanceOf(Notice.SignedIn.class);
  }

  @Test
  void aNewForwarderPassesASuspensionOnBeforeItHasAList() {
    home.readsEnd = new CompletableFuture<>();
    var first = new CompletableFuture<SessionMessage>();
    Pid<SessionMessage> session = node.spawn((_, message) -> first.complete(message));
    Pid<ForwarderMessage> forwarder = chat.parts().forwarders().start("ada");

    forwarder.send(new ForwarderMessage.Open(session, Set.of(ROOM), node.nanoTime()));

    await()
        .atMost(PATIENCE)
        .until(() -> chat.parts().rooms().get(ROOM).subscribers(1).join().total() > 0);
    forwarder.send(new FromUser.Forwarded(new Event.Suspended<>(ROOM, Reason.NO_CONNECTION)));
    assertThat(first).succeedsWithin(PATIENCE).isInstanceOf(FromUser.Forwarded.class);
  }

  @Test
  void anOverloadedNodeRefusesAPostThatHasWaitedHalfASecond() {
    Person ada = signIn();
    isOverloaded = true;

    ada.send(new Request.Say(7, ROOM, "old", null, System.nanoTime() - Submitter.LONGEST_WAIT / 2));

    assertThat(ada.next(Notice.Answer.class)).isInstanceOf(Notice.Refused.class);
  }

  /** W851. */
  @Test
  void aCheckThatHasWaitedForItsLeaseGivesWayToLiveWork() {
    var listCameAs = new CompletableFuture<WorkClass>();
    Pid<SessionMessage> session = node.spawn((_, _) -> listCameAs.complete(WorkClass.current()));
    Pid<ForwarderMessage> forwarder = chat.parts().forwarders().start("ada");
    leasesRunOut = true;

    forwarder.send(new ForwarderMessage.Open(session, Set.of(ROOM), node.nanoTime()));
    await()
        .atMost(PATIENCE)
        .until(() -> chat.parts().rooms().get(ROOM).subscribers(1).join().total() > 0);
    leasesRunOut = false;

    assertThat(listCameAs).succeedsWithin(PATIENCE).isEqualTo(WorkClass.RECOVERY);
  }

  private Person signIn() {
    var ada = new Person(chat, "ada");
    await().atMost(PATIENCE).until(() -> ada.events.poll() instanceof Event.Live);
    post("hello");
    ada.hearUpTo("hello");
    return ada;
  }

  private void distrustUntilTheNextCheck() {
    home.readsEnd = new CompletableFuture<>();
    hearOfAnUnknownChange();
  }

  private void hearOfAnUnknownChange() {
    home.writeUnheard(new Effect.In(ROOM, Stay.LONG_AGO));
    Stays copy = Objects.requireNonNull(chat.parts().forwarders().copyOf("ada")).stays();
    chat.parts()
        .leases()
        .spread(List.of(new Revision("ada", copy.era(), copy.version() + 1, null)))
        .join();
  }

  private void post(String text) {
    chat.backend().publish(ROOM, new Post("host", text, 0), null).join();
  }

  private void assertThatAPostIsSignalledAtOnce(Person ada) {
    long began = System.nanoTime();
    post("withheld");
    await().atMost(PATIENCE).until(() -> !ada.events.isEmpty() || !ada.notices.isEmpty());
    assertThat(ada.events).containsExactly(LATE);
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(LateRooms.PATIENCE);
  }

  private Node withFaults(Node real) {
    var skipped = new AtomicLong();
    long term = Duration.ofSeconds(4).toNanos();
    var door = Detour.of(AdmissionControl.class, real.admission(), "isShedding", _ -> isOverloaded);
    Node faulty = Detour.of(Node.class, real, "admission", _ -> door);
    return Detour.of(
        Node.class,
        faulty,
        "nanoTime",
        clock -> (long) clock.call() + skipped.addAndGet(leasesRunOut ? term : 0));
  }
}
