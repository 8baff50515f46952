package dev.troupe.cluster.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PacerTest implements Network {
  private record Due(long at, Runnable task) {}

  private final List<Due> tasks = new ArrayList<>();
  private long now;
  private long flushes;
  private boolean isRecovering;
  private final Pacer pacer = new Pacer(this, () -> now, () -> flushes++);

  @Test
  void aRecoveryMakesFewPacketsOfManyFramesAndOnlyWhileItLasts() {
    assertThat(flushesOfAFrameEachMillisecond(100)).isEqualTo(100);

    isRecovering = true;
    var _ = flushesOfAFrameEachMillisecond(100);
    assertThat(flushesOfAFrameEachMillisecond(100)).isEqualTo(20);

    isRecovering = false;
    var _ = flushesOfAFrameEachMillisecond(300);
    assertThat(flushesOfAFrameEachMillisecond(100)).isEqualTo(100);
  }

  private long flushesOfAFrameEachMillisecond(int millis) {
    long before = flushes;
    for (int i = 0; i < millis; i++) {
      now += Timing.MILLISECOND;
      pacer.request();
      List<Due> due = tasks.stream().filter(it -> it.at <= now).toList();
      tasks.removeAll(due);
      due.forEach(it -> it.task.run());
      if (now % Timing.TICK == 0) {
        pacer.tick(now, flushes, 4, Timing.MILLISECOND);
      }
    }
    return flushes - before;
  }

  @Override
  public boolean isRecovering() {
    return isRecovering;
  }

  @Override
  public long nanoTime() {
    return now;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Due(now + delayNanos, task));
  }

  @Override
  public void connect(Address address, Function<Connection, Connection.Listener> dialing) {
    throw new UnsupportedOperationException();
  }
}
