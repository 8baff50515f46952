package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** L763. A room's history tells lost from late and names each repeat, and excuses none of them. */
class StoredCheckTest {
  private final Story story = Story.withDurablePosts("");
  private final Path folder;

  StoredCheckTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aRunWithNoLossGapOrRepeatReadsNothingBack() throws IOException {
    story.deliver(story.post());
    story.deliver(story.publishUnconfirmed(story.fail(Answer.UNCONFIRMED, Cause.TIMEOUT)));

    assertThat(story.report(folder).roomsToRead()).isEmpty();
  }

  @Test
  void roomsThatAreNotDurableAreNotReadBack() throws IOException {
    var inMemory = new Story("");
    inMemory.post();

    Verdict verdict = inMemory.verdict(folder);
    assertThat(verdict.lost()).isOne();
    assertThat(verdict.findings().traces().roomsToRead()).isEmpty();
  }

  @Test
  void aStoredPostThatNeverCameIsLateAndStillAViolation() throws IOException {
    story.post();

    Verdict verdict = story.tracedVerdict(folder);
    assertThat(kinds(verdict)).containsExactly("missed_late");
    assertThat(verdict.lost()).isOne();
    assertThat(verdict.complaints()).anyMatch(it -> it.contains("neither delivered nor signalled"));
  }

  @Test
  void aMissedPostThatTheHistoryLacksIsGone() throws IOException {
    story.post();
    story.history.clear();

    assertThat(kinds(story.tracedVerdict(folder))).containsExactly("missed_gone", "posts_gone");
  }

  @Test
  void aPostWhosePositionHoldsAnotherIsGone() throws IOException {
    Posted inDoubt = story.fail(Answer.UNCONFIRMED, Cause.TIMEOUT);
    story.post();
    story.history.set(0, inDoubt);

    assertThat(kinds(story.tracedVerdict(folder))).containsExactly("missed_gone", "posts_gone");
  }

  @Test
  void aStoredPostThatAClientPassedIsSkipped() throws IOException {
    story.post();
    story.deliver(story.post());

    Verdict verdict = story.tracedVerdict(folder);
    assertThat(kinds(verdict)).containsExactly("missed_skipped");
    assertThat(verdict.lost()).isOne();
  }

  @Test
  void aStoredPostInAGapIsSkipped() throws IOException {
    story.post();
    story.client.gap(0, story.head, Cause.EVICTED);
    story.live();

    assertThat(kinds(story.tracedVerdict(folder))).containsExactly("gaps", "missed_skipped");
  }

  @Test
  void aPostThatComesAgainIsNamed() throws IOException {
    Posted post = story.post();
    story.deliver(post, post);

    assertThat(story.tracedVerdict(folder).findings().traces().lines())
        .singleElement()
        .asString()
        .contains("delivered_again", "tag=" + post.tag());
  }

  @Test
  void aPostThatIsStoredTwiceIsNamedThoughAnAttemptInDoubtCouldExplainIt() throws IOException {
    story.fail(Answer.UNCONFIRMED, Cause.TIMEOUT);
    Posted post = story.post();
    story.deliver(post, story.publishUnconfirmed(post));
    story.readBack();

    Verdict verdict = story.verdict(folder);
    assertThat(verdict.findings().count(Count.DUPLICATED)).isOne();
    assertThat(verdict.complaints()).anyMatch(it -> it.contains("stored twice"));
    assertThat(verdict.findings().traces().lines())
        .singleElement()
        .asString()
        .contains("posts_stored_again", "tag=" + post.tag(), "offset=1002", "first at 1001");
  }

  @Test
  void aRefusedPostMustNotBeStored() throws IOException {
    story.deliver(story.publishUnconfirmed(story.fail(Answer.OVERLOADED, Cause.NONE)));

    assertThat(story.tracedVerdict(folder).complaints())
        .anyMatch(it -> it.contains("refused or never made"));
  }

  @Test
  void aStoredPostMustBeWhatWasPosted() throws IOException {
    Posted post = story.post();
    story.history.set(0, new Posted(post.position(), "another text", post.tag()));

    assertThat(story.tracedVerdict(folder).complaints())
        .anyMatch(it -> it.contains("not what was posted"));
  }

  /** W1343. */
  @Test
  void aPostThatOnlyADeadNodeHasFailsTheRun() throws IOException {
    story.deliver(story.post());
    story.readBack();
    Report withAllDisks = story.report(Files.createDirectory(folder.resolve("all")));
    story.ledger.removeIf(Entry.Stored.class::isInstance);
    story.history.clear();
    story.readBack();
    Report alone = story.report(Files.createDirectory(folder.resolve("alone")));
    assertThat(withAllDisks.passed()).isTrue();
    assertThat(alone.hasFoundAllPosts()).isFalse();

    withAllDisks.addReadingOfSurvivors(alone);

    assertThat(withAllDisks.passed()).isFalse();
    assertThat(withAllDisks.json().at("/read_back_from_survivors/posts_gone").intValue()).isOne();
  }

  /** W1343. */
  @Test
  void aRoomThatCouldNotBeReadFailsTheRun() throws IOException {
    story.deliver(story.post());
    Report report = story.report(folder);

    report.addReading(List.of(1, 2), 1);

    assertThat(report.hasFoundAllPosts()).isFalse();
    assertThat(report.passed()).isFalse();
  }

  private static List<String> kinds(Verdict verdict) {
    return verdict.findings().traces().lines().stream()
        .map(line -> line.substring(0, line.indexOf(':')))
        .toList();
  }
}
