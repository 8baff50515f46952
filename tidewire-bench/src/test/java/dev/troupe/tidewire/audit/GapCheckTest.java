package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap needs a loss behind it, and covers only that. The cut is felt from 10 s to 40 s. */
class GapCheckTest {
  private static final String CUT =
      "{'at_s': 10, 'kind': 'partition', 'sides': [[0], [1, 2]], 'for_s': 20}";

  private Story story = new Story(CUT);
  private final Path folder;

  GapCheckTest(@TempDir Path folder) {
    this.folder = folder;
    story.deliver(story.post());
  }

  @Test
  void aLateGapAfterASlowRecoveryIsTrue() throws IOException {
    suspend();
    story.post();
    story.newEpoch();
    gapAt(60);
    story.live();

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.complaints()).isEmpty();
    assertThat(verdict.findings().count(Count.SIGNALLED)).isOne();
  }

  @Test
  void butNotIfPostsAreDurable() throws IOException {
    story = Story.withDurablePosts(CUT);
    story.deliver(story.post());
    suspend();
    story.post();
    story.newEpoch();
    gapAt(60);
    story.live();
    story.deliver(story.post());

    assertThat(complaints().toString())
        .contains("told of a gap", "missed a durable post", "began a new epoch");
  }

  @ParameterizedTest
  @EnumSource(names = {"NEW_EPOCH", "EVICTED"})
  void anOutageThatIsOverExplainsNoGap(Cause cause) throws IOException {
    suspend();
    story.at(31);
    story.live();
    story.at(60);
    story.client.gap(0, story.head, cause);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("explains the signal " + cause);
  }

  @Test
  void norDoesOneThatTheClientHasLeft() throws IOException {
    suspend();
    leave();
    story.at(60);
    story.change(true, Answer.ACCEPTED);
    story.client.signedIn(new int[] {0});
    story.newEpoch();
    gapAt(61);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("explains the signal NEW_EPOCH");
  }

  @ParameterizedTest
  @ValueSource(ints = {31, 60})
  void oneEventEndsOnlyOneEpoch(int seconds) throws IOException {
    suspend();
    story.newEpoch();
    gapAt(seconds);
    story.newEpoch();
    gapAt(seconds + 1);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("no lost epoch behind it (1 ");
  }

  @Test
  void anEpochThatOutlivedTheEventWasNotEndedByIt() throws IOException {
    suspend();
    story.at(50);
    story.post();
    story.newEpoch();
    gapAt(60);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("no lost epoch");
  }

  @Test
  void aGapToANewEpochThatStaysInTheOldOneIsCaught() throws IOException {
    suspend();
    story.post();
    gapAt(31);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("no lost epoch");
  }

  @Test
  void aGapCoversAWholeEpochThatTheClientNeverSaw() throws IOException {
    suspend();
    story.newEpoch();
    story.post();
    story.newEpoch();
    gapAt(31);
    story.deliver(story.post());
    story.live();

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.complaints()).isEmpty();
    assertThat(verdict.findings().count(Count.SIGNALLED)).isOne();
  }

  @Test
  void aGapDoesNotCoverWhatLiesBeyondItsHole() throws IOException {
    suspend();
    story.post();
    var afterTheHole = story.head;
    story.post();
    story.at(31);
    story.client.gap(0, afterTheHole, Cause.EVICTED);
    story.client.live(0, afterTheHole);

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.findings().count(Count.SIGNALLED)).isOne();
    assertThat(verdict.lost()).isOne();
  }

  @Test
  void aGapDoesNotCoverWhatWasMissedBeforeTheClientsPosition() throws IOException {
    leave();
    story.change(true, Answer.ACCEPTED);
    story.post();
    story.newEpoch();
    story.live();
    story.deliver(story.post());
    suspend();
    story.newEpoch();
    gapAt(31);
    story.live();

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.findings().count(Count.SIGNALLED)).isZero();
    assertThat(verdict.missed()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"5.9, 0", "6.1, 1"})
  void leavingWhileNotLiveIsNoSignal(double reconnects, int lost) throws IOException {
    story.at(1);
    story.post();
    story.at(reconnects);
    story.reconnect();
    story.at(7);
    leave();

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.findings().count(Count.SIGNALLED)).isZero();
    assertThat(verdict.missed()).isOne();
    assertThat(verdict.lost()).isEqualTo(lost);
  }

  private void suspend() {
    story.at(13);
    story.client.suspended(0, Cause.NO_CONNECTION);
  }

  private void gapAt(double seconds) {
    story.at(seconds);
    story.client.gap(0, story.head, Cause.NEW_EPOCH);
  }

  private void leave() {
    story.change(false, Answer.ACCEPTED);
    story.client.left(0);
  }

  private List<String> complaints() throws IOException {
    return story.verdict(folder).complaints();
  }
}
