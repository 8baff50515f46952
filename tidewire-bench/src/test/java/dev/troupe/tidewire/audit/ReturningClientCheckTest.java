package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.witness.Tally;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client outlives its sessions, so ending a session excuses nothing. */
class ReturningClientCheckTest {
  private static final String KILL = "{'at_s': 10, 'kind': 'kill', 'nodes': [0]}";
  private static final String DRAIN = "{'at_s': 10, 'kind': 'drain', 'nodes': [0]}";

  private final Path folder;

  ReturningClientCheckTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aClientThatGetsWhatItMissedOnAnotherNodeHasMissedNothing() throws IOException {
    Story story = new Story(KILL);
    Posted missed = displace(story);
    story.deliver(missed);
    story.at(14);
    story.live();

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.complaints()).isEmpty();
    assertThat(verdict.missed()).isZero();
    Event kill = story.world.workload().events().getFirst();
    assertThat(verdict.findings().timing(kill, Timing.SESSIONS_BACK)).contains(4.0);
  }

  /** W462. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatOnlyTheKilledNodeRecordedNeverReachedTheClient(boolean isReplayed) throws IOException {
    Story story = new Story(KILL);
    story.deliver(story.post());
    Tally onTheKilledNode = story.client;
    Posted last = displace(story);
    story.at(10.02);
    story.deliverTo(onTheKilledNode, last);
    if (isReplayed) {
      story.change(false, Answer.NONE);
      onTheKilledNode.left(0);
      story.at(14);
      story.deliver(last);
      story.live();
    } else {
      onTheKilledNode.signingIn();
    }

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.missed()).isEqualTo(isReplayed ? 0 : 1);
    assertThat(verdict.complaints().isEmpty()).as("%s", verdict.complaints()).isEqualTo(isReplayed);
  }

  @Test
  void aSessionThatGoesOnFromNowLosesWhatFellDueMeanwhile() throws IOException {
    Story story = new Story(KILL);
    displace(story);
    story.live();

    assertThat(story.verdict(folder).lost()).isOne();
  }

  @Test
  void aSessionThatReplaysTooMuchIsCaught() throws IOException {
    Story story = new Story("");
    Posted post = story.post();
    story.deliver(post);
    story.reconnect();
    story.deliver(post);
    story.live();

    assertThat(story.verdict(folder).breaks().duplicated()).isOne();
  }

  @Test
  void aPostThatAGapCoversIsMissedAllTheSame() throws IOException {
    Story story = new Story(KILL);
    displace(story);
    gapToANewEpoch(story);

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.complaints()).isEmpty();
    assertThat(verdict.missed()).isOne();
    assertThat(verdict.findings().count(Count.GAPS)).isOne();
  }

  @Test
  void aPostThatOnlyAnotherClientSawIsMissedToo() throws IOException {
    Story story = new Story("{'at_s': 10, 'kind': 'pause', 'nodes': [0], 'for_s': 9}", 2, false);
    story.at(9.9);
    Posted doubtful = story.fail(Answer.UNCONFIRMED, Cause.NO_CONNECTION);
    story.deliverTo(story.secondClient(), story.publishUnconfirmed(doubtful));
    story.at(19);
    gapToANewEpoch(story);
    story.secondClient().gap(0, story.head, Cause.NEW_EPOCH);
    story.secondClient().live(0, story.head);
    Posted next = story.post();
    story.deliver(next);
    story.deliverTo(story.secondClient(), next);

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.complaints()).isEmpty();
    assertThat(verdict.missed()).isOne();
  }

  @Test
  void aNewEpochWithoutAGapIsCaught() throws IOException {
    Story story = new Story(KILL);
    story.deliver(displace(story));
    story.newEpoch();
    story.live();

    assertThat(story.verdict(folder).complaints()).singleElement().asString().contains("epoch");
  }

  @Test
  void aGapDoesNotExcuseWhatIsLostAfterIt() throws IOException {
    Story story = new Story(KILL);
    displace(story);
    gapToANewEpoch(story);
    story.post();

    assertThat(story.verdict(folder).lost()).isOne();
  }

  @Test
  void aGapIsNoLicenceToRepeatPosts() throws IOException {
    Story story = new Story(KILL);
    Position start = story.head;
    Posted post = story.post();
    story.deliver(post);
    story.at(10);
    story.moveAt(13);
    story.client.gap(0, new Position(5, 0), Cause.NEW_EPOCH);
    story.client.gap(0, start, Cause.EVICTED);
    story.deliver(post);
    story.live();

    assertThat(story.verdict(folder).findings().count(Count.DUPLICATED)).isOne();
  }

  /** W812. A room that a sign-in's positions lack begins at the user's join. */
  @ParameterizedTest
  @CsvSource({"true, true, 0", "true, false, 1", "false, true, 1"})
  void postsMayComeAgainOnlyToAClientThatHasLostItsPositionAndAsksWithoutOne(
      boolean hasForgotten, boolean asks, int repeats) throws IOException {
    Story story = new Story(KILL);
    Posted post = story.post();
    story.deliver(post);
    story.at(5);
    story.reconnect();
    story.client.clear();
    story.client = new Tally(story.witness, 0, 0, false);
    if (hasForgotten) {
      story.client.restoreNothing();
    }
    story.at(13);
    story.client.signingIn();
    story.client.signedIn(new int[] {0});
    story.client.suspended(0, Cause.NO_CONNECTION);
    story.at(14);
    if (asks) {
      story.reconnect();
    }
    story.deliver(post);
    story.live();

    assertThat(story.verdict(folder).findings().count(Count.DUPLICATED)).isEqualTo(repeats);
  }

  @Test
  void aClientWhosePositionsWereLostIsAuditedAgainFromItsFirstPosition() throws IOException {
    Story story = new Story(KILL);
    story.deliver(story.post());
    story.at(5);
    story.reconnect();
    story.live();
    story.client.clear();
    story.client = new Tally(story.witness, 0, 0, false);
    story.client.restoreNothing();
    story.at(13);
    story.client.signingIn();
    story.client.signedIn(new int[] {0});
    story.client.suspended(0, Cause.NO_CONNECTION);
    story.at(14);
    story.post();
    story.at(15);
    story.live();
    story.post();

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.findings().count(Count.UNAUDITED)).isOne();
    assertThat(verdict.lost()).isOne();
  }

  @Test
  void aDrainExplainsNoGap() throws IOException {
    Story story = new Story(DRAIN);
    displace(story);
    gapToANewEpoch(story);

    assertThat(story.verdict(folder).complaints())
        .singleElement()
        .asString()
        .contains("explains the signal NEW_EPOCH");
  }

  @Test
  void liveBeforeTheReplayIsCaught() throws IOException {
    Story story = new Story(KILL);
    Position before = new Position(story.head.epoch(), story.head.offset() + 1);
    Posted missed = displace(story);
    story.client.live(0, before);
    story.deliver(missed);

    assertThat(story.verdict(folder).complaints()).singleElement().asString().contains("caught up");
  }

  @Test
  void soIsLiveWithoutAPostFromJustBeforeTheSignIn() throws IOException {
    Story story = new Story(KILL);
    story.deliver(story.post());
    Position before = story.head;
    story.at(12.8);
    Posted missed = story.post();
    story.at(10);
    story.moveAt(13);
    story.client.live(0, before);
    story.deliver(missed);

    assertThat(story.verdict(folder).complaints()).singleElement().asString().contains("caught up");
  }

  /** The client loses its node at 10 s and signs in at 13 s. Returns a post of the time between. */
  private static Posted displace(Story story) {
    story.deliver(story.post());
    story.at(10.5);
    Posted missed = story.post();
    story.at(10);
    story.moveAt(13);
    return missed;
  }

  private static void gapToANewEpoch(Story story) {
    story.newEpoch();
    story.client.gap(0, story.head, Cause.NEW_EPOCH);
    story.live();
  }
}
