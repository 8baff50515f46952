package dev.troupe.verify.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Reason;
import dev.troupe.verify.faults.check.Judgement;
import dev.troupe.verify.faults.check.Verdict;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The judge draws its lines where the documents do: each story differs just across one. */
class JudgementTest {
  private static final String A = "a#1";
  private static final String B = "b#1";
  private static final String C = "c#1";
  private static final int END_MILLIS = 60_000;

  private final History history = new History();
  private int stallFrom;
  private int stallTo;

  @Test
  void aSignalAfterSixSecondsIsLate() {
    signalSixSecondsAfterADeath();

    assertThat(violated()).containsExactly("P2 signals");
  }

  @Test
  void unlessTheWatcherWasPausedForTwoOfThem() {
    stallFrom = 21_000;
    stallTo = 23_000;
    signalSixSecondsAfterADeath();

    assertThat(violated()).isEmpty();
  }

  @Test
  void starvationMovesNoDeadline() {
    record(26_000, A, new Fact.Starved(20_000_000, 5_000_000));
    signalSixSecondsAfterADeath();

    assertThat(violated()).containsExactly("P2 signals");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNameThatOnlyStarvationHasCostLeavesTheRunUnjudged(boolean isAlone) {
    record(24_000, A, new Fact.NameLost("name"));
    record(25_000, A, new Fact.Starved(15_000_000, 9_000_000));
    stallFrom = isAlone ? 0 : 20_000;
    stallTo = isAlone ? 0 : 23_000;

    assertThat(violated()).isEmpty();
    List<Verdict> verdicts = Judgement.of(history, Duration.ZERO).verdicts();
    var judgement = new Judgement(verdicts.stream().filter(Verdict::holds).toList(), "");
    assertThat(judgement.exitStatus()).isEqualTo(isAlone ? Judgement.NOT_JUDGED : 0);
  }

  @Test
  void aMoveThatLeavesAJobUndoneIsFound() {
    record(20_000, A, new Fact.JobTaken(1, 7));
    record(20_100, A, new Fact.WorkerStopped(7, "Shutdown[detail=moved]", true));

    assertThat(violated()).containsExactly("Moves");
  }

  @Test
  void soIsACallThatTimesOutWithNoFaultNearIt() {
    record(35_000, A, new Fact.JobOutcome(1, "worker", 20_000_000, "TIMEOUT"));

    assertThat(violated()).containsExactly("Moves");
  }

  @Test
  void aHolderMayRecordAnOldProofLate() {
    handOverAName(10_100);

    assertThat(violated()).isEmpty();
  }

  @Test
  void butMayNotProveLifeAfterItsSuccessorHas() {
    handOverAName(15_000);

    assertThat(violated()).containsExactly("P3 names");
  }

  @Test
  void aReadMayBeBehindForLessThanThreeSeconds() {
    readWithoutAWrite("Acknowledged", 12_900);

    assertThat(violated()).isEmpty();
  }

  @Test
  void butNoLonger() {
    readWithoutAWrite("Acknowledged", 13_500);

    assertThat(violated()).containsExactly("P4 state");
  }

  @Test
  void anUnknownWriteMayVanish() {
    readWithoutAWrite("Unknown", 30_000);

    assertThat(violated()).isEmpty();
  }

  @Test
  void aStoppedProcessMayRunAfterItsNextStart() {
    runAfterAStop(12_500);

    assertThat(violated()).isEmpty();
  }

  @Test
  void butNotBeforeIt() {
    runAfterAStop(11_500);

    assertThat(violated()).containsExactly("Kept");
  }

  @Test
  void aLetterMayBeLostBeforeASignal() {
    loseALetter(10_100);

    assertThat(violated()).isEmpty();
  }

  @Test
  void butNotAfterTheLastOne() {
    loseALetter(9_900);

    assertThat(violated()).containsExactly("Sends by name");
  }

  @Test
  void anAgreedReadMayNotBeBehindAtAll() {
    record(9_990, A, new Fact.Writing(1, "key", "add", 7));
    record(10_000, A, new Fact.Written(1, "Acknowledged", 0));
    record(10_100, B, new Fact.ReadSet("key", "agreed", 10_001_000, ""));

    assertThat(violated()).containsExactly("P4 state");
  }

  @Test
  void aWriteThatNeededAHungDiskIsFound() {
    record(20_000, A, new Fact.Writing(1, "key", "add", 7));
    record(20_100, A, new Fact.Written(1, "Acknowledged", 0));
    record(30_000, "faults", new Fact.DiskWasSlow("c", true, 19_000_000, 19_000_000, 30_000_000));

    assertThat(violated()).containsExactly("P4 state");
  }

  @Test
  void starvationExcusesAParcelThatIsLostWithItsStream() {
    loseAParcelWhileStarved("NO_CONNECTION");

    assertThat(violated()).isEmpty();
  }

  @Test
  void butNotOneThatIsLostInAMove() {
    loseAParcelWhileStarved("Shutdown[detail=moved]");

    assertThat(violated()).containsExactly("Parcels");
  }

  @Test
  void aFalseReasonForACouriersEndIsFound() {
    record(20_000, A, new Fact.CourierEnding(1));
    record(21_000, B, new Fact.CourierDown(1, "NO_CONNECTION"));

    assertThat(violated()).containsExactly("Parcels");
  }

  @Test
  void aCourierMayEndWithItsSendsDroppedOnlyIfItsParcelIsLost() {
    record(20_000, A, new Fact.CourierEnding(1));
    record(21_000, B, new Fact.CourierDown(1, Reason.SENDS_DROPPED.toString()));
    assertThat(violated()).isEmpty();

    record(21_100, B, new Fact.Received(1, 1, 2));
    assertThat(violated()).contains("Parcels");
  }

  private void loseAParcelWhileStarved(String reason) {
    record(20_000, A, new Fact.Shipping(1, 1, "Large"));
    record(20_100, A, new Fact.ReaderDown(1, reason));
    record(25_000, A, new Fact.Starved(15_000_000, 9_000_000));
  }

  private void runAfterAStop(long proofMillis) {
    record(10_000, A, new Fact.Keeping("name", "stopped"));
    record(12_000, A, new Fact.Keeping("name", "starting"));
    record(proofMillis + 1, B, new Fact.Holding("name", 1, proofMillis * 1_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"100|1,2|true", "100|1|false", "100|1,3|false", "101|2,2|false"})
  void historyHasEachAcceptedPostOnce(long first, String posts, boolean holds) {
    for (int post = 1; post <= 2; post++) {
      record(10_000 + 10 * post, A, new Fact.Posting(1, post, "hall"));
      record(10_005 + 10 * post, A, new Fact.Answered(1, post, "accepted", 99 + post));
    }
    record(20_000, A, new Fact.Recalled(1, "hall", 19_000_000, 0, first, posts));

    assertThat(violated()).isEqualTo(holds ? List.of() : List.of("P4 posts"));
  }

  /** Three posts have the numbers 101 to 103, and the first is marked, with the time 5. */
  @ParameterizedTest
  @CsvSource({
    "101, 2, 103, 3, 6, true",
    "101, 1, 103, 3, 6, false",
    "0, 3, 103, 3, 6, false",
    "102, 1, 103, 3, 6, false",
    "101, 1, 102, 2, 6, false",
    "101, 2, 103, 2, 6, false",
    "101, 2, 103, 3, 4, false",
    "101, 0, 0, 0, 0, false"
  })
  void aListHasEachConfirmedPostAndMark(
      long read, long unread, long last, long post, long millis, boolean holds) {
    for (int each = 1; each <= 3; each++) {
      record(10_000 + 10 * each, A, new Fact.Posting(1, each, "hall"));
      record(10_005 + 10 * each, A, new Fact.Answered(1, each, "accepted", 100 + each));
    }
    record(11_000, A, new Fact.Marking("ada", "hall", 101, 5));
    record(11_010, A, new Fact.Marked("ada", "hall", 101));
    record(
        20_000, B, new Fact.Conversed("ada", "hall", 19_000_000, read, unread, last, post, millis));

    assertThat(violated()).isEqualTo(holds ? List.of() : List.of("Unread"));
  }

  @ParameterizedTest
  @CsvSource({
    "history, new;b, true",
    "history, new, true",
    "history, a;b, false",
    "notices, b, false",
    "notices, a lost gap, false",
    "conversation, 2 b, true",
    "conversation, 1 new, true",
    "conversation, 3 b, false"
  })
  void aReaderSeesEachConfirmedEditAndAtMostOneMore(String source, String texts, boolean holds) {
    record(10_000, A, new Fact.Correcting("hall", 1, "post", "a,b"));
    record(10_010, A, new Fact.Corrected("hall", 1, "accepted"));
    record(11_000, A, new Fact.Correcting("hall", 2, "edit", "new,b"));
    record(11_010, A, new Fact.Corrected("hall", 2, "accepted"));
    record(19_500, A, new Fact.Correcting("hall", 3, "delete", "new"));
    record(20_000, A, new Fact.Proofread("hall", source, 19_000_000, texts.replace(';', ',')));

    assertThat(violated()).isEqualTo(holds ? List.of() : List.of("Edits"));
  }

  @Test
  void nothingExcusesAGapInARoom() {
    record(10_000, A, new Fact.NotLive(1, "hall", "gap new_epoch"));

    assertThat(violated()).containsExactly("P4 posts");
  }

  private void loseALetter(long signalMillis) {
    record(10_000, A, new Fact.Mailing(1, 1));
    record(signalMillis, A, new Fact.ReaderDown(1, "NO_CONNECTION"));
    record(30_000, A, new Fact.Mailing(1, 2));
  }

  private void signalSixSecondsAfterADeath() {
    record(19_000, A, new Fact.Watching(1, 1, false, B));
    record(20_000, B, new Fact.Ending(-1));
    record(26_000, A, new Fact.Signalled(1, 1, "NORMAL"));
  }

  private void handOverAName(long lastProofMillis) {
    record(10_000, A, new Fact.Holding("name", 1, 9_900_000));
    record(14_000, B, new Fact.Holding("name", 2, 13_900_000));
    record(15_100, A, new Fact.Holding("name", 1, lastProofMillis * 1_000));
  }

  private void readWithoutAWrite(String outcome, long millis) {
    record(9_990, A, new Fact.Writing(1, "key", "add", 7));
    record(10_000, A, new Fact.Written(1, outcome, 0));
    record(millis + 10, B, new Fact.ReadSet("key", "b", millis * 1_000, ""));
  }

  private void record(long millis, String life, Fact fact) {
    history.add(life, millis * 1_000, fact);
  }

  /** These stories have no load, so they always lack progress. */
  private List<String> violated() {
    for (String life : List.of(A, B, C)) {
      record(0, life, new Fact.Health(true, "a,b,c"));
      for (int millis = 0; millis <= END_MILLIS; millis += 100) {
        if (!life.equals(A) || millis <= stallFrom || millis >= stallTo) {
          record(millis, life, new Fact.Beat());
        }
      }
    }
    return Judgement.of(history, Duration.ZERO).verdicts().stream()
        .filter(verdict -> !verdict.holds())
        .map(Verdict::promise)
        .filter(promise -> !promise.equals("Progress"))
        .toList();
  }
}
