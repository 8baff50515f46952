package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Seat;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultCheckTest {
  private static final String CUT =
      "{'at_s': 10, 'kind': 'partition', 'sides': [[0], [1, 2]], 'for_s': 20}";

  private final Path folder;

  FaultCheckTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aLossThatIsSignalledInTimeIsNotLostAndIsTimed() throws IOException {
    Story story = interrupted(CUT, 13);
    Verdict verdict = story.verdict(folder);
    assertThat(verdict.complaints()).isEmpty();
    assertThat(verdict.findings().count(Count.SIGNALLED)).isEqualTo(2);
    Event cut = story.world.workload().events().getFirst();
    assertThat(verdict.findings().timing(cut, Timing.LAST_SIGNAL)).contains(3.0);
    assertThat(verdict.findings().timing(cut, Timing.RECOVERY)).contains(21.0);
  }

  @Test
  void aStarvedNodesOwnClientsAreTimedFromTheEndOfItsFault() throws IOException {
    Story story = served("{'at_s': 10, 'kind': 'degrade', 'nodes': [0], 'cores': 1, 'for_s': 20}");
    story.at(20);
    story.client.suspended(0, Cause.TIMEOUT);
    story.at(33);
    story.reconnect();
    story.at(37);
    story.live();
    story.at(60);
    story.reconnect(); // A sign-in in calm is no outage.
    story.at(60.1);
    story.live();

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.complaints()).isEmpty();
    Event fault = story.world.workload().events().getFirst();
    assertThat(verdict.findings().timing(fault, Timing.ALL_LIVE)).contains(7.0);
  }

  @ParameterizedTest
  @CsvSource({"0, 18, true", "1, 18, false", "0, 10, false", "0, 19, false"})
  void onlyANodeWhoseOwnCoresHaveJustBeenFullMaySendAClientAway(
      int node, int fullFrom, boolean isExplained) throws IOException {
    Story story = served("");
    story.fullSeconds = Map.of(node, Set.of(fullFrom, fullFrom + 1, fullFrom + 2));
    story.at(20.5);
    story.client.suspended(0, Cause.SENT_AWAY);
    story.live();

    assertThat(story.verdict(folder).complaints()).hasSize(isExplained ? 0 : 1);
  }

  @Test
  void aSignalAfterFiveSecondsIsTooLate() throws IOException {
    assertOnlyComplaint(interrupted(CUT, 15.2), "P2");
  }

  @Test
  void itIsTooLateEvenIfNoPostWasMissed() throws IOException {
    Story story = served(CUT);
    story.at(15.2);
    story.client.suspended(0, Cause.NO_CONNECTION);
    story.live();
    assertOnlyComplaint(story, "P2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{'at_s': 10, 'kind': 'reset', 'nodes': [0]}",
        "{'at_s': 10, 'kind': 'degrade', 'nodes': [0], 'sync_ms': 450, 'for_s': 9}",
        "{'at_s': 10, 'kind': 'degrade', 'nodes': [2], 'cores': 1, 'for_s': 9}",
        "{'at_s': 10, 'kind': 'degrade', 'nodes': [0], 'cores': 1, 'for_s': 9}",
        "{'at_s': 10, 'kind': 'pause', 'nodes': [0], 'for_s': 1.5}",
        "{'at_s': 10, 'kind': 'pause', 'nodes': [2], 'for_s': 9}",
        "{'at_s': 14, 'kind': 'pause', 'nodes': [0], 'for_s': 9}",
        "{'at_s': 0, 'kind': 'pause', 'nodes': [0], 'for_s': 2}",
        "{'at_s': 10, 'kind': 'crash', 'role': 'room', 'per_node_s': 1, 'for_s': 9}"
      })
  void aSignalIsNoFreePass(String event) throws IOException {
    Story story = served(event);
    story.at(13);
    story.client.suspended(0, Cause.NO_CONNECTION);
    story.live();

    assertOnlyComplaint(story, "explains the signal NO_CONNECTION");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 5, 13, true",
    "1, 5, 13, false",
    "0, 14, 13, false",
    "0, 5, 8, false",
    "2, -70, 13, true",
    "2, -60, 13, false",
    "1, -70, 13, false"
  })
  void aRoomThatItsNodeHasYieldedMayBeOnTheFaultyOne(
      int node, double yieldedAt, double signalled, boolean isExplained) throws IOException {
    Story story = served("{'at_s': 10, 'kind': 'pause', 'nodes': [2], 'for_s': 9}");
    story.yieldedAt = Map.of(node, yieldedAt);
    story.at(signalled);
    story.client.suspended(0, Cause.NO_CONNECTION);
    story.live();

    if (isExplained) {
      assertThat(story.verdict(folder).complaints()).isEmpty();
    } else {
      assertOnlyComplaint(story, "explains the signal NO_CONNECTION");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NAME_LOST", "NO_PROCESS", "MOVED", "DISMISSED", "MAILBOX_OVERFLOW"})
  void tooFewCoresExplainNoSignalButATimeout(Cause cause) throws IOException {
    Story story = served("{'at_s': 10, 'kind': 'degrade', 'nodes': [0], 'cores': 1, 'for_s': 9}");
    story.at(13);
    story.client.interrupted(cause);
    story.live();

    assertOnlyComplaint(story, "explains the signal " + cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        CUT + "|\"\"",
        "{'at_s': 10, 'kind': 'pause', 'nodes': [0], 'for_s': 2}|\"\"",
        "{'at_s': 10, 'kind': 'pause', 'nodes': [1, 2], 'for_s': 2}|the signal DISMISSED"
      })
  void onlyACutOfItsOwnExplainsThatANodeSendsItsClientsAway(String event, String complaint)
      throws IOException {
    Story story = served(event);
    story.at(13);
    story.client.interrupted(Cause.DISMISSED);
    story.live();

    assertOnlyComplaint(story, complaint);
  }

  @Test
  void noFaultExplainsThatAPostIsTooLate() throws IOException {
    Story story = served(CUT);
    story.at(13);
    story.fail(Answer.TOO_LATE, Cause.NONE);

    assertOnlyComplaint(story, "too late");
  }

  @Test
  void noFaultExplainsThatStaysAreForgotten() throws IOException {
    Story story = served(CUT);
    story.at(13);
    story.client.staysForgotten();

    assertOnlyComplaint(story, "stays_forgotten");
  }

  @Test
  void twoDeathsExplainNoLossOnRecord() throws IOException {
    Story story = served("{'at_s': 10, 'kind': 'kill', 'nodes': [1, 2]}");
    story.ledger.add(new Entry.LossOnRecord(0, 7));

    assertThat(story.verdict(folder).complaints()).anyMatch(it -> it.contains("A loss was"));
  }

  @Test
  void anOverflowDoesNotExplainItself() throws IOException {
    Story story = served("");
    story.client.interrupted(Cause.MAILBOX_OVERFLOW);
    story.live();

    assertOnlyComplaint(story, "explains the signal MAILBOX_OVERFLOW");
  }

  @Test
  void overloadDoesNotExcuseALateSignal() throws IOException {
    Story story = served(CUT);
    story.aboveCapacity = true;
    story.at(10.1);
    Posted held = story.post();
    story.at(15.2);
    story.client.suspended(0, Cause.TIMEOUT);
    story.deliver(held);
    story.live();

    assertOnlyComplaint(story, "P2");
  }

  @Test
  void aPauseOfTheClientsOwnNodeDoes() throws IOException {
    assertOnlyComplaint(
        interrupted("{'at_s': 10, 'kind': 'pause', 'nodes': [0], 'for_s': 9}", 19), "");
  }

  @Test
  void aCutThatIsNeverSignalledIsCaughtAlthoughEveryPostArrives() throws IOException {
    Story story = served(CUT);
    story.at(11);
    Posted held = story.post();
    story.at(31);
    story.deliver(held);

    assertOnlyComplaint(story, "P2: a cut held up a post");
  }

  @Test
  void aLaterFaultDoesNotMakeALateSignalTimely() throws IOException {
    Story story =
        served(
            "{'at_s': 10, 'kind': 'kill', 'nodes': [1]}, {'at_s': 14, 'kind': 'kill', 'nodes': [2]}");
    Seat seat = new Seat(0, 0, false);
    story.ledger.add(new Stretch(1, 0, seat, 0, 15_500_000, 1, 0, 0, Cause.LIVE, Cause.TIMEOUT));

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.complaints()).anyMatch(complaint -> complaint.contains("P2"));
    Event first = story.world.workload().events().getFirst();
    assertThat(verdict.findings().timing(first, Timing.LAST_SIGNAL)).contains(5.5);
  }

  @Test
  void aPostMayBeUnconfirmedOnlyForAReason() throws IOException {
    Story story = served(CUT);
    story.at(9.5);
    story.fail(Answer.UNCONFIRMED, Cause.TIMEOUT);
    story.at(60);
    story.fail(Answer.UNCONFIRMED, Cause.TIMEOUT);
    assertOnlyComplaint(story, "explains a failed post (1 times");
  }

  @Test
  void aRoomThatNeverComesBackIsCaught() throws IOException {
    Story story = served(CUT);
    story.at(13);
    story.client.suspended(0, Cause.NO_CONNECTION);
    assertOnlyComplaint(story, "still not live");
  }

  @ParameterizedTest
  @CsvSource({
    "ACCEPTED, true, ''",
    "ACCEPTED, false, a non-member is in a room",
    "UNAVAILABLE, true, sessions are not all in its room",
    "UNCONFIRMED, true, ''",
    "UNCONFIRMED, false, ''"
  })
  void aLeaveTakesEffectAsItsAnswerSays(Answer answer, boolean left, String complaint)
      throws IOException {
    String reset = "{'at_s': 0, 'kind': 'reset', 'nodes': [0, 1]}"; // It explains a late answer.
    Story story = served(answer == Answer.UNCONFIRMED ? reset : "");
    story.change(false, answer);
    if (left) {
      story.client.left(0);
    }
    assertThat(story.verdict(folder).complaints())
        .matches(all -> all.isEmpty() == complaint.isEmpty())
        .filteredOn(each -> !each.contains("told that it had left"))
        .hasSize(complaint.isEmpty() ? 0 : 1)
        .allSatisfy(each -> assertThat(each).contains(complaint));
  }

  @Test
  void aPostForANonMemberIsCaught() throws IOException {
    Story story = served("");
    story.client.said(
        1, new Position(1, 7), "ada", "", story.witness.stamp(0, story.client, 1, "ada", ""));
    assertThat(story.verdict(folder).complaints())
        .hasSize(5)
        .anyMatch(it -> it.contains("never in its room"));
  }

  @ParameterizedTest
  @CsvSource({"200, ''", "199, P3"})
  void twoHoldersOfOneNameAreCaught(long secondFrom, String complaint) throws IOException {
    Story story = served("");
    story.ledger.addAll(
        List.of(new Entry.Hold(7, 1, secondFrom, 300), new Entry.Hold(7, 0, 100, 200)));
    assertOnlyComplaint(story, complaint);
  }

  @ParameterizedTest
  @CsvSource({"15, 20, ''", "15, 400, P3"})
  void aShortHoldThatASkewedClockPutsInsideItsSuccessorsIsNoOverlap(
      long fromMillis, long toMillis, String complaint) throws IOException {
    Story story = served("");
    story.skew = 25_000;
    story.ledger.add(new Entry.Hold(7, 0, fromMillis * 1000, toMillis * 1000));
    story.ledger.add(new Entry.Hold(7, 1, 0, 1_000_000));

    assertOnlyComplaint(story, complaint);
  }

  @ParameterizedTest
  @CsvSource({"32.9, ''", "33.1, more than 3 s after a heal", "-1, never reached"})
  void aWriteReachesEverySubscriberSoonAfterAHeal(double seen, String complaint)
      throws IOException {
    Story story = served(CUT);
    story.ledger.add(new Entry.Probe(5, 1, 20_000_000, true));
    story.ledger.add(new Entry.Probe(5, 1, 20_000_000, false));
    story.ledger.add(new Entry.Probe(5, 2, 20_000_000, false));
    if (seen > 0) {
      story.ledger.add(new Entry.Probe(5, 0, Math.round(seen * 1e6), false));
    }
    assertOnlyComplaint(story, complaint);
  }

  private static Story served(String event) {
    Story story = new Story(event);
    story.deliver(story.post());
    return story;
  }

  /** One post is missed before the signal, and one after it. */
  private static Story interrupted(String event, double signalled) {
    Story story = served(event);
    story.at(10.1);
    story.post();
    story.at(signalled);
    story.client.suspended(0, Cause.NO_CONNECTION);
    story.post();
    story.at(30.9);
    story.client.gap(0, story.head, Cause.EVICTED);
    story.at(31);
    story.live();
    story.deliver(story.post());
    return story;
  }

  private void assertOnlyComplaint(Story story, String expected) throws IOException {
    assertThat(story.verdict(folder).complaints())
        .hasSize(expected.isEmpty() ? 0 : 1)
        .allSatisfy(complaint -> assertThat(complaint).contains(expected));
  }
}
