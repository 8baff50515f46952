package dev.troupe.log.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.LogMessage.Time;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedTimeTest {
  private static final long NOW = 1_000_000;

  /** S631. This node is the first of five, and one of the two. */
  @ParameterizedTest
  @ValueSource(longs = {-500_000, 500_000})
  void twoWrongClocksAgeNoRecordHoweverManyOthersAreHeard(long error) {
    var time = new AgreedTime(() -> 0, () -> NOW + error);
    time.onMembers(Set.of("n0", "n1", "n2", "n3", "n4"));
    time.beginRound();

    for (int node = 0; node < 5; node++) {
      time.onTime("n" + node, new Time(0, node < 2 ? NOW + error : NOW, 0, 0));

      assertThat(time.reached()).isLessThanOrEqualTo(NOW);
      if (node >= 2) {
        assertThat(time.stamp()).isGreaterThanOrEqualTo(NOW);
      }
    }
    assertThat(time.reached()).isEqualTo(NOW);
    assertThat(time.stamp()).isEqualTo(NOW);
  }

  /** D3003. This node's own clock is the wrong one, or that of the only other that is left. */
  @ParameterizedTest
  @CsvSource({"-600000, 0", "0, -600000", "600000, 0", "0, 600000"})
  void oneWrongClockDatesNothingWhileAnotherNodeIsAway(long ownError, long otherError) {
    AgreedTime time = firstOfThree(ownError);
    time.onTime("n1", new Time(0, NOW + otherError, 0, 0));
    time.onTime("n2", new Time(0, NOW, 0, 0));

    time.forget("n2");

    assertThat(time.millisAt(0)).isEqualTo(NOW);
    AgreedTime restarted = firstOfThree(otherError);
    restarted.onTime("n1", new Time(0, NOW + ownError, 0, time.agreedMillis()));
    assertThat(restarted.millisAt(0)).isEqualTo(NOW);
  }

  private static AgreedTime firstOfThree(long error) {
    var time = new AgreedTime(() -> 0, () -> NOW + error);
    time.onMembers(Set.of("n0", "n1", "n2"));
    time.beginRound();
    time.onTime("n0", new Time(0, NOW + error, 0, 0));
    return time;
  }
}
