package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.witness.Tally;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * W1341. The client's next node gets its state as it was at 1 s, and its first node goes on serving
 * it until the kill at 20 s.
 */
class KilledNodesEntriesTest {
  private static final String KILL = "{'at_s': 20, 'kind': 'kill', 'nodes': [0]}";
  private static final String SURGE = "{'at_s': 0, 'kind': 'surge', 'factor': 2, 'for_s': 20}";

  private final Story story = Story.withDurablePosts(SURGE + ", " + KILL);
  private final Tally onTheKilledNode = story.client;
  private final Path folder;

  KilledNodesEntriesTest(@TempDir Path folder) {
    this.folder = folder;
    story.deliver(story.post());
    story.at(20);
    story.moveAt(23);
    story.at(1);
  }

  @Test
  void aGapOnTheKilledNodeCounts() throws IOException {
    onTheKilledNode.gap(0, story.head, Cause.EVICTED);
    catchUp();

    Verdict verdict = story.verdict(folder);

    assertThat(verdict.findings().count(Count.GAPS)).isOne();
    assertThat(verdict.complaints()).singleElement().asString().contains("told of a gap");
  }

  @Test
  void aSignalOnTheKilledNodeNeedsAnExplanation() throws IOException {
    onTheKilledNode.suspended(0, Cause.NAME_LOST);
    catchUp();

    assertThat(story.verdict(folder).complaints())
        .singleElement()
        .asString()
        .contains("explains the signal NAME_LOST");
  }

  @Test
  void aLateSignalOnTheKilledNodeIsLate() throws IOException {
    Posted post = story.post();
    story.at(7);
    onTheKilledNode.suspended(0, Cause.TIMEOUT);
    catchUp(post);

    assertThat(story.verdict(folder).complaints())
        .singleElement()
        .asString()
        .contains(DeliveryAudit.LATE_SIGNAL);
  }

  @Test
  void aPostThatTheKilledNodeSignalledInTimeIsMissedButNotLost() throws IOException {
    story.post();
    story.at(4);
    onTheKilledNode.suspended(0, Cause.TIMEOUT);

    assertMissedButNotLost();
  }

  @Test
  void aPostThatOnlyTheKilledNodeDeliveredIsMissedButNotLost() throws IOException {
    story.deliverTo(onTheKilledNode, story.post());
    story.at(19);
    onTheKilledNode.signingIn();

    assertMissedButNotLost();
  }

  @Test
  void aPostThatTheKilledNodeHeldBackIsLost() throws IOException {
    story.post();
    story.at(19);
    onTheKilledNode.signingIn();

    assertThat(story.verdict(folder).lost()).isOne();
  }

  @Test
  void aPostIsLostIfTheClientWasLiveAgainOnTheKilledNode() throws IOException {
    onTheKilledNode.suspended(0, Cause.TIMEOUT);
    story.at(2);
    onTheKilledNode.live(0, story.head);
    story.post();

    assertThat(story.verdict(folder).lost()).isOne();
  }

  @Test
  void aPostIsLostIfTheClientEndsLiveWithoutIt() throws IOException {
    var before = story.head;
    story.post();
    story.at(4);
    onTheKilledNode.suspended(0, Cause.TIMEOUT);
    story.at(24);
    story.client.live(0, before);

    assertThat(story.verdict(folder).lost()).isOne();
  }

  private void assertMissedButNotLost() throws IOException {
    Verdict verdict = story.verdict(folder);
    assertThat(verdict.lost()).isZero();
    assertThat(verdict.missed()).isOne();
    assertThat(verdict.complaints()).anyMatch(it -> it.contains("missed a durable post"));
  }

  private void catchUp(Posted... posts) {
    story.at(23.5);
    story.deliver(posts);
    story.live();
  }
}
