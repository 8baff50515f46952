package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.rpc.NamesTiming;
import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** The next owners are one queue that starts so many processes a second, some way off. */
class DrainWindowTest {
  private record Move(long leftAt, long arrivesAt) {}

  private record Drain(Duration took, Duration slowestMove) {}

  @Test
  void aDrainKeepsItsHeirsBusyAndBuildsNoQueue() {
    Drain drain = drain(10_000, 2000, ofMillis(40), Duration.ZERO);

    assertThat(drain.took()).isLessThan(ofMillis(5500));
    assertThat(drain.slowestMove()).isLessThan(ofMillis(250));
  }

  @Test
  void aLongWayIsNotTakenForAQueue() {
    assertThat(drain(10_000, 50_000, ofMillis(300), Duration.ZERO).took()).isLessThan(ofSeconds(4));
  }

  @Test
  void queuesThatAreNotItsOwnDoNotMakeItMissItsSchedule() {
    assertThat(drain(50_000, 50_000, ofMillis(40), ofMillis(500)).took())
        .isLessThan(NamesTiming.DRAIN.plusSeconds(3));
  }

  /** All moves but the first also wait for {@code otherWork}. */
  private static Drain drain(int processes, int perSecond, Duration way, Duration otherWork) {
    var window = new DrainWindow(processes, 0);
    var moving = new ArrayDeque<Move>();
    long now = 0;
    long busyUntil = 0;
    long slowest = 0;
    for (int begun = 0; begun < processes || !moving.isEmpty(); ) {
      if (begun < processes && moving.size() < window.size()) {
        busyUntil = Math.max(busyUntil, now) + ofSeconds(1).toNanos() / perSecond;
        Duration wait = begun++ == 0 ? way : way.plus(otherWork);
        moving.add(new Move(now, busyUntil + wait.toNanos()));
      } else {
        Move move = moving.remove();
        now = move.arrivesAt();
        slowest = Math.max(slowest, now - move.leftAt());
        window.onArrival("room", move.leftAt(), now);
      }
    }
    return new Drain(ofNanos(now), ofNanos(slowest));
  }
}
