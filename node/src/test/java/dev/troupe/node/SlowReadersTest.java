package dev.troupe.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Topics;
import dev.troupe.topics.Update;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** W14. Readers that catch up at the pace of slow clients each hold a page meanwhile. */
class SlowReadersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int BUDGET_MIB = 16;
  private static final int READERS = 100;
  private static final int MESSAGES = 200;
  private static final int LENGTH = 3000;

  private final CompletableFuture<Boolean> clientsRead = new CompletableFuture<>();
  private final Semaphore blocked = new Semaphore(0);
  private final AtomicLong bytesHeld = new AtomicLong();
  private final AtomicInteger delivered = new AtomicInteger();

  @Test
  void thosePagesStayWithinTheBudgetAndAllCatchUpInTheEnd() throws InterruptedException {
    try (Node node =
        Node.builder().unsafeSingleCopy().set("mailbox-budget-mb", "" + BUDGET_MIB).start()) {
      Topics<String> news = node.awaitReady(PATIENCE).topics("news", String.class);
      Position start = news.get("hall").head().join();
      for (int count = 0; count < MESSAGES; count++) {
        news.get("hall").publish("x".repeat(LENGTH)).join();
      }

      for (int count = 0; count < READERS; count++) {
        node.spawn(new SlowReader(news, start));
        assertThat(blocked.tryAcquire(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
      }
      long held = bytesHeld.get();
      clientsRead.complete(true);

      assertThat(held).isLessThan(BUDGET_MIB << 20);
      await().atMost(PATIENCE).until(() -> delivered.get() == READERS * MESSAGES);
    }
  }

  private final class SlowReader implements Behavior<Update<String>> {
    private final Topics<String> news;
    private final Position start;
    private @Nullable Reader<String> reader;

    SlowReader(Topics<String> news, Position start) {
      this.news = news;
      this.start = start;
    }

    @Override
    public void onStart(Context<Update<String>> self) {
      reader = news.reader(self.pid(), update -> update);
      reader.add("hall", From.after(start));
      news.get("hall").feed(self.pid(), update -> update);
    }

    @Override
    public void onMessage(Context<Update<String>> self, Update<String> update) throws Exception {
      if (update instanceof Update.Page<String> page) {
        bytesHeld.addAndGet((long) page.messages().size() * LENGTH);
      }
      requireNonNull(reader).onUpdate(update, this::pass);
    }

    private void pass(Event<String> event) {
      if (event instanceof Event.Published) {
        blocked.release();
        clientsRead.join();
        delivered.incrementAndGet();
      }
    }
  }
}
