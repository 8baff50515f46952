package dev.troupe.process.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.Script;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.spi.ProcessInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The node's budget counts what its mailboxes keep alive, however many of them share it. */
class SharedMessagesTest {
  private static final int BUDGET = 4 << 20;
  private static final int RECEIVERS = 5_000;
  private static final int PAYLOAD = 8_000;

  record Wrapped(int receiver, Object payload) {}

  record Text(int receiver, String text) {}

  enum Way {
    SEND_ALL,
    LOOP_OF_SENDS,
    WRAPPED_FOR_EACH,
    SAME_STRING_IN_EACH,
    /** As the network does with a frame that lists many receivers. */
    FROM_ANOTHER_NODE,
    FORWARDED_BY_OTHERS
  }

  private final Engine engine =
      Engine.start(EngineSettings.named("shared").withWorkers(2).withMailboxBudget(BUDGET));
  private final CountDownLatch unblock = new CountDownLatch(1);
  private final AtomicLong handled = new AtomicLong();

  @AfterEach
  void close() {
    unblock.countDown();
    engine.close();
  }

  @ParameterizedTest
  @EnumSource
  void aBroadcastOfTenTimesTheBudgetEndsNobody(Way way) {
    List<Pid<Object>> receivers = stuck(RECEIVERS);
    Bytes payload = payload();
    String text = "x".repeat(PAYLOAD);
    switch (way) {
      case SEND_ALL -> engine.sendAll(receivers, payload);
      case LOOP_OF_SENDS -> receivers.forEach(pid -> pid.send(payload));
      case WRAPPED_FOR_EACH -> receivers.forEach(pid -> pid.send(new Wrapped(1, payload)));
      case SAME_STRING_IN_EACH -> receivers.forEach(pid -> pid.send(new Text(1, text)));
      case FROM_ANOTHER_NODE -> {
        var fanOut = new FanOut<Object>(engine, payload, PAYLOAD);
        receivers.forEach(pid -> fanOut.to(AnyPid.of(pid)));
        fanOut.finish();
      }
      case FORWARDED_BY_OTHERS ->
          engine.sendAll(receivers.stream().map(this::forwarderTo).toList(), payload);
    }
    await().until(() -> receivers.stream().allMatch(this::hasMailOrIsDead));
    assertThat(engine.counts().overflows()).isZero();
    assertThat(engine.counts().mailboxBytes()).isLessThan(BUDGET / 2);
    expectAllHandled(RECEIVERS);
  }

  @Test
  void aBroadcastThatEverybodyPostponesEndsNobody() {
    List<Pid<Object>> receivers = spawn(RECEIVERS, () -> (self, _) -> self.postpone());
    engine.sendAll(receivers, payload());
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();
    Pid<Object> flooded = stuck(1).getFirst();
    while (engine.isAlive(flooded)) {
      flooded.send(
          payload()); // So that the mailboxes are counted again, now that all have postponed.
    }
    assertThat(alive(receivers)).isEqualTo(RECEIVERS);
  }

  @Test
  void receiversThatHoldDifferentMessagesAreStillBounded() {
    List<Pid<Object>> receivers = stuck(RECEIVERS);
    engine.sendAll(receivers, payload());
    receivers.forEach(pid -> pid.send(payload()));
    assertThat(alive(receivers) * PAYLOAD).isBetween(BUDGET / 2L, BUDGET * 9L / 8);
  }

  @Test
  void groupsThatEachShareDifferentMessagesAreStillBounded() {
    List<List<Pid<Object>>> rooms = Stream.generate(() -> stuck(10)).limit(100).toList();
    for (int post = 0; post < 20; post++) {
      rooms.forEach(members -> engine.sendAll(members, payload()));
    }
    long roomsLeft = rooms.stream().filter(members -> alive(members) > 0).count();
    assertThat(roomsLeft * 20 * PAYLOAD).isBetween(BUDGET / 2L, BUDGET * 9L / 8);
  }

  @Test
  void onlyTheReceiverThatIsBehindEndsWhileABroadcastWaits() {
    List<Pid<Object>> receivers = stuck(RECEIVERS);
    Pid<Object> flooded = stuck(1).getFirst();
    engine.sendAll(receivers, payload());
    for (int sent = 0; sent < 2 * BUDGET / PAYLOAD; sent++) {
      flooded.send(payload());
    }
    assertThat(engine.isAlive(flooded)).isFalse();
    assertThat(alive(receivers)).isEqualTo(RECEIVERS);
  }

  @Test
  void aSenderThatOutrunsTheWorkersIsHeldBackAndItsReceiversLive() throws Exception {
    var done = new CountDownLatch(RECEIVERS);
    Behavior<Object> busy =
        (_, _) -> {
          for (long start = System.nanoTime(); System.nanoTime() - start < 100_000; ) {
            Thread.onSpinWait();
          }
          done.countDown();
        };
    List<Pid<Object>> receivers = spawn(RECEIVERS, () -> busy);
    engine.spawn(Script.of(_ -> receivers.forEach(pid -> pid.send(payload()))));
    await().until(() -> done.getCount() == 0 || engine.counts().overflows() > 0);
    assertThat(engine.counts().overflows()).isZero();
    assertThat(done.await(30, SECONDS)).isTrue();
  }

  private void expectAllHandled(int count) {
    unblock.countDown();
    await().until(() -> handled.get() == count);
    await().until(() -> engine.counts().mailboxBytes() == 0);
  }

  private Pid<Object> forwarderTo(Pid<Object> receiver) {
    return engine.spawn((_, message) -> receiver.send(new Wrapped(1, message)));
  }

  private boolean hasMailOrIsDead(Pid<?> pid) {
    return !(engine.describe(pid) instanceof ProcessInfo info) || info.backlog() > 0;
  }

  private long alive(List<Pid<Object>> pids) {
    return pids.stream().filter(engine::isAlive).count();
  }

  /** Processes that are inside a handler, and take no mail until the test lets them. */
  private List<Pid<Object>> stuck(int count) {
    var inside = new CountDownLatch(count);
    List<Pid<Object>> pids = new ArrayList<>();
    for (int made = 0; made < count; made++) {
      pids.add(
          engine.spawn(
              Script.of(
                  self -> {
                    Caller.aboutToBlock();
                    inside.countDown();
                    unblock.await();
                    self.receive(Duration.ofMinutes(1)).ifPresent(_ -> handled.incrementAndGet());
                  })));
    }
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> inside.getCount() == 0);
    return pids;
  }

  private List<Pid<Object>> spawn(int count, Supplier<Behavior<Object>> behavior) {
    List<Pid<Object>> pids =
        Stream.generate(() -> engine.spawn(behavior.get())).limit(count).toList();
    assertThat(engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();
    return pids;
  }

  private static Bytes payload() {
    return Bytes.copyOf(new byte[PAYLOAD]);
  }
}
