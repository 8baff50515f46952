package dev.troupe.tidewire.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W11. The end of a session excuses only a join or a leave whose answer was not overdue. */
class RequestsTest {
  private static final String WORKLOAD =
      "{\"seed\": 1, \"nodes\": 1, \"users_per_node\": 10, \"rooms_per_node\": 2, \"duration_s\": 100}";

  @Test
  void aJoinThatHasHadNoAnswerForTenSecondsNeedsACauseThoughItsSessionThenEnds(@TempDir Path folder)
      throws Exception {
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      Crowd crowd = crowd(node.awaitReady(Duration.ofSeconds(30)), folder);
      var member = new Recorder(crowd, 0, 0);
      member.onStart(node.spawn((_, _) -> {}));

      assertThat(crowd.requests().change(member, 0, true).join()).isEqualTo(Answer.NONE);
      Thread.sleep(Duration.ofMillis(500));
      var _ = crowd.requests().change(member, 1, true);
      member.onClose();

      crowd.stage().ledger().flush();
      var answers = new ArrayList<Answer>();
      LedgerReader.read(
          folder.resolve("ledger"),
          entry -> {
            if (entry instanceof Entry.Change change) {
              answers.add(change.answer());
            }
          });
      assertThat(answers)
          .containsExactly(Answer.NONE, Answer.NONE, Answer.UNCONFIRMED, Answer.CLOSED);
    }
  }

  private static Crowd crowd(Node node, Path folder) throws IOException {
    var world = new World(WorkloadFile.of(WORKLOAD).workload());
    var clock = new RunClock();
    clock.set(Instant.now(), 0);
    var ledger = new LedgerWriter(folder.resolve("ledger"), 1 << 20);
    var witness = new Witness(world, 0, false, clock::micros, ledger);
    var access = new Access.InProcess(node, new Chat(node, RestartLimit.DEFAULT), folder);
    var stage = new Stage(world, 0, access, clock, ledger, witness, new Crew());
    return new Crowd(stage, new SlowReceivers(stage, new Popularity(world)));
  }
}
