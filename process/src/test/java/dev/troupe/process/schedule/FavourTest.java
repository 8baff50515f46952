package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FavourTest {
  private static final long MILLI = 1_000_000;

  private final List<Boolean> changes = new ArrayList<>();
  private final Favour favour = new Favour(changes::add, 0, 0);
  private long now;
  private long waited;

  @Test
  void aThreadGetsNoneForWaitingAloneOrForBeingBehindAlone() {
    look(40, 200, 1);
    look(40, 10, 500);

    assertThat(changes).isEmpty();
  }

  @Test
  void oneThatIsBehindForWantOfACoreHasItForFiveSecondsAfterTheLastNeed() {
    look(8, 125, 60);
    look(19, 5, 1);
    assertThat(changes).containsExactly(true);

    look(1, 5, 1);
    assertThat(changes).containsExactly(true, false);
  }

  /** O2093. */
  @Test
  void itIsStarvedOnlyWhileItStaysFarBehindForWantOfACore() {
    look(4, 10, 500);
    assertThat(favour.isStarved()).isFalse();
    look(1, 125, 60);
    assertThat(favour.isStarved()).isFalse();
    look(1, 125, 60);
    assertThat(favour.isStarved()).isTrue();
    look(1, 125, 15);
    assertThat(favour.isStarved()).isFalse();
  }

  private void look(int times, long millisWaited, long millisBehind) {
    for (int i = 0; i < times; i++) {
      now += 250 * MILLI;
      waited += millisWaited * MILLI;
      favour.look(now, waited, millisBehind * MILLI);
    }
  }
}
