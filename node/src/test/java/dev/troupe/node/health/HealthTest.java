package dev.troupe.node.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated nodes, whose disks and links are as the test says. */
class HealthTest implements Scenario {
  private static final Duration QUICK = ofMillis(2);
  private static final Duration SLOW = ofMillis(450);

  private final List<Patient> patients = new ArrayList<>();
  private final Map<String, Member> members = new TreeMap<>();
  private Simulation cluster = new Simulation(1);
  private int mostResting = 1;

  private final class Patient implements Examination, Health.Rest {
    final SimulatedNode node;
    final Health health;
    final Set<String> poorLinks = new HashSet<>();
    Duration sync = QUICK;
    Duration wait = QUICK;
    double used = 0.5;
    double stolen;
    boolean isCatchingUp;
    boolean isOnlyHost;
    boolean rests;
    boolean hasRoom;
    int timesRested;

    Patient(SimulatedNode node) {
      this.node = node;
      health =
          node.install("health", HealthMessage.class, host -> new Health(host, this, this, true));
    }

    @Override
    public CompletableFuture<Duration> timeSync() {
      var took = new CompletableFuture<Duration>();
      Duration own = sync;
      cluster.after(own, () -> took.complete(own));
      return took;
    }

    @Override
    public boolean isCatchingUp() {
      return isCatchingUp;
    }

    @Override
    public CompletableFuture<Set<String>> poorLinks() {
      return CompletableFuture.completedFuture(poorLinks);
    }

    @Override
    public Duration queueWait() {
      return wait;
    }

    @Override
    public Cores cores() {
      return new Cores(used, stolen);
    }

    @Override
    public boolean canBeSpared() {
      return !isOnlyHost;
    }

    @Override
    public CompletableFuture<?> begin(Ailment ailment) {
      assertThat(rests).isEqualTo(ailment == Ailment.STALLS);
      timesRested++;
      return CompletableFuture.completedFuture(rests = true);
    }

    @Override
    public CompletableFuture<?> end() {
      assertThat(rests).isTrue();
      return CompletableFuture.completedFuture(rests = false);
    }

    @Override
    public void setHasRoom(boolean hasIt) {
      hasRoom = hasIt;
    }

    /** Half of its cores are taken, and it needs most of the rest. */
    void squeeze(Duration waits) {
      stolen = 0.5;
      used = 0.4;
      wait = waits;
    }

    void losePacketsToAll() {
      poorLinks.addAll(members.keySet());
      poorLinks.remove(node.id().name());
    }
  }

  @Override
  public void boot(SimulatedNode node) {
    patients.add(new Patient(node));
    members.put(node.id().name(), node.member());
  }

  @Override
  public void checkSafety() {
    if (resting() > mostResting) {
      throw new AssertionError(resting() + " nodes rest");
    }
  }

  @Override
  public void checkProgress() {}

  @Test
  void aNodeWithASlowDiskRestsUntilItHasBeenWellAndLongerAfterARelapse() {
    Patient sick = start(1, 5);
    for (int recovery : List.of(20, 40)) {
      sick.sync = SLOW;
      cluster.runFor(ofSeconds(8));
      assertThat(sick.rests).isTrue();
      assertThat(patients.getLast().health.patients()).containsValue(Ailment.DISK);
      cluster.runFor(ofMinutes(3));

      sick.sync = QUICK;
      cluster.runFor(ofSeconds(recovery));
      assertThat(sick.health.ailment()).isEqualTo(Ailment.DISK);
      cluster.runFor(ofSeconds(5));
      assertThat(sick.rests).isFalse();
      assertThat(sick.health.ailment()).isNull();
      assertThat(patients.getLast().health.patients()).isEmpty();
    }
    assertThat(sick.timesRested).isEqualTo(2);
  }

  /** N410. */
  @Test
  void theOnlyHostOfAKindGoesOnWorking() {
    Patient sick = start(1, 5);
    sick.isOnlyHost = true;
    sick.sync = SLOW;
    cluster.runFor(ofSeconds(30));
    assertThat(sick.health.ailment()).isEqualTo(Ailment.DISK);
    assertThat(sick.timesRested).isZero();
    assertThat(patients.getLast().health.patients()).isEmpty();

    sick.isOnlyHost = false;
    cluster.runUntil(ofSeconds(2), () -> sick.rests);

    sick.isOnlyHost = true;
    cluster.runUntil(ofSeconds(2), () -> !sick.rests);
  }

