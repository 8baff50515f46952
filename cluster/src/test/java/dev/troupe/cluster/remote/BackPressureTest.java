package dev.troupe.cluster.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Wait;
import dev.troupe.process.spi.AnyPid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackPressureTest extends TwoNodes {
  private final CompletableFuture<Boolean> gate = new CompletableFuture<>();
  private final AtomicInteger handled = new AtomicInteger();

  @Test
  void offersNeverOverflowEvenATinyMailboxAndResumeWhenItDrains() {
    Pid<Object> slow = slowReceiver(new MailboxLimit(20, 1 << 20));
    int accepted = offerFromThread(a.see(slow), "x", 5_000);
    assertThat(accepted).isBetween(10, 13);
    network.advance(Duration.ofSeconds(5));
    assertThat(a.see(slow).offer("x")).as("a long while later").isFalse();

    gate.complete(true);
    await().until(() -> handled.get() == accepted);
    network.advance(Duration.ofSeconds(1));
    assertThat(a.see(slow).offer("x")).isTrue();
  }

  @Test
  void offersRespectTheBoundInBytes() {
    Pid<Object> slow = slowReceiver(new MailboxLimit(100_000, 1 << 20));
    assertThat(offerFromThread(a.see(slow), "x".repeat(50_000), 200)).isBetween(10, 13);
    assertThat(b.engine.isAlive(slow)).isTrue();
  }

  @Test
  void manyNodesTogetherStayWithinTheBound() {
    Pid<Object> slow = slowReceiver(new MailboxLimit(1_000, 1 << 20));
    List<TestNode> senders = new ArrayList<>(List.of(a));
    for (int index = 0; index < 5; index++) {
      senders.add(network.start("sender" + index));
      network.connect(senders.getLast(), b);
    }
    // Each first gets its credit for an empty mailbox, and only then uses it.
    senders.forEach(sender -> offerFromThread(sender.see(slow), "x", 2));
    senders.forEach(sender -> offerFromThread(sender.see(slow), "x", 2_000));
    assertThat(b.engine.isAlive(slow)).isTrue();
  }

  @Test
  void aLocalSenderAndOtherNodesTogetherStayWithinTheBound() {
    Pid<Object> slow = slowReceiver(new MailboxLimit(1_000, 1 << 20));
    List<TestNode> senders = List.of(a, network.start("c"), network.start("d"));
    senders.subList(1, 3).forEach(sender -> network.connect(sender, b));
    // The others get their credit for an empty mailbox, which the local sender then fills.
    senders.forEach(sender -> offerFromThread(sender.see(slow), "x", 2));
    offerFromThread(slow, "x", 2_000);
    // No frame moves meanwhile, so they use up all their credit before they hear of that.
    senders.forEach(sender -> IntStream.range(0, 500).forEach(_ -> sender.see(slow).offer("x")));
    network.settle();
    assertThat(b.engine.isAlive(slow)).isTrue();
  }

  @Test
  void theClusterTellsWhetherTheWayToANodeIsCongested() {
    wire.near().setCongested(true);
    assertThat(a.cluster.isCongested(b.engine.id())).isTrue();
    assertThat(a.cluster.isCongested(a.engine.id())).isFalse();

    wire.near().setCongested(false);
    assertThat(a.cluster.isCongested(b.engine.id())).isFalse();
  }

  @Test
  void aCongestedStreamHoldsBackTheSenderThatFillsItButNotTheOthers() {
    wire.near().setCongested(true);
    String large = "x".repeat(100_000);
    CompletableFuture<?> flood =
        ann.begin(_ -> IntStream.range(0, 50).forEach(_ -> ann.see(bob).send(large)));
    network.rest();
    assertThat(wire.near().framesSent()).isEqualTo(3);

    Puppet room = new Puppet(a);
    room.run(
        self -> IntStream.range(0, 500).forEach(_ -> self.sendAll(List.of(room.see(bob)), "post")));
    assertThat(room.see(bob).offer("x")).isFalse();
    assertThat(flood).isNotDone();

    wire.near().setCongested(false);
    network.await(flood);
    assertThat(arrivals(bob)).hasSize(550);
  }

  /** The thread of shared state sends to subscribers, and they may be on other nodes. */
  @Test
  void aCongestedStreamNeverHoldsUpAProtocolsThread() {
    wire.near().setCongested(true);
    Pid<Object> subscriber = ann.see(bob);
    Runnable flood =
        () -> IntStream.range(0, 50).forEach(_ -> subscriber.send("x".repeat(100_000)));
    assertThat(
            CompletableFuture.runAsync(
                OwnThreads.marked(flood), Thread.ofPlatform().daemon()::start))
        .succeedsWithin(Duration.ofSeconds(30));
  }

  private Pid<Object> slowReceiver(MailboxLimit limit) {
    return b.engine.spawn(
        (self, _) -> {
          if (!gate.isDone()) {
            Wait opened = new Wait();
            gate.thenRun(opened::open);
            opened.await(FakeNetwork.PATIENCE.toNanos());
          }
          handled.incrementAndGet();
        },
        SpawnOptions.DEFAULT.withMailbox(limit));
  }

  /** Returns how many were accepted. */
  private int offerFromThread(Pid<Object> target, Object message, int times) {
    var accepted =
        CompletableFuture.supplyAsync(
            () -> (int) IntStream.range(0, times).filter(_ -> offer(target, message)).count(),
            Thread.ofPlatform()::start);
    int count = network.await(accepted);
    network.settle();
    return count;
  }

  /** A refusal because a busy machine was slow to move the answer is not the receiver's. */
  private static boolean offer(Pid<Object> target, Object message) {
    while (!target.offer(message)) {
      if (AnyPid.of(target).isCongested()) {
        return false;
      }
    }
    return true;
  }
}
