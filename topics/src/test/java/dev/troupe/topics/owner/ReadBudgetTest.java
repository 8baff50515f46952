package dev.troupe.topics.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
  private final Queue<Runnable> work = new ArrayDeque<>();
  private final ReadBudget budget = new ReadBudget(work::add, 100);

  @Test
  void itRefusesWhileTooMuchWaitsForAWorker() {
    var first = read(500);
    var refused = read(1);
    work.remove().run();
    var later = read(1);
    work.forEach(Runnable::run);

    assertThat(first).isCompletedWithValue(500L);
    assertThat(refused).isCompletedExceptionally();
    assertThat(later).isCompletedWithValue(1L);
  }

  private CompletableFuture<Long> read(long bytes) {
    return budget.onAWorker(completedFuture(bytes), it -> it);
  }
}