  /** O1522. */
  @Test
  void aNodeThatIsBehindWithoutItsCoresYieldsAndStaysReady() {
    Patient starved = start(1, 5);
    starved.wait = SLOW;
    cluster.runFor(ofSeconds(8));
    assertThat(starved.rests).isFalse();
    cluster.runFor(ofSeconds(5));
    assertThat(starved.rests).isTrue();
    assertThat(starved.health.ailment()).isEqualTo(Ailment.CORES);
    assertThat(starved.health.isResting()).isFalse();

    starved.wait = QUICK;
    cluster.runUntil(ofSeconds(30), () -> !starved.rests && starved.health.ailment() == null);
  }

  /** R2730. */
  @Test
  void oneWhoseCoresAreTakenYieldsBeforeItIsFarBehindAndOnlyWhatItMust() {
    Patient squeezed = start(1, 5);
    squeezed.squeeze(ofMillis(20));
    cluster.runUntil(ofSeconds(6), squeezed.health::isYielding);
    cluster.runFor(ofSeconds(10));
    assertThat(squeezed.hasRoom).isFalse();

    squeezed.used = 0.2;
    squeezed.stolen = 0.25;
    squeezed.wait = QUICK;
    cluster.runUntil(ofSeconds(6), () -> squeezed.hasRoom);
    cluster.runFor(ofMinutes(5));
    assertThat(squeezed.timesRested).as("its work would not fit again").isOne();
    assertThat(squeezed.health.isYielding()).isTrue();

    squeezed.stolen = 0;
    cluster.runUntil(ofSeconds(30), () -> !squeezed.rests && squeezed.health.ailment() == null);
  }

  /** R2730. */
  @Test
  void itTakesNothingBackWhileOtherWorkFillsTheCoresThatHaveReturned() {
    Patient squeezed = start(1, 5);
    squeezed.squeeze(ofMillis(20));
    cluster.runUntil(ofSeconds(6), squeezed.health::isYielding);

    squeezed.stolen = 0.1;
    squeezed.used = 0.8;
    cluster.runFor(ofMinutes(2));
    assertThat(squeezed.health.isYielding()).isTrue();

    squeezed.used = 0.4;
    squeezed.wait = QUICK;
    cluster.runUntil(ofSeconds(30), () -> !squeezed.rests);
  }

