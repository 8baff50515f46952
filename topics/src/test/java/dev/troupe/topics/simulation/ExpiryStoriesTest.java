package dev.troupe.topics.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.log.protocol.HolderProtocol;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.simulation.RevisedCluster.Keep;
import dev.troupe.topics.simulation.RevisedCluster.Say;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A seat deletes only what a majority has just confirmed, and never takes that back. */
class ExpiryStoriesTest {
  /** Longer than keys are kept. */
  private static final Duration AGE = ofSeconds(160);

  /** With the slack of a sweep. */
  private static final Duration TO_EXPIRE = ofSeconds(180);

  private static final List<String> TEXTS = List.of("secret", "second", "third");

  private @Nullable RevisedCluster started;

  /** S2400. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void homesThatWereCutOffDuringARaiseKeepTheirCopies(long seed) {
    startWithTexts(seed);
    run(ofSeconds(140));
    Network.Damage cut = texts().simulation.network().isolate(seat(0), seat(1));
    keep(ofDays(1));
    run(ofSeconds(40));
    List.of(seat(3), seat(4)).forEach(spare -> spare.hangDisk(ofSeconds(8)));
    cut.heal();
    run(ofSeconds(30));

    assertThatAllHomesHaveTheTexts();
  }

  /** S2400. */
  @Test
  void aHomeThatWasPausedDuringARaiseOfTheKindKeepsItsCopy() {
    startWithTexts(1);
    run(ofSeconds(140));
    pause(seat(0));
    texts().kept = ofDays(1);
    restart(seat(4));
    run(ofSeconds(60));

    assertThatAllHomesHaveTheTexts();
  }

  /** S2400. */
  @Test
  void aHomeThatWasPausedWhileAnExporterCameKeepsItsCopy() {
    startWithTexts(1);
    run(ofSeconds(140));
    pause(seat(0));
    exportInVain(seat(4));
    run(ofSeconds(60));

    assertThatAllHomesHaveTheTexts();
  }

  /** S2400. */
  @Test
  void sparesThatMissedARaiseDoNotSayThatAnythingIsGone() {
    startWithTexts(1);
    restart(seat(3));
    restart(seat(4));
    keep(ofDays(1));
    run(TO_EXPIRE);
    List.of(seat(0), seat(1), seat(2)).forEach(Machine::crash);

    var history = texts().topic(seat(3).index()).scan(0, 1 << 20);
    run(ofSeconds(10));

    assertThat(history).isCompletedExceptionally();
    assertThat(RevisedCluster.onDisk(seat(3))).contains("third");
  }

  /** S2403. A restart leaves the kind's limits unheard for a minute. */
  @Test
  void anAgeOfItsOwnDeletesNothingUnexportedWhileAMemberIsAwaited() {
    startWithTexts(1);
    texts().simulation.machines().forEach(this::exportInVain);
    keep(ofSeconds(10));
    run(TO_EXPIRE);
    seat(4).crash();
    restart(seat(0));
    run(ofSeconds(30));

    assertThatAllHomesHaveTheTexts();
  }

  /** S2401. */
  @Test
  void aHomeThatMissedAWithdrawalWhichHasExpiredDoesNotShowTheTextWhileAnotherIsDown() {
    withdrawWhileAHomeIsDown();
    seat(1).crash();
    texts().start(seat(0));

    for (int look = 0; look < 20; look++) {
      run(ofSeconds(2));
      assertThat(scanFrom(seat(0))).doesNotContain("secret");
    }
  }

  /** S2401. */
  @Test
  void norAfterARaise() {
    withdrawWhileAHomeIsDown();
    keep(ofDays(1));
    texts().start(seat(0));
    run(ofSeconds(30));

    assertThatTheSecretIsGone();
  }

  /** S2401. The others have compared what they had deleted, at each start. */
  @Test
  void norDoTheOthersFetchItAgain() {
    withdrawWhileAHomeIsDown();
    keep(ofDays(1));
    texts().start(seat(0));
    run(ofSeconds(30));
    restart(seat(1));
    restart(seat(2));

    assertThatTheSecretIsGone();
  }

  /** S2402. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aWithdrawalThatFindsItsMessageGoneHoldsForASeatThatIsAway(int away) {
    long secret = expireWhileASeatIsDown(away);

    assertThat(texts().withdraw(secret)).isEqualTo(Reviser.GONE);

    raiseAndStart(away);
    assertThatTheSecretIsGone();
  }

  /** S2402. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void soDoesAScanThatFindsNothing(int away) {
    expireWhileASeatIsDown(away);

    assertThat(scanFrom(seat(1))).isEmpty();

    raiseAndStart(away);
    assertThatTheSecretIsGone();
  }

  /** S2850. */
  @Test
  void andForAFormerSeatThatReturns() {
    expireWhileASeatIsDown(0);
    Machine former = seat(0);
    texts().simulation.runUntil(ofMinutes(12), () -> !texts().seats().contains(former));
    run(ofSeconds(10));

    assertThat(scanFrom(seat(1))).isEmpty();

    texts().kept = ofDays(1);
    restart(seat(3));
    texts().start(former);
    run(RevisedCluster.TO_SETTLE);
    assertThat(texts().seats()).contains(former);
    assertThatTheSecretIsGone();
  }

