package dev.troupe.log.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogMessage.Time;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CutoffRoundsTest {
  private static final long VIEW = 7;
  private static final long ASKED_AT = 100;

  private final CutoffRounds rounds = new CutoffRounds();
  private final List<Boolean> outcomes = new ArrayList<>();

  @BeforeEach
  void askFiveMembers() {
    rounds.onView(VIEW, Set.of("a", "b", "c", "d", "e"));
    rounds.begin(new Cutoff(0, List.of()), ASKED_AT, outcomes::add);
    answer("a", ASKED_AT, VIEW);
    answer("b", ASKED_AT, VIEW - 1);
  }

  @Test
  void onlyNewAnswersOfMostMembersConfirm() {
    answer("b", ASKED_AT + 1, VIEW);
    answer("stranger", ASKED_AT, VIEW);
    answer("c", ASKED_AT - 1, VIEW);
    assertThat(outcomes).isEmpty();

    answer("c", ASKED_AT, VIEW);

    assertThat(outcomes).containsExactly(true);
  }

  @Test
  void aNewerViewRefuses() {
    answer("c", ASKED_AT, VIEW + 1);
    answer("d", ASKED_AT, VIEW);

    assertThat(outcomes).containsExactly(false);
  }

  @Test
  void soDoOtherRules() {
    var raised = new Cutoff.Rule(Bytes.EMPTY, KeptLimits.ALL, true);

    rounds.onTime("c", new Time(ASKED_AT, 0, VIEW, 0), List.of(raised));

    assertThat(outcomes).containsExactly(false);
  }

  private void answer(String node, long askedAt, long view) {
    rounds.onTime(node, new Time(askedAt, 0, view, 0), List.of());
  }
}
