package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.ledger.Entry.Answer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** W11. In a run without any event, a join must be answered. */
class UnansweredChangeTest {
  private final Story story = Story.withMembershipChurn("");

  @TempDir Path folder;

  UnansweredChangeTest() {
    story.deliver(story.post());
    story.change(false, Answer.ACCEPTED);
    story.client.left(0);
    story.at(5);
  }

  @Test
  void aJoinThatIsNeverAnsweredInCalmIsAViolation() throws IOException {
    story.change(true, Answer.NONE);

    assertThat(story.verdict(folder).complaints()).isNotEmpty();
  }

  /** That is also what the load writes down for an answer that took over 10 s. */
  @Test
  void andSoIsOneThatIsUnconfirmedInCalm() throws IOException {
    story.change(true, Answer.UNCONFIRMED);

    assertThat(story.verdict(folder).complaints()).isNotEmpty();
  }

  /** A join has 3 s, so a kill that comes later does not explain why it had no answer. */
  @ParameterizedTest
  @CsvSource({"6, 0, false", "20, 0, true", "6, 2, true"})
  void onlyTheLossOfItsOwnNodeMayLeaveOneUnanswered(int killedAt, int node, boolean complains)
      throws IOException {
    Story killed =
        Story.withMembershipChurn(
            "{'at_s': %d, 'kind': 'kill', 'nodes': [%d]}".formatted(killedAt, node));
    killed.at(5);
    killed.change(true, Answer.NONE);

    assertThat(killed.verdict(folder).complaints())
        .filteredOn(complaint -> complaint.contains("never answered"))
        .hasSize(complains ? 1 : 0);
  }

  @Test
  void oneWhoseSessionHasEndedNeedsNoAnswer() throws IOException {
    story.change(true, Answer.CLOSED);

    assertThat(story.verdict(folder).complaints()).isEmpty();
  }

  /** The control. */
  @Test
  void oneThatIsDoneIsNot() throws IOException {
    story.change(true, Answer.ACCEPTED);
    story.client.signedIn(new int[] {0});
    story.live();

    assertThat(story.verdict(folder).complaints()).isEmpty();
  }
}
