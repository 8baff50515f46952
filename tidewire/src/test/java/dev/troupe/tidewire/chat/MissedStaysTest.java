package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Household.ROOM;
import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Reason;
import dev.troupe.tidewire.chat.forwarder.FromUser;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Ada's stays in a room end while her laptop is away, which keeps a cursor or its left rooms. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class MissedStaysTest {
  private final Household home = new Household();
  private final Chat chat = home.chat;
  private final Person phone = new Person(chat, "ada");
  private final Person laptop;
  private final boolean keepsCursor;

  MissedStaysTest(boolean keepsCursor) {
    this.keepsCursor = keepsCursor;
    laptop = new Person(chat, "ada", keepsCursor ? null : Map.of());
    home.close(laptop);
  }

  @AfterEach
  void stop() {
    home.close();
  }

  /** W1220. Nothing that the client brings or the record holds is a time of day. */
  @Test
  void itGetsThePostsOfAStayThatItNeverSawAndThenLeft() {
    stayWith("first");
    home.post("secret");

    assertThat(returnUntilLeft()).containsExactly("first");
  }

  @Test
  void andOnlyOnce() {
    itGetsThePostsOfAStayThatItNeverSawAndThenLeft();
    home.close(laptop);

    assertThat(returnAfterANewJoin()).containsExactly("next");
    assertThat(laptop.notices).isEmpty();
  }

  /** W765. */
  @Test
  void itGetsAGapAndLeftIfTheUserWasRemoved() {
    join();
    home.post("for ada");
    chat.backend().removeMember("ada", ROOM, PATIENCE).join();

    assertThat(returnUntilLeft()).containsExactly("Gap");
  }

  @Test
  void theRestOfAStayComesBeforeLeftAlsoIfItTakesManyPages() {
    readAPostAndGoAway();
    List<String> missed = IntStream.range(0, 150).mapToObj(i -> i + "x".repeat(3000)).toList();
    missed.forEach(home::post);
    leave();
    home.post("secret");

    assertThat(returnUntilLeft()).isEqualTo(missed);
  }

  @Test
  void ofSeveralStaysItGetsAllButWhatWasSaidBetweenThem() {
    readAPostAndGoAway();
    var joins = new ArrayList<Position>();
    for (String text : List.of("first", "second")) {
      home.post(text);
      leave();
      joins.add(home.post("secret"));
      join();
    }
    home.post("third");

    laptop.signIn(chat);

    assertThat(laptop.hearUpTo("third")).containsExactly("first", "second", "third");
    for (Position join : joins) {
      assertThat(laptop.next(Notice.Rejoined.class).position()).isEqualTo(join);
    }
  }

  /** W704, W705, W1013, W1100, W1150. */
  @Test
  void aLaterStayHidesNoEarlierOne() {
    stayWith("first");
    stayWith("second");

    assertThat(returnAfterANewJoin()).containsExactly("first", "second", "next");
  }

  /** W697, W1011. It got a post that was made after the leave had read the room's head. */
  @Test
  void itGetsNoGapIfItHasReadBeyondTheEnd() {
    stayWith("first");
    laptop.positions.put(ROOM, home.post("during the leave"));

    assertThat(returnUntilLeft()).isEmpty();
  }

  @Test
  void norBeforeALaterStay() {
    stayWith("first");
    laptop.positions.put(ROOM, home.post("during the leave"));
    home.post("secret");
    stayWith("second");

    assertThat(returnAfterANewJoin()).containsExactly("second", "next");
  }

  @Test
  void aRoomOfWhichTheRecordKnowsNothingGetsAGapAndLeft() {
    laptop.positions.put(ROOM, home.post("read"));

    assertThat(returnUntilLeft()).containsExactly("Gap");
  }

  @Test
  void andAGapIfNothingShowsThatItHasReadUpToTheJoin() {
    laptop.positions.put(ROOM, home.post("read"));
    home.post("missed");

    assertThat(returnAfterANewJoin()).containsExactly("Gap", "next");
  }

  @Test
  void alsoIfItsPositionIsOfNoEpoch() {
    laptop.positions.put(ROOM, Stay.LONG_AGO);

    assertThat(returnAfterANewJoin()).containsExactly("Gap", "next");
  }

  @Test
  void itIsNotToldOfALeaveAfterWhichTheNextStayBeginsWhereItStands() {
    readAPostAndGoAway();
    home.post("first");
    leave();
    join();
    leave();

    assertThat(returnAfterANewJoin()).containsExactly("first", "next");
    assertThat(laptop.notices).isEmpty();
  }

  @Test
  void aForgedEpochGetsAGapInTheRealOneAndAllThatIsOwed() {
    stayWith("first");
    Position between = home.post("secret");
    home.post("secret");
    laptop.positions.put(ROOM, new Position(between.epoch() + 1, between.offset()));

    assertThat(returnAfterANewJoin()).containsExactly("Gap", "first", "next");
  }

  /** W703, W813. */
  @Test
  void thePostsOfAnImportedStayAreReplayed() {
    List<String> all = IntStream.range(0, 300).mapToObj(i -> "post " + i).toList();
    all.forEach(home::post);
    chat.enroll("ada", ROOM).join();
    leave();
    home.post("secret");

    assertThat(returnUntilLeft()).isEqualTo(all);
  }

  /** W1040. */
  @Test
  void anImportedStayInARoomThatNeverHadAPostHasNoGap() {
    chat.enroll("ada", ROOM).join();
    leave();

    laptop.signIn(chat);
    laptop.insist(List.of(ROOM), Request.Leave::new); // Its answer waits for all that is owed.

    assertThat(heardInTheRoom()).isEmpty();
  }

  @Test
  void butOneWhosePostsHaveAllExpiredHasOne() {
    try (var brief = new Household(Duration.ofSeconds(1), UnaryOperator.identity())) {
      var tablet = new Person(brief.chat, "ada", laptop.left);
      brief.close(tablet);
      Position last = brief.post("expired");
      brief.writeUnheard(new Effect.In(ROOM, Stay.LONG_AGO), new Effect.Out(ROOM, last, false));
      await()
          .atMost(PATIENCE.multipliedBy(2))
          .until(() -> brief.chat.history(ROOM, null, 1, null).join().messages().isEmpty());

      tablet.signIn(brief.chat);
      tablet.next(Notice.Left.class);

      assertThat(tablet.takeHeard()).containsExactly("Gap");
    }
  }

  @Test
  @KnownBug("W1040")
  void norHasAnEmptyOneInARoomThatKeepsItsPostsInMemory() {
    try (var brief = new Household(Duration.ZERO, UnaryOperator.identity())) {
      var tablet = new Person(brief.chat, "ada", laptop.left);
      brief.close(tablet);
      Position head = brief.chat.parts().rooms().get(ROOM).head().join();
      brief.writeUnheard(new Effect.In(ROOM, Stay.LONG_AGO), new Effect.Out(ROOM, head, false));

      tablet.signIn(brief.chat);
      tablet.next(Notice.Left.class);

      assertThat(tablet.takeHeard()).isEmpty();
    }
  }

  /** W872. */
  @Test
  void aStayWhoseEndIsNotKnownGetsOneGap() {
    home.writeUnheard(new Effect.In(ROOM, home.post("before")), new Effect.Out(ROOM, null, false));

    assertThat(returnUntilLeft()).containsExactly("Gap");
    home.close(laptop);
    assertThat(returnAfterANewJoin()).containsExactly("next");
  }

  /** W2880. */
  @Test
  void itsGapReachesToTheNextStay() {
    home.writeUnheard(new Effect.In(ROOM, home.post("before")), new Effect.Out(ROOM, null, false));
    Position missed = home.post("missed");

    join();
    laptop.signIn(chat);

    await().atMost(PATIENCE).until(() -> laptop.events.stream().anyMatch(this::isLiveInTheRoom));
    assertThat(laptop.events).contains(new Event.Gap<>(ROOM, missed, Event.Cause.EVICTED));
  }

  /** W1151. */
  @Test
  void alsoOneThatBeganWhereAnEarlierStayHadLeftTheClient() {
    stayWith("read");
    returnUntilLeft();
    home.close(laptop);
    Position last = chat.parts().rooms().get(ROOM).head().join();
    home.writeUnheard(new Effect.In(ROOM, last), new Effect.Out(ROOM, null, false));
    home.post("missed");

    assertThat(returnAfterANewJoin()).containsExactly("Gap", "next");
  }

  /** W13. The stay ended in an epoch that began on a node whose clock was behind. */
  @Test
  void aPositionOfAnotherEpochDoesNotShowThatAStayWasRead() {
    Position until = home.post("missed");
    var from = new Position(until.epoch() + 1, until.offset() - 10);
    home.writeUnheard(new Effect.In(ROOM, from), new Effect.Out(ROOM, until, false));
    laptop.positions.put(ROOM, new Position(from.epoch(), until.offset() + 10));

    assertThat(returnUntilLeft()).containsExactly("Gap");
  }

  /** W1222. */
  @Test
  void theGapOfAnImportedStayIsInTheRoomsEpoch() {
    long epoch = home.post("missed").epoch();
    home.writeUnheard(new Effect.In(ROOM, Stay.LONG_AGO), new Effect.Out(ROOM, null, true));

    laptop.signIn(chat);
    laptop.next(Notice.Left.class);

    assertThat(laptop.events)
        .singleElement()
        .matches(it -> it instanceof Event.Gap<Post> gap && gap.position().epoch() == epoch);
  }

  /** W1012. */
  @Test
  void aRoomBeginsWithAGapIfAStayInItIsForgotten() {
    stayWith("missed");
    home.visitOtherRooms(Stays.MAX_ENDED);

    assertThat(returnAfterANewJoin()).containsExactly("Gap", "next");
  }

  /** W1012. */
  @Test
  void andANoticeStandsForItIfNoGapCanNameTheRoom() {
    stayWith("missed");
    home.visitOtherRooms(Stays.MAX_ENDED);

    laptop.signIn(chat);

    assertThat(laptop.next(Notice.class)).isInstanceOf(Notice.StaysForgotten.class);
  }

  @Test
  void aStayIsToldIfItsRoomIsAmongTheLastSixHundred() {
    stayWith("missed");
    home.visitOtherRooms(599);

    assertThat(returnAfterANewJoin()).containsExactly("missed", "next");
  }

  @Test
  void beyondThoseOnlyACursorIsSparedAGap() {
    stayWith("missed");
    home.visitOtherRooms(600);

    assertThat(returnAfterANewJoin()).containsExactly(keepsCursor ? "missed" : "Gap", "next");
  }

  /** W693. */
  @Test
  void aRoomThatItWasInGetsAGapAndLeftThen() {
    readAPostAndGoAway();
    home.post("missed");
    leave();
    home.visitOtherRooms(Stays.MAX_ENDED);

    assertThat(returnUntilLeft()).containsExactly("Gap");
  }

  /** W1015. */
  @Test
  void aStayThatItHasReadWholeGetsNoGapHoweverManyFollow() {
    stayWith("read");
    returnUntilLeft();
    home.close(laptop);
    laptop.left = laptop.left == null ? null : Map.of();
    home.visitOtherRooms(Stays.MAX_ENDED);

    laptop.signIn(chat);
    laptop.insist(List.of("hall"), Request.Join::new);

    assertThat(laptop.events).noneMatch(it -> it.topic().equals(ROOM));
  }

  /** W1162, W1223. Its one read decides, so no other can be late or in doubt. */
  @Test
  void aClientThatLacksNothingGetsNoGapAfterManyStays() {
    for (int stay = 0; stay < 205; stay++) {
      Position from = home.post("secret");
      Position until = home.post("read");
      home.writeUnheard(new Effect.In(ROOM, from), new Effect.Out(ROOM, until, false));
      laptop.positions.put(ROOM, until);
    }
    home.reads.clear();

    assertThat(returnUntilLeft()).isEmpty();
    assertThat(home.reads).hasSize(1);
  }

  /** W769, W875. */
  @Test
  void aStayThatEndsWhileAnEarlierOneIsBeingReadIsToldAfterIt() {
    stayWith("first");
    join();
    home.post("second");
    home.pagesArrive = new CompletableFuture<>();

    laptop.signIn(chat);
    assertThat(home.aPageIsRead).succeedsWithin(PATIENCE);
    leave();
    home.post("secret");
    home.pagesArrive.complete(true);
    laptop.next(Notice.Left.class);

    assertThat(laptop.takeHeard()).containsExactly("first", "second");
  }

  /** W411. */
  @Test
  void noPostComesAfterTheClientsOwnLeaveIsDone() {
    stayWith("late");
    home.pagesArrive = new CompletableFuture<>();
    laptop.signIn(chat);
    long version = chat.parts().memberships().read("ada").join().version();

    laptop.send(new Request.Leave(2, ROOM));
    await()
        .atMost(PATIENCE)
        .until(() -> chat.parts().memberships().read("ada").join().version() > version);
    home.pagesArrive.complete(true);

    assertThat(laptop.next(Notice.class)).isInstanceOf(Notice.Left.class);
    assertThat(laptop.takeHeard()).containsExactly("late");
    assertThat(laptop.next(Notice.Answer.class)).isEqualTo(new Notice.Done(2));
    assertThat(laptop.say(ROOM, "hello?")).isInstanceOf(Notice.Refused.class);
    assertThat(laptop.events).isEmpty();
  }

  /** W1760. */
  @Test
  void aPageThatArrivesAfterAnInterruptionWaitsForTheNextSignIn() {
    stayWith("first");
    home.pagesArrive = new CompletableFuture<>();
    laptop.signIn(chat);
    assertThat(home.aPageIsRead).succeedsWithin(PATIENCE);
    laptop.session().send(new FromUser.Interrupted(Reason.NO_CONNECTION));
    laptop.next(Notice.Interrupted.class);

    home.pagesArrive.complete(true);
    assertThat(laptop.say(ROOM, "hello?")).isInstanceOf(Notice.Refused.class);
    assertThat(laptop.events).isEmpty();

    laptop.session().send(new FromUser.Copied());
    laptop.next(Notice.Left.class);
    assertThat(laptop.takeHeard()).containsExactly("first");
  }

  @Test
  void postsThatCannotBeReadNowAreWaitedFor() {
    stayWith("first");
    home.pagesArrive = CompletableFuture.failedFuture(new TimeoutException());

    laptop.signIn(chat);
    assertThat(home.aPageIsRead).succeedsWithin(PATIENCE);
    home.pagesArrive = CompletableFuture.completedFuture(true);
    laptop.next(Notice.Left.class);

    assertThat(laptop.takeHeard()).containsExactly("first");
  }

  @Test
  void aCursorOfAnotherEraOrOfTheFutureCountsForNothing() {
    stayWith("missed");
    join();
    home.post("next");
    long era = chat.parts().memberships().read("ada").join().era();

    for (Cursor forged :
        List.of(new Cursor(era + 1, 0, List.of()), new Cursor(era, 99, List.of()))) {
      laptop.left = null;
      laptop.cursor = forged;
      laptop.positions.clear();
      laptop.signIn(chat);

      assertThat(laptop.hearUpTo("next")).containsExactly("Gap", "next");
      assertThat(laptop.next(Notice.StaysForgotten.class).cursor()).isNotNull();
      home.close(laptop);
    }
  }

  private List<String> returnUntilLeft() {
    laptop.signIn(chat);
    while (!laptop.next(Notice.Left.class).room().equals(ROOM)) {}
    return heardInTheRoom();
  }

  private List<String> returnAfterANewJoin() {
    join();
    home.post("next");
    laptop.signIn(chat);
    await().atMost(PATIENCE).until(() -> laptop.events.stream().anyMatch(this::isLiveInTheRoom));
    return heardInTheRoom();
  }

  private boolean isLiveInTheRoom(Event<Post> event) {
    return event instanceof Event.Live && event.topic().equals(ROOM);
  }

  private List<String> heardInTheRoom() {
    laptop.events.removeIf(it -> !it.topic().equals(ROOM));
    return laptop.takeHeard();
  }

  private void readAPostAndGoAway() {
    join();
    home.post("seen");
    laptop.signIn(chat);
    laptop.hearUpTo("seen");
    home.close(laptop);
    laptop.events.clear();
  }

  private void stayWith(String text) {
    join();
    home.post(text);
    leave();
  }

  private void join() {
    phone.insist(List.of(ROOM), Request.Join::new);
  }

  private void leave() {
    phone.insist(List.of(ROOM), Request.Leave::new);
  }
}
