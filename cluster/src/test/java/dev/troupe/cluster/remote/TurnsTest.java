package dev.troupe.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private final Queue<Runnable> whenClear = new ArrayDeque<>();
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private final Turns turns = new Turns(whenClear::add, 1000, steps::add);
  private final List<Integer> sent = new ArrayList<>();

  @Test
  void eachTimeThatTheLaneClearsTheOldestGetOneShare() {
    for (int number = 0; number < 700; number++) {
      add(number, 2);
    }
    assertThat(sent).isEmpty();

    assertThat(clear()).as("steps").isEqualTo(2);
    assertThat(sent).hasSize(500);
    clear();

    assertThat(sent).hasSize(700).isSorted();
    assertThat(whenClear).isEmpty();
  }

  @Test
  void whatIsAddedDuringARoundWaitsForTheNext() {
    turns.add(() -> add(1, 0));

    clear();
    assertThat(sent).isEmpty();
    clear();

    assertThat(sent).containsExactly(1);
  }

  @Test
  void aTaskThatThrowsCostsNoOtherItsTurn() {
    turns.add(
        () -> {
          throw new IllegalStateException();
        });
    add(1, 0);

    assertThatIllegalStateException().isThrownBy(this::clear);
    steps.remove().run();

    assertThat(sent).containsExactly(1);
  }

  private void add(int number, int bytes) {
    turns.add(
        () -> {
          sent.add(number);
          turns.count(bytes);
        });
  }

  /** Returns how many steps the round has taken. */
  private int clear() {
    assertThat(whenClear).hasSize(1);
    whenClear.remove().run();
    int count = 0;
    for (; !steps.isEmpty(); count++) {
      steps.remove().run();
    }
    return count;
  }
}
