package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** W2701. The event loop's tasks wait, and no frame may go on waiting for them. */
class LateLoopTest {
  private static final int BYTES = 100;
  private static final int FRAMED = BYTES + 2;

  private final LoneOutbox lone = new LoneOutbox();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();

  LateLoopTest() throws IOException {
    lone.loop.execute(released::join);
    lone.client.setSoTimeout((int) PATIENCE.toMillis());
  }

  @AfterEach
  void stop() throws IOException {
    released.complete(true);
    lone.close();
  }

  @Test
  void aPageGoesOutTogetherAtItsEnd() throws IOException {
    lone.outbox.beginPage();
    for (int frame = 0; frame < 10; frame++) {
      sendToABusyClient();
    }
    assertThat(lone.client.getInputStream().available()).isZero();

    lone.outbox.endPage();

    assertThat(lone.client.getInputStream().readNBytes(10 * FRAMED)).hasSize(10 * FRAMED);
  }

  @Test
  void aRoundThatComesLateIsNoted() throws IOException {
    sendToABusyClient();
    lone.client.setSoTimeout(300);
    assertThatExceptionOfType(SocketTimeoutException.class)
        .isThrownBy(lone.client.getInputStream()::read);
    long releasedAt = System.nanoTime();

    released.complete(true);

    await().atMost(PATIENCE).until(() -> lone.loopsLateUntil.get() - releasedAt > 0);
  }

  @Test
  void thenNoFrameIsLeftToTheLoop() throws IOException {
    lone.loopsLateUntil.set(System.nanoTime() + Duration.ofHours(1).toNanos());

    sendToABusyClient();

    assertThat(lone.client.getInputStream().readNBytes(FRAMED)).hasSize(FRAMED);
  }

  private void sendToABusyClient() {
    lone.outbox.onHeard(System.nanoTime() + Duration.ofHours(1).toNanos());
    lone.outbox.send(new byte[BYTES]);
  }
}