  @Test
  void aScanCommitsNothingIfAnEarlierOneHasPassedOverTheSame() {
    startWithTexts(1);
    restart(seat(3));
    run(TO_EXPIRE);
    assertThat(scanFrom(seat(1))).isEmpty();
    run(RevisedCluster.TO_SETTLE);
    var heads = LogDisk.of(seat(0)).entries();

    assertThat(scanFrom(seat(1))).isEmpty();

    assertThat(LogDisk.of(seat(0)).entries()).isEqualTo(heads);
  }

  @Test
  void anExpiredMessageIsHiddenLongBeforeItsSweep() {
    start(1, ofMinutes(32));
    texts().say("secret");
    texts().say("second");
    run(ofMinutes(32).minusSeconds(5));
    assertThat(texts().history()).containsExactly("secret", "second");

    run(ofSeconds(10));

    assertThat(texts().history()).isEmpty();
    assertThat(texts().retried(it -> texts().topic(it).summary(null, null)).last()).isNull();
    assertThat(texts().onDisks()).contains("secret");
  }

  @Test
  void aMessageThatIsHiddenAndThenWithdrawnStaysAwayAfterARaise() {
    start(1, ofMinutes(32));
    long secret = texts().say("secret");
    texts().say("second");
    run(ofMinutes(32).plusSeconds(5));
    assertThat(texts().history()).isEmpty();
    assertThat(scanFrom(seat(0))).containsExactly("secret", "second");

    assertThat(texts().withdraw(secret)).isInstanceOf(Receipt.Accepted.class);
    keep(ofDays(1));
    run(RevisedCluster.TO_SETTLE);

    assertThat(texts().history()).contains("second");
    assertThatTheSecretIsGone();
  }

  /** S2576. Nobody asks the owner between the expiry and the raise. */
  @Test
  void theOwnersMemoryBringsNothingBackAfterARaise() {
    start(1, ofSeconds(10));
    long secret = RevisedCluster.offsetIn(texts().ask(null, it -> new Say("secret", it)));
    run(ofSeconds(15));
    texts().simulation.machines().forEach(this::scanFrom); // That brings their sweeps forward.
    run(ofSeconds(15));
    assertThat(texts().withdraw(secret)).isEqualTo(Reviser.GONE);

    keep(ofDays(1));

    assertThat(texts().history()).isEmpty();
  }

  /** D2618. They have no keys, and are younger than a key lasts. */
  @Test
  void aLoweredAgeHidesAYoungTopicsFirstMessagesAtOnce() {
    started = new RevisedCluster(1, ofDays(1), Numbering.FROM_TIME_OF_DAY);
    TEXTS.forEach(text -> texts().ask(null, it -> new Say(text, it)));
    run(ofSeconds(20));

    keep(ofSeconds(10));

    assertThat(texts().history()).isEmpty();
  }

  /** Every seat has had it. */
  private long expireWhileASeatIsDown(int away) {
    start(1, AGE);
    long secret = texts().say("secret");
    restart(seat(away));
    seat(away).crash();
    run(TO_EXPIRE);
    return secret;
  }

  private void raiseAndStart(int away) {
    keep(ofDays(1));
    texts().start(seat(away));
    run(RevisedCluster.TO_SETTLE);
  }

  private void withdrawWhileAHomeIsDown() {
    long secret = startWithTexts(1);
    seat(0).crash();
    assertThat(texts().withdraw(secret)).isInstanceOf(Receipt.Accepted.class);
    run(TO_EXPIRE);
    texts().say("later");
    assertThat(texts().history()).containsExactly("later");
  }

  private void assertThatTheSecretIsGone() {
    assertThat(texts().history()).doesNotContain("secret");
    for (Machine machine : texts().simulation.machines()) {
      assertThat(scanFrom(machine)).as("from %s", machine).doesNotContain("secret");
    }
    assertThat(texts().onDisks()).doesNotContain("secret");
  }

  private void assertThatAllHomesHaveTheTexts() {
    for (int home = 0; home < 3; home++) {
      assertThat(RevisedCluster.onDisk(seat(home))).as("home %d", home).contains(TEXTS);
    }
  }

  private List<String> scanFrom(Machine machine) {
    return texts().retried(_ -> texts().topic(machine.index()).scan(0, 1 << 20)).messages().stream()
        .map(RevisedCluster::brief)
        .toList();
  }

  private void exportInVain(Machine machine) {
    texts()
        .kind(machine.index())
        .export(
            _ -> {
              throw new IllegalStateException("The archive is down");
            });
  }

  private void start(long seed, Duration age) {
    started = new RevisedCluster(seed, age);
  }

  /** Returns the offset of the first. */
  private long startWithTexts(long seed) {
    start(seed, AGE);
    return TEXTS.stream().map(texts()::say).toList().getFirst();
  }

  private void keep(Duration age) {
    assertThat(texts().ask(null, ticket -> new Keep(new TopicLimits(age, null), ticket)))
        .isInstanceOf(Receipt.Accepted.class);
  }

  /** Its seats go on before the thread that hears of the others' limits. */
  private void pause(Machine machine) {
    machine.node().holdUp(HolderProtocol.NAME, ofSeconds(43));
    machine.node().pause(ofSeconds(40));
  }

  private void restart(Machine machine) {
    machine.crash();
    texts().start(machine);
    run(ofSeconds(12));
  }

  private void run(Duration duration) {
    texts().simulation.runFor(duration);
  }

  private Machine seat(int index) {
    return texts().seats().get(index);
  }

  private RevisedCluster texts() {
    return Objects.requireNonNull(started);
  }
}
