package dev.troupe.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntakeTest {
  @Test
  void aBurstRunsInOrderAndLetsOtherStepsIn() {
    var steps = new ArrayDeque<Runnable>();
    var intake = new Intake(steps::add);
    List<Integer> burst = IntStream.range(0, 1_000).boxed().toList();
    List<Integer> done = new ArrayList<>();

    burst.forEach(number -> intake.add(() -> done.add(number)));
    steps.add(() -> assertThat(done).hasSizeBetween(1, 200));
    while (!steps.isEmpty()) {
      steps.remove().run();
    }

    assertThat(done).isEqualTo(burst);
  }
}
