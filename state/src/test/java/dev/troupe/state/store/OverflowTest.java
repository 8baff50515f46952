package dev.troupe.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The rows that a replay had no room for. */
class OverflowTest {
  private static final int ROWS = 600_000;

  /** D34. Each displaced row cost a pass over all the others, which took minutes. */
  @Test
  @Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manyDisplacedRowsAreTakenAtTheirSecondRecordsAndSoon() {
    var overflow = new Overflow();
    IntStream.range(0, ROWS).forEach(row -> overflow.add(2, 2 * row, true));

    assertThat(IntStream.range(0, ROWS).noneMatch(row -> overflow.takes(2, 2 * row))).isTrue();
    assertThat(IntStream.range(0, ROWS).allMatch(row -> overflow.takes(2, 2 * row))).isTrue();
  }
}
