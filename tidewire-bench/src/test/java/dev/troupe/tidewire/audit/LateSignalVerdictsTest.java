package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the audit makes of a suspension of a healthy room, long after another node has died. */
class LateSignalVerdictsTest {
  private static final String KILL =
      "{'at_s': 10, 'kind': 'kill', 'nodes': [2], 'restart_after_s': 40}";

  private final Path folder;

  LateSignalVerdictsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void noConnectionCountsAsTheDeathsLastSignalThoughNothingIsMissing() throws IOException {
    Story story = suspendedAt28(Cause.NO_CONNECTION);
    Verdict verdict = story.verdict(folder);

    assertThat(verdict.complaints()).singleElement().asString().startsWith("P2");
    var kill = story.world.workload().events().getFirst();
    assertThat(verdict.findings().timing(kill, Timing.LAST_SIGNAL)).contains(18.0);
  }

  @Test
  void aTimeoutDoesNot() throws IOException {
    assertThat(suspendedAt28(Cause.TIMEOUT).verdict(folder).complaints()).isEmpty();
  }

  @Test
  void aLateSignalIsNotAlsoALossIfTheUserLeavesBeforeTheReplay() throws IOException {
    Story story = Story.withMembershipChurn(KILL);
    story.at(20);
    story.post();
    story.at(25.5);
    story.client.suspended(0, Cause.TIMEOUT);
    story.at(27);
    story.change(false, Answer.ACCEPTED);
    story.client.left(0);

    Verdict verdict = story.verdict(folder);
    assertThat(verdict.complaints())
        .singleElement()
        .asString()
        .startsWith(DeliveryAudit.LATE_SIGNAL);
    assertThat(verdict.lost()).isZero();
  }

  @Test
  void withoutAnySignalItIsALoss() throws IOException {
    Story story = Story.withMembershipChurn(KILL);
    story.at(20);
    story.post();
    story.at(27);
    story.change(false, Answer.ACCEPTED);
    story.client.left(0);

    assertThat(story.verdict(folder).lost()).isEqualTo(1);
  }

  private static Story suspendedAt28(Cause cause) {
    Story story = new Story(KILL);
    story.deliver(story.post());
    story.at(28);
    story.client.suspended(0, cause);
    story.at(28.5);
    story.live();
    return story;
  }
}
