package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CasesTest {
  @Test
  void ofManyCasesItKeepsTheFirstAndAnEvenSample() {
    var cases = new Cases();
    IntStream.range(0, 3 * Cases.MOST_KEPT).forEach(cases::add);

    assertThat(cases.count()).isEqualTo(30_000);
    assertThat(cases.sample()).hasSize(7500).startsWith("0", "4").endsWith("29996");
  }
}
