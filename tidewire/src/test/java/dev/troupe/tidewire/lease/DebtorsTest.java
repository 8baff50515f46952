package dev.troupe.tidewire.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.stays.Revision;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DebtorsTest {
  private final Debtors debtors = new Debtors();
  private final List<Term> terms = Stream.generate(this::awaitedTerm).limit(120).toList();

  /** W3151. */
  @Test
  void thoseThatHaveCaughtUpAreNotLookedAtAgain() {
    terms.subList(0, 119).forEach(term -> term.onHeard(1, 0));

    assertThat(debtors.haveAllNoted()).isFalse();
    assertThat(debtors.size()).isOne();

    terms.getLast().onHeard(1, 0);
    assertThat(debtors.haveAllNoted()).isTrue();
  }

  @Test
  void anEndedTermIsAwaitedOnceItRunsAgain() {
    terms.getFirst().isRunning = false;
    assertThat(debtors.haveAllNoted()).isFalse();

    terms.getFirst().isRunning = true;
    terms.subList(1, 120).forEach(term -> term.onHeard(1, 0));
    assertThat(debtors.haveAllNoted()).isFalse();

    terms.getFirst().isRunning = false;
    assertThat(debtors.haveAllNoted()).isTrue();
  }

  @SuppressWarnings("NullAway") // Nothing is sent to its lessee.
  private Term awaitedTerm() {
    var term = new Term(null, 0);
    term.isRunning = true;
    term.owe(1, new Revision("ada", 0, 1, null));
    debtors.awaitAllOf(term);
    return term;
  }
}
