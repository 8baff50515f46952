package dev.troupe.log.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.Tip;
import dev.troupe.names.simulation.node.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records go only by the limits that the nodes have today, and by a time that most confirm. */
class RetentionStoriesTest extends RecordsStories {
  /** S630. */
  @Test
  void aRaisedAgeHoldsForALogThatNobodyOpens() {
    keptFor = ofSeconds(75);
    Tip tip = startWithRecords(3, 5);
    keptFor = ofDays(1);
    restart(0, 1, 2);
    simulation.runFor(ofMinutes(3));

    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));
  }

  /** S630. */
  @Test
  void aLogIsNotAbandonedByItsFormerAge() {
    betweenSweeps = ofSeconds(8);
    abandonedAfter = ofSeconds(20);
    aRaisedAgeHoldsForALogThatNobodyOpens();
  }

  /** S630. */
  @Test
  void oneNodeWithALongerAgeIsEnoughEvenWhileItIsAway() {
    keptFor = ofSeconds(75);
    Tip tip = startWithRecords(3, 5);
    keptFor = ofDays(1);
    restart(0);
    cluster.machine(0).crash();
    simulation.runFor(ofMinutes(3));

    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));
  }

  /** S630. */
  @Test
  void lowerLimitsOnOneNodeDeleteNothingThoughItHoldsTheLogOrStartsFirst() {
    recordBytes = 10_000;
    Tip tip = startWithRecords(3, 5);
    keptFor = ofSeconds(1);
    keptBytes = 1024;
    restart(0);
    open(cluster.machine(0), ID);
    simulation.runFor(ofMinutes(2));
    simulation.machines().forEach(Machine::crash);
    cluster.machine(0).start();
    simulation.runFor(ofMinutes(2));
    keptFor = ofDays(1);
    keptBytes = Long.MAX_VALUE;
    cluster.machine(1).start();
    cluster.machine(2).start();
    simulation.runFor(ofSeconds(30));

    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));
    assertThat(seats()).allMatch(seat -> LogDisk.of(seat).bytes() > 50_000);
  }

  /** S630. */
  @Test
  void anAgeThatAllHaveLoweredHoldsForALogThatNobodyOpens() {
    recordBytes = 10_000;
    startWithRecords(3, 5);
    simulation.runFor(ofSeconds(70));
    keptFor = ofSeconds(10);
    restart(0, 1, 2);
    simulation.runFor(ofSeconds(70));

    assertThat(seats()).allMatch(seat -> LogDisk.of(seat).bytes() < 1_000);
  }

  /** T682. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aKeyThatWasStampedAheadHoldsTheSizeLimitUpOnlyForItsTime(int laterPosts) {
    keysFor = ofSeconds(75);
    keptBytes = 50_000;
    recordBytes = 10_000;
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    simulation.runFor(ofSeconds(5));
    clockErrors.put(cluster.machine(0), ofDays(1));
    post(log, 20, 1);
    clockErrors.clear();
    post(log, 30, 1);
    simulation.runFor(ofSeconds(60));
    assertThat(read(cluster.machine(1), log.tip())).isEqualTo(numbers(1, 50));

    for (int i = 0; i < 12; i++) {
      post(log, laterPosts, 1);
      simulation.runFor(ofSeconds(10));
    }

    assertThat(read(cluster.machine(1), log.tip())).isNotEmpty().allMatch(it -> it > 40);
  }

  @Test
  void recordsExpireThoughANodeHasBeenAwaySinceTheOthersStarted() {
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(5, 5);
    cluster.machine(4).crash();
    restart(0, 1, 2, 3);
    simulation.runFor(ofSeconds(90));

    assertThat(read(cluster.machine(1), tip)).isEmpty();
  }

  /** S631. */
  @Test
  void aHolderWhoseClockIsBehindDoesNotAgeItsRecords() {
    start(5);
    HeldLog log = open(cluster.machine(0), ID);
    clockErrors.put(cluster.machine(0), ofDays(-2));
    post(log, 30, 1);
    clockErrors.clear();
    post(log, 1, 1);

    assertThat(read(cluster.machine(1), log.tip())).isEqualTo(numbers(1, 31));
  }

  /** S631. */
  @Test
  void aHolderWhoseClockIsAheadDoesNotKeepItsRecordsLonger() {
    keptFor = ofSeconds(20);
    start(3);
    HeldLog log = open(cluster.machine(0), ID);
    clockErrors.put(cluster.machine(0), ofDays(2));
    simulation.runFor(ofSeconds(2));
    post(log, 3, 1);
    simulation.runFor(ofSeconds(15));
    assertThat(read(cluster.machine(1), log.tip())).isEqualTo(numbers(1, 3));
    simulation.runFor(ofSeconds(10));

    assertThat(read(cluster.machine(1), log.tip())).isEmpty();
  }

  /** S241. */
  @Test
  void clocksThatAreAheadInTurnDeleteNothing() {
    Tip tip = startWithRecords(5, 3);
    simulation.runFor(ofSeconds(70));
    for (Machine machine : simulation.machines()) {
      clockErrors.put(machine, ofDays(2));
      simulation.runFor(ofSeconds(12));
      clockErrors.clear();
    }

    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 3));
  }

  /** S241. */
  @Test
  void theLastSeatInReachDeletesNothingByItsOwnClock() {
    Tip tip = startWithRecords(3, 3);
    cluster.machine(1).crash();
    cluster.machine(2).crash();
    clockErrors.put(cluster.machine(0), ofDays(2));
    simulation.runFor(ofSeconds(70));

    assertThat(read(cluster.machine(0), tip)).isEqualTo(numbers(1, 3));
  }

  /** S644. Among three, a node that is away stays a member. */
  @Test
  void theLongerAgeOfAnAbsentMemberOutlastsRestartsOfTheOthers() {
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(3, 5);
    keptFor = ofDays(1);
    restart(0);
    simulation.machines().forEach(Machine::crash);
    keptFor = ofSeconds(100);
    cluster.machine(1).start();
    cluster.machine(2).start();
    simulation.runFor(ofSeconds(30));
    restart(1, 2);
    simulation.runFor(ofMinutes(3));
    keptFor = ofDays(1);
    cluster.machine(0).start();
    simulation.runFor(ofSeconds(30));
    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));
  }

  /** S644. */
  @Test
  void aLongerAgeIsForgottenOnceItsNodeHasLoweredIt() {
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(3, 5);
    keptFor = ofDays(1);
    restart(0);
    keptFor = ofSeconds(100);
    restart(1, 2, 0);
    cluster.machine(0).crash();
    restart(1, 2);
    simulation.runFor(ofMinutes(2));
    cluster.machine(0).start();
    simulation.runFor(ofSeconds(30));

    Tip found = cluster.await(kind(cluster.machine(1)).find(List.of(ID))).getFirst().furthest();
    assertThat(found.last()).isEqualTo(tip.last());
    assertThat(read(cluster.machine(1), found)).isEmpty();
    simulation.runFor(ofSeconds(3));
    assertThat(read(cluster.machine(1), found.revealing())).isEmpty();
  }

  /** S830. */
  @Test
  void aRaiseThatTheOthersTakeBackHoldsWhileANodeIsAway() {
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(5, 5);
    keptFor = ofDays(1);
    restart(0, 1, 2, 3, 4);
    cluster.machine(0).crash();
    keptFor = ofSeconds(100);
    restart(1, 2, 3, 4);
    simulation.runFor(ofMinutes(3));

    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));
  }

  /** S830. */
  @Test
  void theLongerAgeOfANodeThatIsAwayOutlastsItsRemoval() {
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(5, 5);
    keptFor = ofDays(1);
    restart(0);
    cluster.machine(0).crash();
    keptFor = ofSeconds(100);
    restart(1, 2, 3, 4);
    simulation.runFor(ofMinutes(12));

    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));
  }

  /** S830. */
  @Test
  void nodesThatNeverMetTheRemovedOneHeedItsAgeToo() {
    recordBytes = 10_000;
    startAndLoseANodeWithALongerAge();
    simulation.runFor(ofSeconds(30));
    Machine emptied = seats().getFirst();
    emptied.crash();
    emptied.emptyDisk();
    emptied.start();
    simulation.runFor(ofMinutes(2));

    assertThat(seats().subList(0, 3)).contains(emptied);
    assertThat(LogDisk.of(emptied).bytes()).isGreaterThan(50_000);
  }

  /** S830. */
  @Test
  void theAgeOfARemovedNodeOutlastsEveryDiskOfItsTime() {
    Tip tip = startAndLoseANodeWithALongerAge();
    simulation.runFor(ofSeconds(60));
    for (int i = 1; i < 5; i++) {
      cluster.machine(i).crash();
      cluster.machine(i).emptyDisk();
      cluster.machine(i).start();
      simulation.runFor(ofSeconds(40));
      assertThat(read(cluster.machine(1), tip)).as("after n%d", i).isEqualTo(numbers(1, 5));
    }
  }

  /** S830. */
  @Test
  void theAgeOfARemovedNodeEndsOnceAllMembersHaveLoweredTheirs() {
    Tip tip = startAndLoseANodeWithALongerAge();
    simulation.runFor(ofMinutes(2));
    keptFor = ofSeconds(99);
    restart(1, 2, 3);
    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));

    restart(4);
    assertThat(read(cluster.machine(1), tip)).isEmpty();
  }

  /** S830. */
  @Test
  void theAgeOfANodeThatIsDeclaredDownEnds() {
    Tip tip = startAndLoseANodeWithALongerAge();
    cluster.await(
        cluster.machine(1).node().part(Membership.class).declareDown(cluster.machine(0).name()));
    simulation.runFor(ofMinutes(2));

    assertThat(read(cluster.machine(1), tip)).isEmpty();
  }

  /** S830. */
  @Test
  void soDoesThatOfADrainedOne() {
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(5, 5);
    keptFor = ofDays(1);
    restart(4);
    drain(4);
    simulation.runFor(ofMinutes(2));

    assertThat(read(cluster.machine(1), tip)).isEmpty();
  }

  /** S895. */
  @Test
  void theAgeOfARemovedNodeOutlastsTheDrainOfAMemberThatAskedForAsMuch() {
    cluster = new SimulatedCluster(simulation, ofSeconds(20), this::declare);
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(5, 5);
    keptFor = ofDays(1);
    restart(0, 4);
    cluster.machine(0).crash();
    simulation.runFor(ofMinutes(2));
    drain(4);
    simulation.runFor(ofMinutes(2));

    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));
  }

  /** S896. */
  @Test
  void theAgeOfARemovedNodeEndsByALateDown() {
    Tip tip = startAndLoseANodeWithALongerAge();
    simulation.runFor(ofMinutes(2));
    var down =
        cluster.machine(1).node().part(Membership.class).declareDown(cluster.machine(0).name());
    simulation.runFor(ofMinutes(2));

    assertThat(down).isCompleted();
    assertThat(read(cluster.machine(1), tip)).isEmpty();
  }

  /** S896. */
  @Test
  void theAgeOfADrainedNodeEndsThoughAMemberMissedTheDrain() {
    cluster = new SimulatedCluster(simulation, ofSeconds(20), this::declare);
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(5, 5);
    keptFor = ofDays(1);
    restart(4);
    keptFor = ofSeconds(100);
    cluster.machine(3).crash();
    drain(4);
    cluster.machine(3).start();
    simulation.runFor(ofMinutes(3));

    assertThat(read(cluster.machine(1), tip)).isEmpty();
  }

  private void drain(int machine) {
    cluster.await(cluster.machine(machine).node().part(Membership.class).leave());
    cluster.machine(machine).retire();
  }

  private Tip startAndLoseANodeWithALongerAge() {
    cluster = new SimulatedCluster(simulation, ofSeconds(20), this::declare);
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(5, 5);
    keptFor = ofDays(1);
    restart(0);
    cluster.machine(0).crash();
    keptFor = ofSeconds(100);
    return tip;
  }

  /** S644. */
  @Test
  void theLongerAgeOfANodeThatIsAwayOutlastsARestartOfTheOthers() {
    keptFor = ofSeconds(100);
    Tip tip = startWithRecords(5, 5);
    keptFor = ofDays(1);
    restart(0);
    cluster.machine(0).crash();
    keptFor = ofSeconds(100);
    restart(1, 2, 3, 4);
    simulation.runFor(ofMinutes(3));

    assertThat(read(cluster.machine(1), tip)).isEqualTo(numbers(1, 5));
  }

  private Tip startWithRecords(int nodes, int records) {
    start(nodes);
    HeldLog log = open(cluster.machine(0), ID);
    post(log, records, 1);
    return log.tip();
  }

  /** One after another, each with the limits as they are set by then. */
  private void restart(int... machines) {
    for (int machine : machines) {
      cluster.machine(machine).crash();
      cluster.machine(machine).start();
      simulation.runFor(ofSeconds(12));
    }
  }
}
