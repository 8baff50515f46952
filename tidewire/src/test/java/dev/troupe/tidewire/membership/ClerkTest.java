package dev.troupe.tidewire.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Verdict.Denied;
import dev.troupe.tidewire.stays.Verdict.Done;
import dev.troupe.tidewire.stays.Verdict.Stale;
import dev.troupe.tidewire.stays.Version;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Stories of one clerk, in virtual time. */
class ClerkTest {
  private static final Duration A_MOMENT = Duration.ofMillis(100);
  private static final Duration A_WHILE = Duration.ofSeconds(1);
  private static final Position HEAD = new Position(1, 1);

  private final World world = new World(1, 3);
  private final World.User ada = world.user("ada");

  /** W351. */
  @Test
  void aCrowdSharesItsSavesAndTheWritesOfItsRoom() {
    var crowd = IntStream.range(0, 1000).mapToObj(it -> join("user " + it, "hall")).toList();

    world.run(A_WHILE);

    assertThat(crowd).allMatch(it -> it.getNow(null) instanceof Done);
    assertThat(world.saves).isLessThan(10);
    assertThat(world.listWrites).isLessThan(10);
  }

  /** W351. */
  @Test
  void soDoesOneThatTricklesInWhileItsListIsSlow() {
    world.forEachWrite = Duration.ofMillis(500);

    for (int user = 0; user < 100; user++) {
      var _ = join("user " + user, "hall");
      world.run(Duration.ofMillis(10));
    }
    world.run(A_WHILE);

    assertThat(world.user("user 99").listed).containsExactly("hall");
    assertThat(world.listWrites).isLessThan(5);
  }

  @Test
  void aFailedWriteOfAListIsNotRepeatedAfterALaterOne() {
    world.takesLists = false;
    var _ = join("ada", "hall");
    world.run(A_MOMENT);
    world.takesLists = true;
    world.forEachWrite = Duration.ofMillis(500);

    var left = leave("ada", "hall", ada.replicas.chosen().asBase());
    world.run(A_WHILE);

    assertThat(left.getNow(null)).isInstanceOf(Done.class);
    assertThat(ada.listed).isEmpty();
  }

  /** W1201. */
  @Test
  void aJoinThatIsRepeatedBehindASlowListMakesNoMoreWork() {
    world.forEachWrite = Duration.ofSeconds(4);
    var first = join("ada", "hall");
    world.run(Duration.ofSeconds(3));

    assertThat(await(join("ada", "hall"))).isEqualTo(Denied.OVERLOADED);

    world.run(Duration.ofSeconds(2));
    assertThat(first.getNow(null)).isInstanceOf(Done.class);
    assertThat(world.listWrites).isOne();
  }

  /** W1460. The lists take 400 writes a second, and 4,000 users repeat each try that fails. */
  @Test
  void aCrowdThatIsTooLargeForItsPatienceGetsInAtThePaceOfItsLists() {
    world.betweenWrites = Duration.ofNanos(2_500_000);
    var joined = new HashSet<Integer>();
    IntStream.range(0, 4000).forEach(user -> insist(user, joined));

    world.run(Duration.ofSeconds(13));

    assertThat(joined).hasSize(4000);
    assertThat(world.listWrites).as("no join is made twice").isEqualTo(4000);
  }

  /** W1201. */
  @Test
  void theListsOfManyRoomsAreWrittenAFewAtATime() {
    world.forEachWrite = A_WHILE;
    var rooms = IntStream.range(0, 2000).mapToObj(it -> new Effect.In("room " + it, HEAD));
    var done = new CompletableFuture<Boolean>();
    Stays stays = Stays.NONE.after(rooms.<Effect>map(it -> it).toList());
    world.deliver(new ClerkMessage.Adopt("ada", stays, World.pid(done::complete)));

    world.run(A_WHILE.minus(A_MOMENT));
    assertThat(world.listWrites).isEqualTo(Listing.ROOMS_AT_ONCE);

    world.run(Duration.ofSeconds(5));
    assertThat(done).isCompletedWithValue(true);
    assertThat(ada.listed).hasSize(2000);
  }

  @Test
  void soAreThoseOfManyUsersWhoJoinARoomEach() {
    world.forEachWrite = A_WHILE;
    var crowd = IntStream.range(0, 2000).mapToObj(it -> join("user " + it, "room " + it)).toList();

    world.run(A_WHILE.minus(A_MOMENT));
    assertThat(world.listWrites).isBetween(1, Listing.ROOMS_AT_ONCE);

    world.run(Duration.ofSeconds(5));
    assertThat(crowd)
        .map(it -> it.getNow(null))
        .allMatch(it -> it instanceof Done || it == Denied.OVERLOADED)
        .anyMatch(Done.class::isInstance);
  }

