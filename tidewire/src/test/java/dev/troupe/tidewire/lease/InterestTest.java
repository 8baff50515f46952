package dev.troupe.tidewire.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.lease.LeaseMessage.Edits;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InterestTest {
  private static final long SERIES = 1;

  private final Interest interest = new Interest(SERIES);

  /** W1761. */
  @Test
  void aGrantorThatDoesNotAnswerIsSentEachEditOnceAndOnlySoMany() {
    long sent = 0;
    for (long date = 1; date <= 100; date++) {
      hold(1000, 0);
      Edits next = interest.toSend(date);
      assertThat(next.after()).isEqualTo(sent);
      assertThat(next.made()).isEqualTo(1000 * date);
      sent += next.edits().size();
    }

    assertThat(sent).isEqualTo(16_384);
  }

  @Test
  void anAnswerToAnEarlierRequestShowsNoLoss() {
    hold(3, 0);
    var _ = interest.toSend(1);
    hold(2, 0);
    var _ = interest.toSend(2);

    assertThat(interest.onApplied(SERIES, 3, 1)).isTrue();

    assertThat(interest.toSend(3).edits()).isEmpty();
  }

  @Test
  void editsThatWereLostComeAgainWithThePositionOfTheOldest() {
    hold(3, 7);
    Edits lost = interest.toSend(1);
    hold(2, 9);
    assertThat(interest.toSend(2).madeAfter()).isEqualTo(7);

    assertThat(interest.onApplied(SERIES, 0, 2)).isTrue();

    Edits again = interest.toSend(3);
    assertThat(again.after()).isZero();
    assertThat(again.edits()).hasSize(5).containsSequence(lost.edits());
    assertThat(again.madeAfter()).isEqualTo(7);
  }

  private void hold(int users, long position) {
    LongStream.range(0, users).forEach(key -> interest.add(Interest.Kind.HOLD, key, position));
  }
}
