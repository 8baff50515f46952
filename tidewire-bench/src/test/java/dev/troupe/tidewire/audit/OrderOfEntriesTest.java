package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Entry.Post;
import dev.troupe.tidewire.ledger.Entry.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W1340. Ledgers are read side by side, so their entries come in any order. */
class OrderOfEntriesTest {
  @Test
  void aPostThatTwoNodesEnteredIsOwedFromItsFirstAnswerInAnyOrder(@TempDir Path folder)
      throws IOException {
    Story story = Story.withDurablePosts("{'at_s': 10, 'kind': 'kill', 'nodes': [0]}");
    story.at(1);
    story.post();
    story.ledger.add(acceptedAgain((Post) story.ledger.getLast(), 14_000_000));
    story.at(10);
    story.moveAt(13);
    Random random = new Random(1340);

    for (int round = 0; round < 20; round++) {
      Verdict verdict = story.verdict(folder);
      assertThat(verdict.lost()).as("in round %d", round).isOne();
      Collections.shuffle(story.ledger, random);
    }
  }

  private static Post acceptedAgain(Post it, long answered) {
    return new Post(
        it.room(),
        it.user(),
        new Seat(1, 0, false),
        1,
        it.due(),
        answered,
        it.answer(),
        it.setback(),
        it.epoch(),
        it.offset());
  }
}