  @Test
  void aJoinDoesNotWaitForItsSpreadButWhatFollowsAnEndDoes() {
    world.takesSpreads = false;
    Done joined = (Done) await(join("ada", "hall"));
    assertThat(await(join("ada", "attic"))).isInstanceOf(Done.class);

    var left = leave("ada", "hall", joined.touched());
    world.run(A_MOMENT);
    var again = join("ada", "hall");
    world.run(A_WHILE);
    assertThat(List.of(left, again)).noneMatch(CompletableFuture::isDone);

    world.takesSpreads = true;
    world.run(A_WHILE);
    assertThat(left.getNow(null)).isInstanceOf(Done.class);
    assertThat(again.getNow(null)).isInstanceOf(Stale.class);
  }

  @Test
  void aChangeThatWasExpectedNeedsOnlyItsCommit() {
    world.deliver(new ClerkMessage.Expect("ada", World.pid(_ -> {})));
    world.run(A_WHILE);
    int saves = world.saves;

    var joined = join("ada", "hall");
    var savesByThen = joined.thenApply(_ -> world.saves);
    world.run(A_MOMENT);

    assertThat(joined.getNow(null)).isInstanceOf(Done.class);
    assertThat(savesByThen).isCompletedWithValue(saves);
  }

  @Test
  void oneThatNeverComesLeavesNothingBehind() {
    Done joined = (Done) await(join("ada", "hall"));
    world.run(A_WHILE);

    world.deliver(new ClerkMessage.Expect("ada", World.pid(_ -> {})));
    world.run(Clerk.LINGER.multipliedBy(2));

    assertThat(ada.replicas.chosen().asBase()).isEqualTo(joined.touched());
    assertThat(world.note).isEqualTo(Note.NONE);
    assertThat(world.isClerkRunning()).isFalse();
  }

  /** W2060. Twenty joins a second are a clerk's share on thirty machines. */
  @Test
  void aSlowNodeOfALargeClusterTakesItsOrdinaryFlowOfJoins() {
    world.members = 30;
    world.forEachWrite = A_WHILE;
    var joins = new ArrayList<CompletableFuture<Verdict>>();

    for (int user = 0; user < 600; user++) {
      joins.add(join("user " + user, "room " + user));
      world.run(Duration.ofMillis(50));
    }
    world.run(A_WHILE.plus(A_MOMENT));

    assertThat(joins).allMatch(it -> it.getNow(null) instanceof Done);
  }

  @Test
  void theTryThatFollowsAStaleOneNeedsOnlyItsCommit() {
    Done joined = (Done) await(join("ada", "hall"));
    var stale = remove("ada", "hall", Version.NONE);
    world.run(A_MOMENT);
    assertThat(stale.getNow(null)).isInstanceOf(Stale.class);
    int saves = world.saves;

    var removed = remove("ada", "hall", joined.touched());
    var savesByThen = removed.thenApply(_ -> world.saves);
    world.run(A_MOMENT);

    assertThat(removed.getNow(null)).isInstanceOf(Done.class);
    assertThat(savesByThen).isCompletedWithValue(saves);
  }

  @Test
  void aUserCannotFendOffItsRemovalByJoiningAgainAndAgain() {
    await(join("ada", "hall"));
    Stale first = (Stale) await(remove("ada", "hall", Version.NONE));

    assertThat(await(join("ada", "hall"))).isEqualTo(Denied.UNAVAILABLE);
    assertThat(await(join("ada", "attic"))).isInstanceOf(Done.class);

    assertThat(await(remove("ada", "hall", first.touched()))).isInstanceOf(Done.class);
    assertThat(await(join("ada", "hall")))
        .isInstanceOfSatisfying(Stale.class, it -> assertThat(it.isRemoved()).isTrue());
  }

  @Test
  void aRemovalThatIsNotRepeatedBarsJoinsOnlyBriefly() {
    await(join("ada", "hall"));
    await(remove("ada", "hall", Version.NONE));

    world.run(Duration.ofSeconds(2));

    assertThat(await(join("ada", "hall"))).isInstanceOf(Done.class);
  }

  @Test
  void aStaleRequestLearnsHowLongAgoItsOppositeWasAtLeast() {
    await(join("ada", "hall"));
    world.run(A_WHILE);
    assertThat(unopposedTimeOfARemoval()).isBetween(A_WHILE, A_WHILE.plusMillis(200));

    world.killClerk();
    assertThat(unopposedTimeOfARemoval()).isLessThan(A_MOMENT);

    world.run(Clerk.LINGER.plus(A_WHILE));
    assertThat(world.isClerkRunning()).isFalse();
    assertThat(unopposedTimeOfARemoval()).isBetween(Clerk.LINGER, Clerk.LINGER.plus(A_MOMENT));
  }

