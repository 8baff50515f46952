package dev.troupe.names.keeping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.process.NodeId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LedgerReconcilerTest {
  @Test
  void wardsThatComeAndGoWithoutCalmDoNotPileUpAndThoseThatStayAreKept() {
    var reconciler = new LedgerReconciler(() -> 0, () -> false);
    for (int activation = 0; activation < 100_000; activation++) {
      reconciler.reviewLater(new StandIn(activation % 50 != 0));
    }
    assertThat(reconciler.waiting()).isBetween(2_000, 6_000);
  }

  private static final class StandIn extends ActivationRecord {
    private final boolean gone;

    @SuppressWarnings("NullAway") // It is never reviewed, so it needs no entity host.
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
    protected void onRival(LookupResult rival) {}

    @Override
    protected void onNoMajority() {}

    @Override
    protected NamesAnswer whereabouts() {
      return NamesAnswer.Plain.NO;
    }
  }
}
