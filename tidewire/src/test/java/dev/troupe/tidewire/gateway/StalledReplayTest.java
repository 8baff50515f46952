package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** L2616. A replay waits for a client that reads nothing. */
@SuppressWarnings("NullAway.Init")
class StalledReplayTest {
  private static final int FRAMES = 2_000;
  private static final int FRAME_BYTES = 10_000;

  private LoneOutbox lone;
  private Thread replay;

  @BeforeEach
  void beginTheReplay() throws IOException {
    lone = new LoneOutbox();
    replay = Thread.ofPlatform().daemon().start(this::replay);
    await().atMost(PATIENCE).until(() -> replay.getState() == Thread.State.TIMED_WAITING);
  }

  private void replay() {
    for (int frame = 0; frame < FRAMES; frame++) {
      lone.outbox.awaitCapacity();
      lone.outbox.send(new byte[FRAME_BYTES]);
    }
  }

  @AfterEach
  void stop() throws IOException {
    lone.close();
  }

  @Test
  void itLooksAboutOnceASecond() throws InterruptedException {
    long began = System.nanoTime();
    long before = waits();

    assertThat(replay.join(Duration.ofSeconds(2))).isFalse();

    assertThat(waits() - before)
        .isLessThan(10 + Duration.ofNanos(System.nanoTime() - began).toSeconds());
  }

  /** By its looks alone, that would take minutes. */
  @Test
  void itIsWokenWheneverTheClientHasMadeRoom() {
    var read =
        CompletableFuture.runAsync(
            () -> {
              try {
                lone.client.getInputStream().skipNBytes((long) FRAMES * FRAME_BYTES);
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });

    assertThat(read).succeedsWithin(PATIENCE);
  }

  private long waits() {
    return ManagementFactory.getThreadMXBean().getThreadInfo(replay.threadId()).getWaitedCount();
  }
}
