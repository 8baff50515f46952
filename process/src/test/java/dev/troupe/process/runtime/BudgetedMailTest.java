package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.message.Messages;
import dev.troupe.process.message.SeenParts;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The node's budget sees what mail keeps alive, and no more. */
class BudgetedMailTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int BUDGET = 1 << 20;

  record Typed(Pid<Bytes> replyTo) {}

  record Untyped(Object replyTo) {}

  private final Engine engine =
      Engine.start(EngineSettings.named("budgeted").withWorkers(2).withMailboxBudget(BUDGET));
  private final CountDownLatch unblock = new CountDownLatch(1);
  private final AtomicInteger exits = new AtomicInteger();

  @AfterEach
  void close() {
    unblock.countDown();
    engine.close();
  }

  @Test
  void aCallThatIsOverKeepsNoReplyAndWeighsTheSameInAnyField() {
    var request = new CompletableFuture<Typed>();
    var reply = new CompletableFuture<WeakReference<Bytes>>();
    Pid<Typed> server =
        engine.spawn(
            (_, asked) -> {
              Bytes page = Bytes.copyOf(new byte[4_000]);
              request.complete(asked);
              reply.complete(new WeakReference<>(page));
              asked.replyTo().send(page);
            });

    server.call(Typed::new, PATIENCE);

    assertThat(Messages.weigh(new Untyped(request.join().replyTo())))
        .isEqualTo(Messages.weigh(request.join()))
        .isGreaterThan(200);
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              System.gc();
              return reply.join().refersTo(null);
            });
  }

  @Test
  void exitsOfVisitorsCountAgainstTheBudgetAloneAndOnlyUntilTheyAreRead() {
    Pid<Object> host = stuckHost(0);

    visit(host, 2_000);

    await().atMost(PATIENCE).until(() -> engine.counts().mailboxBytes() > 2_000 * 100);
    unblock.countDown();
    await().atMost(PATIENCE).until(() -> exits.get() == 2_000);
    assertThat(engine.counts().mailboxBytes()).isZero();
  }

  @Test
  void exitsOfVisitorsThatPassTheBudgetEndTheirReceiver() {
    Pid<Object> host = stuckHost(0);
    CompletableFuture<Reason> end = engine.whenDown(host);

    visit(host, 20_000);

    assertThat(end).succeedsWithin(PATIENCE).isEqualTo(Reason.MAILBOX_OVERFLOW);
    await().atMost(PATIENCE).until(() -> engine.counts().mailboxBytes() == 0);
  }

  @Test
  void exitsOfItsOwnChildrenNeverEndAParent() {
    stuckHost(20_000);
    await().atMost(PATIENCE).until(() -> engine.counts().processes() <= 1);

    unblock.countDown();

    await().atMost(PATIENCE).until(() -> exits.get() == 20_000);
  }

  @Test
  void smallSharedPartsStillCountOnceAfterVeryManyOthers() {
    SeenParts seen = SeenParts.ofManyMessages(BUDGET);
    for (int others = 0; others < 300_000; others++) {
      seen.isRepeatedLeaf(new Object(), 300);
    }
    Bytes post = Bytes.copyOf(new byte[300]);
    int alone = Messages.weigh(post);

    assertThat(seen.weighNewParts(post, alone)).isEqualTo(alone);
    assertThat(seen.weighNewParts(post, alone)).isZero();
  }

  private void visit(Pid<?> host, int visitors) {
    for (int visitor = 0; visitor < visitors; visitor++) {
      engine.spawn(Script.of(self -> self.link(host)));
    }
  }

  private Pid<Object> stuckHost(int children) {
    return stuckHost(children, _ -> {});
  }

  /** It traps exits, and takes none until the test lets it. Its children end at once. */
  private Pid<Object> stuckHost(int children, Consumer<Context<?>> lastAct) {
    var inside = new CompletableFuture<Void>();
    var host =
        new Behavior<Object>() {
          @Override
          public void onStart(Context<Object> self) throws InterruptedException {
            self.trapExits(true);
            for (int child = 0; child < children; child++) {
              self.spawn(Script.of(lastAct::accept), SpawnOptions.LINKED);
            }
            inside.complete(null);
            unblock.await();
          }

          @Override
          public void onMessage(Context<Object> self, Object message) {}

          @Override
          public void onExit(Context<Object> self, Exit exit) {
            exits.incrementAndGet();
          }
        };
    Pid<Object> pid =
        engine.spawn(host, SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(10, 10_000)));
    assertThat(inside).succeedsWithin(PATIENCE);
    return pid;
  }
}
