package dev.troupe.node.stall;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class QueueWatchTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final QueueWatch watch = new QueueWatch("log", tasks::add, null);

  @Test
  void aQueueThatStandsStillShowsItsWaitAndGetsNoSecondTask() throws Exception {
    watch.look();
    Thread.sleep(30);
    watch.look();

    assertThat(watch.lastWait()).isGreaterThanOrEqualTo(Duration.ofMillis(30));
    assertThat(tasks).hasSize(1);

    tasks.remove().run();
    assertThat(watch.lastWait()).isGreaterThanOrEqualTo(Duration.ofMillis(30));
    watch.look();
    assertThat(tasks).hasSize(1);
  }
}