  /** R2941. */
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.5})
  void aYieldEndsWithinAMinuteOnceNoOtherNodeIsBetterOff(double used) {
    Patient first = start(1, 5);
    first.squeeze(ofMillis(20));
    cluster.runUntil(ofSeconds(6), first.health::isYielding);

    for (Patient sharing : patients) {
      sharing.wait = QUICK;
      sharing.used = used;
      sharing.stolen = 0.48;
    }

    cluster.runUntil(ofSeconds(60), () -> !first.rests && first.health.ailment() == null);
    cluster.runFor(ofMinutes(2));
    assertThat(first.timesRested).isOne();
  }

  @Test
  void thoseThatStillKeepUpLeaveAPlaceForOneThatDoesNot() {
    mostResting = 5;
    start(1, 30);
    for (Patient squeezed : patients.subList(0, 6)) {
      squeezed.squeeze(ofMillis(20));
      cluster.runFor(ofSeconds(10));
    }
    assertThat(resting()).isEqualTo(4);

    patients.getLast().squeeze(SLOW);
    cluster.runUntil(ofSeconds(15), patients.getLast().health::isYielding);
  }

  @Test
  void nodesThatShareTheirCoresNeitherYieldNorCountAsSickForThat() {
    mostResting = 0;
    Patient slowest = start(1, 5);
    patients.forEach(it -> it.squeeze(QUICK));
    slowest.wait = ofMillis(40);

    for (int second = 0; second < 60; second++) {
      cluster.runFor(ofSeconds(1));
      assertThat(slowest.health.ailment()).isNull();
    }
  }

  @Test
  void oneThatUsesItsCoresDoesNotAndNeitherDoAllTogether() {
    mostResting = 0;
    Patient overloaded = start(1, 5);
    overloaded.wait = SLOW;
    overloaded.used = 0.9;
    cluster.runFor(ofSeconds(30));
    assertThat(overloaded.health.ailment()).isNull();

    overloaded.used = 0.5;
    patients.forEach(it -> it.wait = SLOW);
    cluster.runFor(ofSeconds(60));
    assertThat(overloaded.health.ailment()).isEqualTo(Ailment.CORES);
  }

  @Test
  void yieldingTakesNoPlaceFromARestAndBecomesOneIfTheDiskFailsToo() {
    mostResting = 2;
    Patient starved = start(1, 5);
    Patient sick = patients.getLast();
    starved.wait = SLOW;
    cluster.runUntil(ofSeconds(15), () -> starved.rests);
    sick.sync = SLOW;
    cluster.runUntil(ofSeconds(10), sick.health::isResting);
    sick.sync = QUICK;
    cluster.runUntil(ofSeconds(30), () -> !sick.rests);

    starved.sync = SLOW;
    cluster.runUntil(ofSeconds(15), starved.health::isResting);
    assertThat(starved.timesRested).isEqualTo(2);
  }

  @Test
  void fiveOfThirtyYield() {
    mostResting = 5;
    start(1, 30);
    patients.subList(0, 5).forEach(it -> it.wait = SLOW);
    cluster.runUntil(ofSeconds(15), () -> resting() == 5);
  }

  /** R1820. */
  @Test
  void oneThatStallsAlthoughItHasYieldedRestsInItsPlaceUntilItIsWell() {
    mostResting = 2;
    Patient starved = start(1, 5);
    patients.getLast().sync = SLOW;
    starved.wait = ofSeconds(1);
    cluster.runUntil(ofSeconds(12), () -> starved.rests);
    assertThat(starved.health.isResting()).isFalse();

    cluster.runUntil(ofSeconds(4), starved.health::isResting);
    starved.wait = SLOW;
    cluster.runFor(ofSeconds(60));
    assertThat(starved.health.ailment()).isEqualTo(Ailment.STALLS);
    assertThat(starved.timesRested).isEqualTo(2);

    starved.wait = QUICK;
    cluster.runUntil(ofSeconds(30), () -> !starved.rests && starved.health.ailment() == null);
  }

  /** R2121. */
  @Test
  void oneThatStallsKeepsItsClientsUntilMostOthersHaveRoom() {
    Patient starved = start(1, 5);
    patients.subList(1, 3).forEach(it -> it.used = 0.95);
    starved.wait = ofSeconds(1);
    cluster.runFor(ofSeconds(60));
    assertThat(starved.health.isYielding()).isTrue();

    patients.get(1).used = 0.5;
    cluster.runUntil(ofSeconds(6), starved.health::isResting);
  }

  /** R2122. */
  @Test
  void oneThatIsCatchingUpYieldsOnlyIfItsHostTakesItsCores() {
    Patient starved = start(1, 5);
    starved.isCatchingUp = true;
    starved.wait = SLOW;
    cluster.runFor(ofSeconds(30));
    assertThat(starved.health.ailment()).isNull();

    starved.stolen = 0.4;
    cluster.runUntil(ofSeconds(13), starved.health::isYielding);
  }

  /** R2120. */
  @Test
  void aDrainWaitsForAStartingPeerWithoutWhichAGroupHasNoMajority() {
    Patient drained = start(1, 3);
    patients.subList(0, 2).forEach(it -> it.health.onServing());
    cluster.runFor(ofSeconds(1));

    var isSpared = drained.health.whenStartingPeersServe();
    cluster.runFor(ofSeconds(20));
    assertThat(isSpared).isNotDone();

    patients.getLast().health.onServing();
    cluster.runFor(ofSeconds(1));
    assertThat(isSpared).isCompletedWithValue(true);
  }

  @Test
  void butNotForEverNorForOneThatIsAwayOrNotNeeded() {
    Patient drained = start(1, 3);
    patients.subList(0, 2).forEach(it -> it.health.onServing());
    var besideAStuckOne = drained.health.whenStartingPeersServe();
    cluster.runFor(ofSeconds(31));
    assertThat(besideAStuckOne).isCompletedWithValue(false);

    var besideOneThatGoes = drained.health.whenStartingPeersServe();
    var _ = cluster.network().isolate(patients.getLast().node.machine());
    cluster.runFor(ofSeconds(5));
    assertThat(besideOneThatGoes).isCompletedWithValue(true);

    Patient oneOfFive = start(2, 5);
    patients.subList(0, 4).forEach(it -> it.health.onServing());
    var besideThreeThatServe = oneOfFive.health.whenStartingPeersServe();
    cluster.runFor(ofSeconds(1));
    assertThat(besideThreeThatServe).isCompletedWithValue(true);
  }

  /** D1523. Its requests got through only when its links had mended. */
  @Test
  void nobodyBeginsToRestFromLinksThatHaveMended() {
    mostResting = 0;
    Patient mended = start(1, 5);
    mended.isOnlyHost = true;
    mended.losePacketsToAll();
    cluster.runFor(ofSeconds(10));
    mended.poorLinks.clear();
    cluster.runFor(ofSeconds(2));

    mended.isOnlyHost = false;
    cluster.runFor(ofSeconds(10));
    assertThat(mended.health.ailment()).isNull();
  }

  @Test
  void aHungDiskIsSlowToo() {
    Patient sick = start(1, 3);
    sick.sync = ofMinutes(60);
    cluster.runFor(ofSeconds(8));
    assertThat(sick.rests).isTrue();
  }

  @Test
  void theNodeWhoseLinksAreAllBadRestsWhicheverEndNotices() {
    Patient sender = start(1, 5);
    sender.losePacketsToAll();
    cluster.runFor(ofSeconds(6));
    assertThat(sender.rests).isTrue();

    Patient receiver = start(2, 3);
    patients.stream().skip(1).forEach(it -> it.poorLinks.add(receiver.node.id().name()));
    cluster.runFor(ofSeconds(7));
    assertThat(receiver.rests).isTrue();
    assertThat(receiver.health.ailment()).isEqualTo(Ailment.LINK);
    assertThat(patients.getLast().health.ailment()).isNull();
  }

  @Test
  void nobodyRestsFromWhatAilsAll() {
    mostResting = 0;
    for (int seed = 0; seed < 10; seed++) {
      Patient first = start(seed, 5);
      patients.forEach(it -> it.sync = SLOW);
      cluster.runFor(ofSeconds(30));
      assertThat(first.health.ailment()).isEqualTo(Ailment.DISK);

      patients.forEach(Patient::losePacketsToAll);
      cluster.runFor(ofSeconds(30));
      assertThat(first.health.ailment()).isEqualTo(Ailment.LINK);

      patients.forEach(it -> it.poorLinks.clear());
      cluster.runFor(ofSeconds(30));
      patients.forEach(it -> it.sync = QUICK);
      cluster.runFor(ofSeconds(30));
    }
  }

  @Test
  void aNodeThatIsBusyPausedOrCatchingUpIsNotSick() {
    mostResting = 0;
    Patient busy = start(1, 5);
    busy.sync = SLOW;
    for (int round = 0; round < 30; round++) {
      busy.node.pause(ofMillis(1_300));
      cluster.runFor(ofMillis(1_400));
    }
    busy.isCatchingUp = true;
    cluster.runFor(ofSeconds(30));
    assertThat(busy.health.ailment()).isNull();
  }

  @Test
  void ofTwoThatFallIllTogetherOneRestsAndThenTheOther() {
    for (int seed = 0; seed < 20; seed++) {
      start(seed, 6);
      List<Patient> sick = patients.subList(0, 2);
      sick.get(0).sync = SLOW;
      cluster.runFor(ofSeconds(1 + seed % 2));
      sick.get(1).losePacketsToAll();
      cluster.runUntil(ofMinutes(1), () -> resting() == 1);
      cluster.runFor(ofMinutes(2));

      Patient first = sick.get(sick.get(0).rests ? 0 : 1);
      first.sync = QUICK;
      first.poorLinks.clear();
      cluster.runUntil(ofMinutes(1), () -> !first.rests && resting() == 1);
    }
  }

  @Test
  void aRestingNodeThatIsCutOffGivesUpItsPlaceBeforeAnotherGetsIt() {
    Patient first = start(1, 7);
    first.sync = SLOW;
    cluster.runUntil(ofSeconds(10), () -> first.rests);

    var _ = cluster.network().isolate(first.node.machine());
    patients.getLast().sync = SLOW;

    cluster.runUntil(ofSeconds(90), () -> patients.getLast().rests);
  }

  private Patient start(long seed, int nodes) {
    patients.clear();
    members.clear();
    cluster = new Simulation(seed);
    cluster.start(this, nodes);
    var group = new Group(members.keySet().stream().limit(Group.SEATS).toList(), 1);
    var view = new View(1, members, Set.of(), List.of(group));
    for (Patient patient : patients) {
      patient.node.publish(view);
      patient.node.pause(
          ofMillis(
              1_000 + cluster.random().nextInt(1_000))); // So that their looks differ in phase.
    }
    cluster.runFor(ofSeconds(6));
    return patients.getFirst();
  }

  private long resting() {
    return patients.stream().filter(it -> it.rests).count();
  }
}
