package dev.troupe.log.holder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Host;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupCommitTest {
  private static final long MILLI = 1_000_000;
  private static final long BEAT = 5 * MILLI;

  private record Timer(long at, long number, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::at).thenComparingLong(Timer::number));
  private final List<Long> heldFor = new ArrayList<>();
  private long timersMade;
  private long beat = BEAT;
  private long now = -7_654_321;
  private final GroupCommit groups = new GroupCommit(host());

  /** A node among thirty, whose batches take so many microseconds to send. */
  @ParameterizedTest
  @ValueSource(ints = {50, 400, 1_500})
  void eachBeatOfABusyNodeWaitsUntilOneBatchIsSentAndNoLonger(int micros) {
    for (int batch = 0; batch < 1_001; batch++) {
      commit(29, micros * 1_000L);
    }

    assertThat(heldFor).hasSize(1_000).containsOnly(micros * 1_000L);
    assertThat(now).isEqualTo(999 * BEAT + micros * 1_000L);
  }

  @Test
  void aProcessThatSavesInSequenceNeverWaits() {
    beat = 0; // The streams leave their beat for such senders.
    for (int save = 0; save < 100; save++) {
      long began = now += MILLI;
      commit(3, 0);
      assertThat(now).isEqualTo(began);
    }
  }

  private void commit(int seats, long nanos) {
    var isSent = new AtomicBoolean();
    groups.add(
        () -> {
          Runnable send =
              () -> {
                isSent.set(true);
                now += nanos;
                for (int seat = 0; seat < seats; seat++) {
                  groups.onSent(1);
                }
              };
          var _ = schedule(Duration.ZERO, send);
        });
    while (!isSent.get() && timers.poll() instanceof Timer timer) {
      now = Math.max(now, timer.at());
      timer.task().run();
    }
  }

  private Host<?> host() {
    return (Host<?>)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "nanoTime" -> now;
                  case "beatNanos" -> beat;
                  case "execute" -> schedule(Duration.ZERO, (Runnable) arguments[0]);
                  case "holdBeat" -> (Runnable) () -> heldFor.add(now - (long) arguments[0]);
                  case "schedule" -> schedule((Duration) arguments[0], (Runnable) arguments[1]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private Host.Scheduled schedule(Duration delay, Runnable task) {
    var timer = new Timer(now + delay.toNanos(), timersMade++, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }
}
