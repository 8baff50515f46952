package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.witness.Tally;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W812. A member that has lost its position with its node excuses no post that is stored twice. */
class UnenteredPostsCheckTest {
  private final Story story = Story.withDurablePosts("{'at_s': 50, 'kind': 'kill', 'nodes': [0]}");
  private final Path folder;

  UnenteredPostsCheckTest(@TempDir Path folder) {
    this.folder = folder;
    story.deliver(story.post()); // A run in which no post is accepted fails.
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 49})
  void postsThatAreStoredTwiceBeforeTheKillAreRepeats(double from) throws IOException {
    story.at(from);
    for (int post = 0; post < 100; post++) {
      storeTwice();
    }
    returnWithoutAPosition();

    assertThat(repeats()).isEqualTo(100);
    assertThat(tracedRepeats()).isEqualTo(100);
  }

  @Test
  void anAttemptInDoubtThatWasPublishedExcusesNoLaterRepeat() throws IOException {
    story.at(49.9);
    story.deliver(story.publishUnconfirmed(story.fail(Answer.UNCONFIRMED, Cause.NO_CONNECTION)));
    returnWithoutAPosition();
    story.at(90);
    storeTwice();

    assertThat(repeats()).isOne();
    assertThat(tracedRepeats()).isOne();
  }

  @Test
  void aPostWhoseEntryWentWithItsNodeIsNoRepeat() throws IOException {
    story.at(49.9);
    Posted post = story.post();
    story.ledger.removeLast();
    story.deliver(post);
    returnWithoutAPosition();

    assertThat(repeats()).as("while the room is unread").isOne();
    assertThat(tracedRepeats()).isZero();
    assertThat(story.verdict(folder).complaints()).isEmpty();
  }

  @Test
  void aPostWhoseEntryWentWithItsNodeIsARepeatIfItIsStoredTwice() throws IOException {
    story.at(49.9);
    storeTwice();
    story.ledger.removeLast();
    returnWithoutAPosition();

    assertThat(tracedRepeats()).isOne();
  }

  @Test
  void aKillExcusesNoLaterPostThatIsInNoLedger() throws IOException {
    returnWithoutAPosition();
    Posted post = story.post();
    story.ledger.removeLast();
    story.deliver(post);

    assertThat(story.tracedVerdict(folder).complaints())
        .singleElement()
        .asString()
        .contains("refused or never made");
  }

  /** W1342. */
  @ParameterizedTest
  @ValueSource(doubles = {5, 90})
  void separateClocksExcuseNoPostThatIsFarFromTheKill(double second) throws IOException {
    story.skew = 250_000;
    if (second > 50) {
      returnWithoutAPosition();
    }
    deliverUnenteredAt(second);
    if (second < 50) {
      returnWithoutAPosition();
    }

    assertThat(story.verdict(folder).findings().traces().roomsToRead()).containsExactly(0);
    story.readBack();
    assertThat(story.verdict(folder).complaints())
        .singleElement()
        .asString()
        .contains("refused or never made");
  }

  /** W1342. */
  @Test
  void aMissingLedgerLeavesOnlyItsOwnClientsPostsUnchecked() throws IOException {
    story.recorded = Set.of(1, 2);
    deliverUnenteredAt(5);
    returnWithoutAPosition();
    deliverUnenteredAt(90);
    story.readBack();

    Story.Verdict verdict = story.verdict(folder);

    assertThat(verdict.findings().traces().lines())
        .singleElement()
        .asString()
        .startsWith("posts_unchecked");
    assertThat(verdict.complaints())
        .singleElement()
        .asString()
        .contains("refused or never made (1 times");
  }

  /** W1342. */
  @Test
  void theReportSaysThatPostsWereNotCounted() throws IOException {
    story.skew = 250_000;
    returnWithoutAPosition();

    assertThat(story.report(folder).json().path("checks_not_made"))
        .singleElement()
        .asString()
        .contains("more posts than were made");
  }

  private void deliverUnenteredAt(double second) {
    story.at(second);
    Posted post = story.post();
    story.ledger.removeLast();
    story.deliver(post);
  }

  private long tracedRepeats() throws IOException {
    return story.tracedVerdict(folder).findings().count(Count.DUPLICATED);
  }

  private void storeTwice() {
    Posted post = story.post();
    story.deliver(post, story.publishUnconfirmed(post));
  }

  private void returnWithoutAPosition() {
    story.at(50);
    story.reconnect();
    story.client.clear();
    story.client = new Tally(story.witness, 0, 0, false);
    story.client.restoreNothing();
    story.at(53);
    story.client.signingIn();
    story.client.signedIn(new int[] {0});
    story.live();
  }

  private long repeats() throws IOException {
    return story.verdict(folder).findings().count(Count.DUPLICATED);
  }
}
