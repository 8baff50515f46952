package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.tidewire.ledger.Entry.Answer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  @KnownBug("W11")
  void aJoinThatIsNeverAnsweredInCalmIsAViolation() throws IOException {
    story.change(true, Answer.NONE);

    assertThat(story.verdict(folder).complaints()).isNotEmpty();
  }

  /** That is what the load writes down when it has waited 10 s in vain. */
  @Test
  @KnownBug("W11")
  void andSoIsOneThatIsUnconfirmedInCalm() throws IOException {
    story.change(true, Answer.UNCONFIRMED);

    assertThat(story.verdict(folder).complaints()).isNotEmpty();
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
