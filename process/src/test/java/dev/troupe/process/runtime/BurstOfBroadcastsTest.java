package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * R4: what messages share counts once against the budget, and a sender that outruns its receivers
 * is held back. The budget is the default one of a heap of 2 GiB.
 */
class BurstOfBroadcastsTest {
  private static final int MEMBERS = 80_000;
  private static final int POSTS = 300;

  @Test
  @KnownBug("R4")
  void largePostsToALargeRoomEndNoMember() {
    assertThat(overflowsAfterPostsOf(8_000)).isZero();
  }

  /** The control. The posts are shared either way, so the mailboxes take the same heap. */
  @Test
  void emptyPostsToALargeRoomEndNoMember() {
    assertThat(overflowsAfterPostsOf(0)).isZero();
  }

  private static long overflowsAfterPostsOf(int bytes) {
    var settings = EngineSettings.named("room").withWorkers(2).withMailboxBudget(512 << 20);
    try (Engine engine = Engine.start(settings)) {
      Behavior<Object> member =
          (_, _) -> {
            for (long start = System.nanoTime(); System.nanoTime() - start < 1_000; ) {
              Thread.onSpinWait();
            }
          };
      List<Pid<Object>> room = Stream.generate(() -> engine.spawn(member)).limit(MEMBERS).toList();
      assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();

      for (int post = 0; post < POSTS && engine.counts().overflows() == 0; post++) {
        engine.sendAll(room, bytes == 0 ? Boolean.TRUE : Bytes.copyOf(new byte[bytes]));
      }

      return engine.counts().overflows();
    }
  }
}
