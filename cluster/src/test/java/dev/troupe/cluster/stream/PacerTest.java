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
  private final BeatHolds holds = new BeatHolds(this);
  private final Pacer pacer = new Pacer(this, holds, () -> now, () -> flushes++);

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

  @Test
  void aHeldBeatFlushesOnceItIsReleasedAndTheNextKeepsItsTime() {
    Runnable release = holdTheNextBeatFor(4);

    assertThat(flushesOfAFrameEachMillisecond(6)).isZero();
    release.run();
    assertThat(tasks).anyMatch(it -> it.at == now);
    assertThat(flushesOfAFrameEachMillisecond(1)).isOne();
    assertThat(flushesOfAFrameEachMillisecond(2)).isZero();
    assertThat(flushesOfAFrameEachMillisecond(1)).isOne();
  }

  @Test
  void holdsThatAreNeverReleasedCostNoBeat() {
    var _ = holdTheNextBeatFor(4);
    for (int beat = 2; beat <= 10; beat++) {
      long at = now + 5 * beat * Timing.MILLISECOND;
      var _ = holds.hold(at, at + 4 * Timing.MILLISECOND);
    }

    assertThat(flushesOfAFrameEachMillisecond(54)).isEqualTo(10);
  }

  @Test
  void holdsThatOverlapPutNoFlushOffForEver() {
    var _ = holdTheNextBeatFor(4);
    var _ = holds.hold(now + 6 * Timing.MILLISECOND, now + 100 * Timing.MILLISECOND);

    assertThat(flushesOfAFrameEachMillisecond(9)).isOne();
  }

  /** Each frame follows the answer to the last, as the saves of one process do. */
  @Test
  void aSenderThatWaitsForEachAnswerIsSeldomKeptToTheBeat() {
    long roundTrip = Timing.MILLISECOND / 5;
    long end = 200 * Timing.TICK;
    var ofOneSender = new Pacer(this, holds, () -> flushes, () -> flushes++);
    int trials = 0;

    for (long asked = 0; now < end; ) {
      now += roundTrip;
      if (flushes >= asked) {
        asked = flushes + 1;
        ofOneSender.request();
      }
      runWhatIsDue();
      if (now % Timing.TICK == 0) {
        ofOneSender.tick(now, flushes, 30, Pacer.beatAmong(30, false));
        trials += ofOneSender.isOnBeat() ? 1 : 0;
      }
    }

    assertThat(trials).isPositive();
    assertThat(flushes).isGreaterThan(end / roundTrip * 9 / 10);
  }

  /** That is in 5 ms. */
  private Runnable holdTheNextBeatFor(int millis) {
    isRecovering = true;
    var _ = flushesOfAFrameEachMillisecond(200);
    long at = now + 5 * Timing.MILLISECOND;
    return holds.hold(at, at + millis * Timing.MILLISECOND);
  }

  private long flushesOfAFrameEachMillisecond(int millis) {
    long before = flushes;
    for (int i = 0; i < millis; i++) {
      now += Timing.MILLISECOND;
      pacer.request();
      runWhatIsDue();
      if (now % Timing.TICK == 0) {
        pacer.tick(now, flushes, 4, Timing.MILLISECOND);
      }
    }
    return flushes - before;
  }

  private void runWhatIsDue() {
    List<Due> due = tasks.stream().filter(it -> it.at <= now).toList();
    tasks.removeAll(due);
    due.forEach(it -> it.task.run());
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
