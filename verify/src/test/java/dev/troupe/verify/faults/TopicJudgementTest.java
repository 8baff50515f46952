package dev.troupe.verify.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Reason;
import dev.troupe.topics.Position;
import dev.troupe.verify.faults.check.Judgement;
import dev.troupe.verify.faults.check.Verdict;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small histories of one topic, whose entity runs on node a and whose subscriber on node b. */
class TopicJudgementTest {
  private static final String A = "a#1";
  private static final String B = "b#1";
  private static final String C = "c#1";
  private static final int END_MILLIS = 60_000;
  private static final long EPOCH = 7;

  private final History history = new History();

  @BeforeEach
  void subscribeAndHearTheFirstPost() {
    record(1_000, "faults", new Fact.Recovery(true, 0, ""));
    record(19_000, B, new Fact.Subscribing(1, "room", "direct", "", false, ""));
    record(19_100, B, new Fact.Told(1, "Live", at(EPOCH, 0), 0));
    publish(20_000, 1, 0);
    hear(20_100, 1);
  }

  @Test
  void aSubscriberThatHasHadAllIsFine() {
    assertThat(verdict()).contains("holds");
  }

  /** T1285. */
  @Test
  void onlyASubscriberThatSendsByNameMayStopWithItsSendsDropped() {
    String reason = Reason.SENDS_DROPPED.toString();
    record(21_000, B, new Fact.Subscribing(2, "room", "forwarded", "", false, ""));
    record(22_000, B, new Fact.Unsubscribed(2, reason));
    assertThat(verdict()).contains("holds");

    record(23_000, B, new Fact.Unsubscribed(1, reason));
    assertThat(verdict()).contains("a subscriber died");
  }

  @Test
  void aHoleNeedsAGap() {
    publish(21_000, 2, 0);
    publish(21_100, 3, 0);
    hear(21_200, 3);

    assertThat(verdict()).contains("after a hole without a gap");
  }

  @Test
  void aLastPostThatNeverArrivesIsFound() {
    publish(21_000, 2, 0);

    assertThat(verdict()).contains("lacked a post for 5 s");
  }

  @Test
  void aDrainExcusesNoGap() {
    loseTheEpochAfter("DRAIN");

    assertThat(verdict()).contains("a gap had no cause");
  }

  @Test
  void aKillDoes() {
    loseTheEpochAfter("KILL");

    assertThat(verdict()).contains("holds");
  }

  @Test
  void aKeyIsPublishedOnce() {
    publish(21_000, 2, 99);
    hear(21_100, 2);
    publish(22_000, 3, 99);
    hear(22_100, 3);

    assertThat(verdict()).contains("a key was published twice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBridgedCutExcusesALiveSubscriberOnlyIfItsNodesHaveMetAgain(boolean haveMet) {
    record(50_000, "faults", new Fact.Hindered("a", "b", true, 30_000_000, 30_000_000, 50_000_000));
    record(33_000, A, new Fact.Health(true, "c"));
    record(33_000, B, new Fact.Told(1, "Suspended", "", 0));
    record(haveMet ? 38_000 : 51_000, A, new Fact.Health(true, "b,c"));
    record(39_000, B, new Fact.Told(1, "Live", at(EPOCH, 1), 0));
    publish(40_000, 2, 0);
    hear(40_100, 2);

    assertThat(verdict()).contains(haveMet ? "holds" : "not suspended within 5 s");
  }

  @ParameterizedTest
  @ValueSource(ints = {44_000, 47_000})
  void theLossOfTheBridgeIsAnotherCut(int suspendedAt) {
    record(50_000, "faults", new Fact.Hindered("a", "b", true, 30_000_000, 30_000_000, 50_000_000));
    record(50_000, "faults", new Fact.Hindered("c", "b", true, 41_000_000, 41_000_000, 50_000_000));
    record(33_000, A, new Fact.Health(true, "c"));
    record(33_000, B, new Fact.Told(1, "Suspended", "", 0));
    record(38_000, A, new Fact.Health(true, "b,c"));
    record(39_000, B, new Fact.Told(1, "Live", at(EPOCH, 1), 0));
    publish(40_000, 2, 0);
    hear(40_100, 2);
    record(suspendedAt, B, new Fact.Told(1, "Suspended", "", 0));
    record(51_000, B, new Fact.Told(1, "Live", at(EPOCH, 2), 0));

    assertThat(verdict()).contains(suspendedAt < 46_000 ? "holds" : "not suspended within 5 s");
  }

  @Test
  void aSuspensionSixSecondsIntoACutIsLate() {
    record(40_000, "faults", new Fact.Hindered("a", "b", true, 30_000_000, 30_000_000, 40_000_000));
    record(36_000, B, new Fact.Told(1, "Suspended", "", 0));
    record(41_000, B, new Fact.Told(1, "Live", at(EPOCH, 1), 0));

    assertThat(verdict()).contains("not suspended within 5 s");
  }

  @Test
  void everyRequestGetsAReceipt() {
    record(30_000, C, new Fact.Submitting(2, "room", 0));

    assertThat(verdict()).contains("no receipt");
  }

  private void loseTheEpochAfter(String fault) {
    record(30_000, "faults", new Fact.Struck(fault, "a"));
    record(31_000, B, new Fact.Told(1, "NEW_EPOCH", at(EPOCH + 1, 0), 0));
    record(31_001, B, new Fact.Told(1, "Live", at(EPOCH + 1, 0), 0));
  }

  /** A post's number is also its offset. */
  private void publish(long millis, long post, long key) {
    record(millis, C, new Fact.Submitting(post, "room", key));
    record(millis + 1, A, new Fact.Publishing(post, at(EPOCH, post)));
    record(millis + 2, C, new Fact.Receipted(post, "Accepted", at(EPOCH, post)));
  }

  private void hear(long millis, long post) {
    record(millis, B, new Fact.Told(1, "Published", at(EPOCH, post), post));
  }

  private static String at(long epoch, long offset) {
    return new Position(epoch, offset).toString();
  }

  private void record(long millis, String life, Fact fact) {
    history.add(life, millis * 1_000, fact);
  }

  private String verdict() {
    for (String life : List.of(A, B, C)) {
      record(0, life, new Fact.Health(true, "a,b,c"));
      for (int millis = 0; millis <= END_MILLIS; millis += 100) {
        record(millis, life, new Fact.Beat());
      }
    }
    return Judgement.of(history, Duration.ZERO).verdicts().stream()
        .filter(verdict -> verdict.promise().equals("Topics"))
        .map(Verdict::toString)
        .findFirst()
        .orElseThrow();
  }
}
