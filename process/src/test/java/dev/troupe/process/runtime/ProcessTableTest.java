package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.spi.PidNumbers;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ProcessTableTest {
  @AutoClose private final Engine engine = Engine.start(EngineSettings.named("test"));

  @Test
  void aNumberTellsItsLabelAndIsNeverUsedAgain() {
    Set<Long> numbers = new HashSet<>();
    for (int use = 0; use < 200_000; use++) {
      String label = use < 100_000 ? "room/a" : "room/" + use;
      var pid = new PseudoPid<>(engine);
      engine.table.add(pid, label);

      assertThat(numbers.add(pid.number())).isTrue();
      assertThat(pid.number()).isPositive();
      assertThat(PidNumbers.markIn(pid.number())).isEqualTo(PidNumbers.markOf(label));
      assertThat(engine.table.find(pid.number())).isSameAs(pid);
      engine.table.remove(pid);
    }
  }

  @Test
  void fewLabelsShareAMark() {
    long marks =
        IntStream.range(0, 10_000)
            .mapToLong(id -> PidNumbers.markOf("user/" + id))
            .distinct()
            .count();

    assertThat(marks).isGreaterThan(9_900);
  }

  @Test
  void aProcessWithoutALabelHasNoMark() {
    assertThat(PidNumbers.markIn(engine.spawn((_, _) -> {}).number())).isZero();
  }
}
