package dev.troupe.process.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  private record Numbered(int number) implements Task {
    @Override
    public void run(TaskThread worker) {}
  }

  private static final int TASKS = 3_000_000;

  private final AtomicIntegerArray taken = new AtomicIntegerArray(TASKS);

  @Test
  void eachTaskIsTakenOnceWhileThievesStealAndTheRingGrowsAndShrinks() throws Exception {
    var owned = new RunQueue();
    var done = new AtomicBoolean();
    Runnable thief =
        () -> {
          var loot = new RunQueue();
          while (!done.get()) {
            loot.stealFrom(owned);
            drain(loot);
          }
        };
    List<Thread> thieves =
        IntStream.range(0, 3).mapToObj(_ -> Thread.ofPlatform().start(thief)).toList();
    for (int number = 0; number < TASKS; number++) {
      owned.add(new Numbered(number));
      if (number % 50_000 == 0 || (number % 7 == 0 && number < TASKS / 2)) {
        drain(owned);
        owned.shrink();
      }
    }
    drain(owned);
    done.set(true);
    for (Thread thread : thieves) {
      thread.join(30_000);
    }
    assertThat(IntStream.range(0, TASKS).filter(number -> taken.get(number) != 1)).isEmpty();
  }

  private void drain(RunQueue queue) {
    for (Task task = queue.poll(); task != null; task = queue.poll()) {
      taken.incrementAndGet(((Numbered) task).number());
    }
  }
}
