package dev.troupe.tidewire.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** W663. */
class DatedPingsTest {
  private static final int NEVER = 1000;

  @Test
  void aClientThatIsUpToElevenSecondsBehindStaysFresh() {
    assertThat(firstStaleSecond(sentAt -> sentAt + 11)).isEqualTo(NEVER);
  }

  @Test
  void oneWhoseFramesAreAllHeldUpIsStaleAtTheLimit() {
    assertThat(firstStaleSecond(_ -> NEVER)).isEqualTo(20);
  }

  @Test
  void soIsOneWhoseDelayGrowsWhileItsPongsKeepComing() {
    assertThat(firstStaleSecond(sentAt -> 2 * sentAt)).isEqualTo(9 + 20);
  }

  private static int firstStaleSecond(IntUnaryOperator arrivalOfThePong) {
    var pings = new DatedPings(0, Duration.ofSeconds(20));
    var onTheirWay = new HashMap<Integer, Frame>();
    for (int second = 0; second < NEVER; second++) {
      if (pings.takeDue(SECONDS.toNanos(second)) instanceof Frame ping) {
        onTheirWay.put(arrivalOfThePong.applyAsInt(second), ping);
      }
      if (onTheirWay.remove(second) instanceof Frame ping) {
        pings.onPong(Unpooled.wrappedBuffer(ping.from(2)));
      }
      if (!pings.isFresh(SECONDS.toNanos(second))) {
        return second;
      }
    }
    return NEVER;
  }
}