  /** W696. */
  @Test
  void aFullNoteRefusesJoinsFirstAndRemovalsLast() {
    Done joined = (Done) await(join("ada", "hall"));
    world.run(A_WHILE);
    world.takesLists = false;

    var joins = IntStream.range(0, Note.MAX_USERS).mapToObj(it -> join("a" + it, "hall")).toList();
    var leaves =
        IntStream.range(0, Note.MAX_USERS)
            .mapToObj(it -> leave("b" + it, "hall", Version.NONE))
            .toList();
    var removal = remove("ada", "hall", joined.touched());
    world.run(Duration.ofSeconds(4));

    assertThat(joins.getLast()).isCompletedWithValue(Denied.OVERLOADED);
    assertThat(leaves.getFirst()).isNotDone();
    assertThat(leaves.getLast()).isCompletedWithValue(Denied.OVERLOADED);
    assertThat(ada.replicas.chosen().open()).isEmpty();
    assertThat(world.note.unfinished()).hasSizeLessThanOrEqualTo(Note.MAX_USERS);

    world.takesLists = true;
    world.run(Duration.ofSeconds(4));
    assertThat(removal.getNow(null)).isInstanceOf(Done.class);
    assertThat(await(join("late", "hall"))).isInstanceOf(Done.class);
  }

  /** W696. */
  @Test
  void aUsersOwnUnfinishedLeavesAreBoundedAndKeepNoRemovalOut() {
    await(join("ada", "attic"));
    Done joined = (Done) await(join("ada", "hall"));
    world.takesLists = false;

    var _ = leave("ada", "attic", joined.touched());
    var leaves =
        IntStream.range(0, Stays.MAX_MARKS)
            .mapToObj(it -> leave("ada", "room " + it, Version.NONE))
            .toList();
    var _ = remove("ada", "hall", joined.touched());
    world.run(A_WHILE);
    assertThat(leaves.getLast()).isCompletedWithValue(Denied.OVERLOADED);
    assertThat(ada.replicas.chosen().open()).isEmpty();

    world.killClerk();
    world.takesLists = true;
    world.replaceClerk();
    world.run(A_WHILE);
    assertThat(ada.listed).isEmpty();
  }

  @Test
  void changesGoOnWithASeatAwayAndOutliveTheLossOfTheOtherTwo() {
    Done joined = (Done) await(join("ada", "hall"));
    ada.replicas.setFirstAway(true);
    assertThat(await(remove("ada", "hall", joined.touched()))).isInstanceOf(Done.class);
    assertThat(await(join("ada", "attic"))).isInstanceOf(Done.class);

    ada.replicas.setFirstAway(false);
    ada.replicas.loseAllDisksButTheFirst();
    assertThat(ada.replicas.chosen().open()).containsOnlyKeys("hall");

    assertThat(read().open()).containsOnlyKeys("attic");
    assertThat(await(join("ada", "hall"))).isInstanceOf(Stale.class);
  }

  @Test
  void soDoThoseOfARecordThatWasLastWrittenBeforeAnEarlierLoss() {
    await(join("ada", "hall"));
    world.run(A_WHILE);
    ada.replicas.loseAllDisksButTheFirst();
    ada.replicas.setFirstAway(true);
    assertThat(await(remove("ada", "hall", read().asBase()))).isInstanceOf(Done.class);
    assertThat(await(join("ada", "attic"))).isInstanceOf(Done.class);
    ada.replicas.loseAllDisksButTheFirst();
    assertThat(await(remove("ada", "attic", read().asBase()))).isInstanceOf(Done.class);
    assertThat(await(join("ada", "cellar"))).isInstanceOf(Done.class);

    ada.replicas.setFirstAway(false);
    ada.replicas.loseAllDisksButTheFirst();

    assertThat(ada.replicas.chosen().open()).containsOnlyKeys("hall");
    assertThat(read().open()).containsOnlyKeys("cellar");
  }

  @Test
  void aRecordIsNotRebuiltWhileTheNodeWithItsSpareIsAway() {
    Done joined = (Done) await(join("ada", "hall"));
    ada.replicas.setFirstAway(true);
    await(remove("ada", "hall", joined.touched()));
    ada.replicas.setFirstAway(false);
    ada.replicas.loseAllDisksButTheFirst();

    world.reachesSpares = false;
    assertThat(await(join("ada", "attic"))).isEqualTo(Denied.UNAVAILABLE);

    world.reachesSpares = true;
    assertThat(read().open()).isEmpty();
  }

  @Test
  void onceAllSparesAreReplayedANodeThatIsAwayHoldsUpNobody() {
    await(join("ada", "hall"));
    world.run(A_WHILE);
    ada.replicas.loseAllDisksButTheFirst();
    world.areSparesReplayed = true;
    world.reachesSpares = false;

    assertThat(read().open()).containsOnlyKeys("hall");
  }

