package dev.troupe.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClosingKeptProcessesTest {
  private final List<Object> events = new CopyOnWriteArrayList<>();

  @Test
  void aKeptProcessFinishesItsWorkAndRunsItsStopHookBeforeCloseReturns() {
    try (Node node = Node.start().awaitReady(Duration.ofSeconds(30))) {
      Kept<String> saver = node.keepAlive("saver", _ -> new Saver()).get("a");
      saver.sendTracked("saved").join();
    }

    assertThat(events).containsExactly("saved", Reason.SHUTDOWN);
  }

  private final class Saver implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String text) {
      var saved = new CompletableFuture<String>().completeOnTimeout(text, 200, MILLISECONDS);
      self.onComplete(saved, events::add);
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      events.add(reason);
    }
  }
}
