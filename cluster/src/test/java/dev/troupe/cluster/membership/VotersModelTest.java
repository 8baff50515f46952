package dev.troupe.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.VotersModel.Mistake;
import org.junit.jupiter.api.Test;

/** C3120. For a wider search, set the properties {@code starts} and {@code agreements}. */
class VotersModelTest {
  @Test
  void noRestartsCopiesOrRollbacksBesideAnyCutsForkTheViews() {
    var model =
        new VotersModel(
            Integer.getInteger("starts", 4), Integer.getInteger("agreements", 2), Mistake.NONE);

    assertThat(model.findAFork()).isEmpty();
    assertThat(model.states()).isGreaterThan(1_000_000);
  }

  /** A stop, a snapshot, a run with two others, a stop and a rollback. */
  @Test
  void theyWouldIfAnOrderlyStopWereProof() {
    assertThat(new VotersModel(2, 2, Mistake.AN_ORDERLY_STOP_IS_PROOF).findAFork()).isPresent();
  }

  @Test
  void orIfACopyCouldSaveAViewThatOnlyTwoVotersKnow() {
    assertThat(new VotersModel(2, 2, Mistake.A_COPY_SAVES_WITH_TWO_VOTERS_ALONE).findAFork())
        .isPresent();
  }
}
