package dev.troupe.process.testing;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestbedExtension.class)
record TestbedTest(Testbed testbed, Probe<String> probe) {
  @Test
  void timeStandsStillUntilItIsAdvanced() {
    long start = testbed.processes().nanoTime();
    probe.run(self -> self.sendAfter(ofMillis(1), "due"));
    probe.expectNothing();
    testbed.advance(ofHours(24));
    probe.expect("due");
    assertThat(testbed.processes().nanoTime() - start).isEqualTo(ofHours(24).toNanos());
  }

  @Test
  void timersSetOnTheWayFireAtTheirOwnTimes() {
    long start = testbed.processes().nanoTime();
    Pid<Integer> doubler =
        testbed.start(
            (self, seconds) -> {
              probe.pid().send(ofNanos(self.processes().nanoTime() - start).toSeconds() + "s");
              self.sendAfter(ofSeconds(seconds), 2 * seconds);
            });
    doubler.send(1);
    testbed.advance(ofSeconds(10));
    assertThat(probe.drain()).containsExactly("0s", "1s", "3s", "7s");
  }

  @Test
  void settlingWaitsForAWholeChainOfMessages() {
    var handled = new AtomicInteger();
    Behavior<Integer> relay =
        new Behavior<>() {
          @Override
          public void onMessage(Context<Integer> self, Integer left) {
            handled.incrementAndGet();
            self.stop();
            if (left > 1) {
              self.spawn(this).send(left - 1);
            }
          }
        };
    for (int round = 1; round <= 1_000; round++) {
      testbed.start(relay).send(20);
      testbed.settle();
      assertThat(handled).hasValue(20 * round);
    }
  }

  @Test
  void aProbeSaysWhatCameInsteadOfWhatWasExpected() {
    List.of("one", "two", "three").forEach(probe.pid()::send);
    assertThatThrownBy(() -> probe.expect("uno"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("expected uno, but got one");
    assertThatThrownBy(() -> probe.expectDown(probe.pid())).hasMessageContaining("but got two");
    assertThatThrownBy(probe::expectNothing).hasMessageContaining("but got [three]");
  }

  @Test
  void whatAnActionThrowsReachesTheTestAndSparesTheProbe() {
    assertThatThrownBy(() -> probe.run(_ -> assertThat(1).isZero()))
        .isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> probe.run(_ -> Integer.parseInt("x")))
        .isInstanceOf(NumberFormatException.class);
    assertThat(testbed.processes().isAlive(probe.pid())).isTrue();
  }

  @Test
  void closingEndsTheProcesses() {
    Testbed own = Testbed.withRealTime();
    Pid<Object> pid = own.probe().pid();
    own.close();
    assertThat(own.processes().isAlive(pid)).isFalse();
  }
}
