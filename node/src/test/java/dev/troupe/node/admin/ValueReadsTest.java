package dev.troupe.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** W3091. */
class ValueReadsTest {
  @Test
  void aSmallHeapShowsOneValueAtATimeAndTheOthersWait() throws InterruptedException {
    var reads = new ValueReads(256 << 20);
    var begun = new AtomicInteger();
    var reply = new CompletableFuture<AdminReply>();
    Runnable command =
        () ->
            reads.inTurn(
                () -> {
                  begun.incrementAndGet();
                  return reply.join();
                });
    List<Thread> callers =
        Stream.generate(() -> Thread.ofPlatform().start(command)).limit(4).toList();

    await().until(() -> callers.stream().noneMatch(it -> it.getState() == Thread.State.RUNNABLE));
    await().until(() -> begun.get() > 0);
    assertThat(begun).hasValue(1);

    reply.complete(AdminReply.json(true));
    for (Thread caller : callers) {
      assertThat(caller.join(Duration.ofSeconds(30))).isTrue();
    }
    assertThat(begun).hasValue(4);
  }
}