  @Test
  void soDoesTheFirstOfAUserThatTheLastSeatHasNeverHeardOf() {
    ada.replicas.setFirstAway(true);
    await(join("ada", "hall"));
    ada.replicas.setFirstAway(false);
    ada.replicas.loseAllDisksButTheFirst();

    await(join("ada", "attic"));

    assertThat(read().open()).containsOnlyKeys("hall", "attic");
  }

  @Test
  void sparesGoOnlyOnceTheRecordIsOnThreeDisks() {
    ada.replicas.setFirstAway(true);
    await(join("ada", "hall"));
    var drop = new ClerkMessage.DropSpares("ada", World.pid(_ -> {}));

    world.deliver(drop);
    world.run(A_WHILE);
    assertThat(ada.spares).hasSize(1);

    ada.replicas.setFirstAway(false);
    for (int sweep = 0; sweep < 10; sweep++) { // The third disk may be late.
      world.deliver(drop);
      world.run(A_MOMENT);
    }
    assertThat(ada.spares).isEmpty();
  }

  /** W1672. They share a key, so a change that needs a spare would wait behind all of them. */
  @Test
  void aSweepIsAnsweredOnlyWhenItsSparesHaveGone() {
    world.forEachWrite = A_WHILE;
    var answered = new ArrayList<Boolean>();

    for (int sweep = 0; sweep < 10; sweep++) { // The third disk may be late.
      world.deliver(new ClerkMessage.DropSpares("user " + sweep, World.pid(answered::add)));
    }

    world.run(A_WHILE.minus(A_MOMENT));
    assertThat(answered).hasSizeLessThan(10);
    world.run(A_WHILE);
    assertThat(answered).hasSize(10);
  }

  @Test
  void aBaseFromAnotherEraCountsForNothing() {
    Done joined = (Done) await(join("ada", "hall"));
    ada.replicas.loseAllDisksButTheFirst();

    Stale stale = (Stale) await(remove("ada", "hall", joined.touched()));

    assertThat(await(remove("ada", "hall", stale.touched()))).isInstanceOf(Done.class);
  }

  @Test
  void aRecordIsAdoptedOnlyByAUserWhoHasNone() {
    for (String room : List.of("hall", "attic")) {
      Stays old = Stays.NONE.after(List.of(new Effect.In(room, HEAD)));
      var done = new CompletableFuture<Boolean>();
      world.deliver(new ClerkMessage.Adopt("ada", old, World.pid(done::complete)));

      assertThat(await(done)).isTrue();
      assertThat(ada.listed).containsExactly("hall");
      assertThat(read().open()).containsOnlyKeys("hall");
    }
  }

  @Test
  void listsAreBroughtIntoLineOnRequest() {
    await(join("ada", "hall"));
    ada.listed.clear();
    ada.listed.add("attic");
    var done = new CompletableFuture<Boolean>();

    world.deliver(
        new ClerkMessage.Relist("ada", Set.of("hall", "attic"), World.pid(done::complete)));

    assertThat(await(done)).isTrue();
    assertThat(ada.listed).containsExactly("hall");
  }

  private void insist(int user, Set<Integer> joined) {
    var verdict = join("user " + user, "room " + user);
    world.agenda.after(Duration.ofNanos(World.PATIENCE), () -> verdict.complete(null));
    var _ =
        verdict.thenAccept(
            it -> {
              if (it instanceof Done) {
                joined.add(user);
              } else {
                world.agenda.after(Duration.ofMillis(250), () -> insist(user, joined));
              }
            });
  }

  private Duration unopposedTimeOfARemoval() {
    return Duration.ofNanos(((Stale) await(remove("ada", "hall", Version.NONE))).unopposedFor());
  }

  private Stays read() {
    var stays = new CompletableFuture<Stays>();
    world.deliver(new ClerkMessage.Settle("ada", World.pid(stays::complete)));
    return await(stays);
  }

  private CompletableFuture<Verdict> join(String user, String room) {
    return send(user, new Intent(new Effect.In(room, HEAD), Version.NONE, true));
  }

  private CompletableFuture<Verdict> leave(String user, String room, Version base) {
    return send(user, new Intent(new Effect.Out(room, HEAD, false), base, true));
  }

  private CompletableFuture<Verdict> remove(String user, String room, Version base) {
    return send(user, new Intent(new Effect.Out(room, HEAD, true), base, false));
  }

  private CompletableFuture<Verdict> send(String user, Intent intent) {
    var verdict = new CompletableFuture<Verdict>();
    world.deliver(
        new ClerkMessage.Amend(user, intent, World.PATIENCE, World.pid(verdict::complete)));
    return verdict;
  }

  private <T> T await(CompletableFuture<T> answer) {
    world.run(A_MOMENT);
    assertThat(answer).isDone();
    return answer.join();
  }
}
