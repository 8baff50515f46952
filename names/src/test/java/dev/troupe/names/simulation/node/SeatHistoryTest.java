package dev.troupe.names.simulation.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** N18. The check of P3 goes by the group that a name had when its message was handled. */
class SeatHistoryTest {
  private static final List<String> SIDE = List.of("n1", "n3");
  private static final List<String> WITH_A_MAJORITY = List.of("n1", "n2", "n3");
  private static final List<String> WITHOUT = List.of("n1", "n2", "n3", "n4");

  @Test
  void aLaterViewDoesNotCondemnAHolder() {
    assertThat(allowsAHolderAt(57_660, WITH_A_MAJORITY, WITHOUT)).isTrue();
  }

  @Test
  void aLaterViewDoesNotExcuseOne() {
    assertThat(allowsAHolderAt(57_660, WITHOUT, WITH_A_MAJORITY)).isFalse();
  }

  @Test
  void anEarlierViewExcusesOneOnlyForALease() {
    assertThat(allowsAHolderAt(61_000, WITH_A_MAJORITY, WITHOUT)).isTrue();
    assertThat(allowsAHolderAt(61_900, WITH_A_MAJORITY, WITHOUT)).isFalse();
  }

  @Test
  void aSideThatNeverHadAMajorityHasNoHolder() {
    assertThat(allowsAHolderAt(57_660, WITHOUT, WITHOUT)).isFalse();
  }

  /** The group changes at 58.8 s. */
  private static boolean allowsAHolderAt(long millis, List<String> before, List<String> after) {
    var history = new SeatHistory(new TreeMap<>(Map.of(0L, before, nanos(58_800), after)));
    return history.allowsAHolder(SIDE, nanos(millis), nanos(millis));
  }

  private static long nanos(long millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}
