package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.Undelivered;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Notices of messages that were sent in vain are bounded like any other mail. */
class UndeliveredTest {
  private static final int LIMIT = 1 << 20;
  private static final SpawnOptions SMALL =
      SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(100_000, LIMIT));

  private final Engine engine = Engine.start(EngineSettings.named("undelivered"));
  private final CountDownLatch unblock = new CountDownLatch(1);
  private final List<Object> seen = new CopyOnWriteArrayList<>();

  private class Busy implements Behavior<Object> {
    @Override
    public void onStart(Context<Object> self) throws InterruptedException {
      unblock.await();
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {
      seen.add(List.of(message));
      self.receive(Duration.ZERO).ifPresent(next -> seen.add(List.of(next)));
    }
  }

  private final class Listening extends Busy {
    @Override
    public void onUndelivered(Context<Object> self, Undelivered undelivered) {
      seen.add(undelivered.message());
    }
  }

  @AfterEach
  void close() {
    engine.close();
  }

  @Test
  void aSenderThatWantsItsNoticesAndDoesNotTakeThemOverflows() throws Exception {
    Pid<Object> sender = engine.spawn(new Listening(), SMALL);
    CompletableFuture<Reason> end = engine.whenDown(sender);
    tellOfTenMegabytes(sender);
    assertThat(end.get(10, TimeUnit.SECONDS)).isEqualTo(Reason.MAILBOX_OVERFLOW);
  }

  @Test
  void aSenderThatIgnoresItsNoticesLivesAndHoldsOnlySome() {
    Pid<Object> sender = engine.spawn(new Busy(), SMALL);
    tellOfTenMegabytes(sender);
    assertThat(Objects.requireNonNull(engine.describe(sender)).backlogBytes())
        .isBetween(1L, LIMIT / 2L);
  }

  @Test
  void aNoticeIsNeverMistakenForAMessageNorAMessageForANotice() {
    Pid<Object> sender = engine.spawn(new Listening());
    var notice = new Undelivered(sender, "lost", Reason.NO_PROCESS);
    sender.send("first");
    engine.tell(sender, notice);
    sender.send(notice);
    unblock.countDown();
    await().until(() -> seen.size() == 3);
    assertThat(seen).containsExactly(List.of("first"), List.of(notice), "lost");
  }

  private void tellOfTenMegabytes(Pid<Object> sender) {
    for (int piece = 0; piece < 1_000; piece++) {
      engine.tell(
          sender, new Undelivered(sender, Bytes.copyOf(new byte[10_000]), Reason.NO_PROCESS));
    }
  }
}
