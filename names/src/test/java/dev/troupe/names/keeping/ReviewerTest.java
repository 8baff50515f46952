package dev.troupe.names.keeping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.directory.Sighting;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.wire.Answer;
import dev.troupe.process.NodeId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReviewerTest {
  @Test
  void wardsThatComeAndGoWithoutCalmDoNotPileUpAndThoseThatStayAreKept() {
    var reviewer = new Reviewer(() -> 0, () -> false);
    for (int ward = 0; ward < 100_000; ward++) {
      reviewer.reviewLater(new StandIn(ward % 50 != 0));
    }
    assertThat(reviewer.waiting()).isBetween(2_000, 6_000);
  }

  private static final class StandIn extends Enrolment {
    private final boolean gone;

    @SuppressWarnings("NullAway") // It is never reviewed, so it needs no keeper.
    StandIn(boolean gone) {
      super(null, "lamp/1");
      this.gone = gone;
    }

    @Override
    boolean isGone() {
      return gone;
    }

    @Override
    boolean isKept() {
      return !gone;
    }

    @Override
    boolean mayLeave() {
      return true;
    }

    @Override
    void onWritten(boolean acknowledged) {}

    @Override
    void retract() {}

    @Override
    public void onLost() {}

    @Override
    protected void onHeld(Memory memory, @Nullable NodeId previous) {}

    @Override
    protected void onRival(Sighting rival) {}

    @Override
    protected void onNoMajority() {}

    @Override
    protected Answer whereabouts() {
      return Answer.Plain.NO;
    }
  }
}
