package dev.troupe.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.troupe.suite.Deadlines;
import dev.troupe.suite.Suite;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rows that a replay had no room for. */
class OverflowTest {
  private static final int ROWS = 600_000;

  /** D34. Each displaced row cost a pass over all the others, which took minutes. */
  @Test
  @Deadlines
  void manyDisplacedRowsAreTakenAtTheirSecondRecordsAndSoon() {
    assertTimeoutPreemptively(Suite.deadline(Duration.ofSeconds(10)), this::displaceAndTake);
  }

  private void displaceAndTake() {
    var overflow = new Overflow();
    IntStream.range(0, ROWS).forEach(row -> overflow.add(2, 2 * row, true));

    assertThat(IntStream.range(0, ROWS).noneMatch(row -> overflow.takes(2, 2 * row))).isTrue();
    assertThat(IntStream.range(0, ROWS).allMatch(row -> overflow.takes(2, 2 * row))).isTrue();
  }
}
