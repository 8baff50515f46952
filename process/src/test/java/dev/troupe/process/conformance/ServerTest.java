package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.dead;
import static dev.troupe.process.conformance.Fixtures.failure;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What OTP's gen_server does, which here every process does. */
@ExtendWith(TestbedExtension.class)
record ServerTest(Testbed testbed, Probe<String> probe, Probe<Pid<String>> server) {
  private static Behavior<String> startingWith(Context.Callback<Context<String>> start) {
    return new Behavior<>() {
      @Override
      public void onStart(Context<String> self) throws Exception {
        start.accept(self);
      }

      @Override
      public void onMessage(Context<String> self, String message) {}
    };
  }

  /** Tells the probe of each hook that runs, and obeys a few words. */
  private Behavior<String> narrator() {
    return new Behavior<>() {
      @Override
      public void onMessage(Context<String> self, String message) {
        switch (message) {
          case "stop" -> self.stop(BOOM);
          case "throw" -> throw new IllegalStateException("asked to");
          case "trap" -> self.trapExits(true);
          case "idle" -> self.idleTimeout(SECOND);
          case "continue" -> self.continueWith("continued");
          case "wait" -> self.processes().sleep(SECOND);
          default -> probe.pid().send(message);
        }
      }

      @Override
      public void onIdle(Context<String> self) {
        probe.pid().send("onIdle");
      }

      @Override
      public void onStop(Context<String> self, Reason reason) {
        probe.pid().send("onStop");
      }
    };
  }

  private CompletableFuture<String> callFromProbe(Recipient<Pid<String>> target) {
    return probe.submit(_ -> target.<String>call(reply -> reply, SECOND));
  }

  private Reason failureOf(CompletableFuture<?> call) {
    return failure(() -> testbed.await(call));
  }

  @Test
  void s41_startWaitsForOnStart() {
    var started =
        probe.submit(
            self ->
                self.start(
                    startingWith(s -> s.processes().sleep(SECOND)),
                    SpawnOptions.DEFAULT,
                    ofSeconds(5)));
    testbed.advance(SECOND.minusMillis(1));
    assertThat(started).isNotDone();
    testbed.advance(ofMillis(1));
    assertThat(testbed.processes().isAlive(testbed.await(started))).isTrue();
  }

  @Test
  void s41_aFailedStartIsReportedOnceAndAfterTheProcessIsGone() {
    var name = testbed.processes().localName("server", String.class);
    var options = SpawnOptions.LINKED.withMonitor().withName(name);
    probe.run(
        self -> {
          for (int round = 0; round < 500; round++) {
            for (Reason reason : List.of(BOOM, Reason.NORMAL)) {
              assertThat(
                      failure(() -> self.start(startingWith(s -> s.stop(reason)), options, SECOND)))
                  .isEqualTo(reason);
            }
          }
        });
    probe.expectNothing();
  }

  @Test
  void s41_aStartThatThrowsOrIsTooSlowFails() {
    assertThat(failure(() -> testbed.start(startingWith(_ -> Integer.parseInt("x")))))
        .isInstanceOf(Reason.Crashed.class);

    var name = testbed.processes().localName("slow", String.class);
    var slow =
        probe.submit(
            self ->
                self.start(
                    startingWith(s -> s.processes().sleep(ofHours(1))),
                    SpawnOptions.LINKED.withName(name),
                    SECOND));
    testbed.advance(SECOND);
    assertThat(failureOf(slow)).isEqualTo(Reason.TIMEOUT);
    assertThat(name.whereIs()).isEmpty();
    probe.expectNothing();
  }

  @Test
  void s42_aCallTimesOutAndItsLateReplyIsDropped() {
    var call = callFromProbe(server.pid());
    testbed.advance(SECOND);
    assertThat(failureOf(call)).isEqualTo(Reason.TIMEOUT);
    server.expectMessage().send("late");
    probe.expectNothing();
  }

  @Test
  void s42_aCallFailsWithTheServersReason() {
    var call = callFromProbe(server.pid());
    server.expectMessage();
    server.run(self -> self.stop(BOOM));
    assertThat(failureOf(call)).isEqualTo(BOOM);
    probe.expectNothing();
  }

  @Test
  void s42_aCallToNobodyOrToOneselfFailsAtOnce() {
    var nobody = testbed.processes().localName("nobody", String.class);
    assertThat(failure(() -> nobody.call(_ -> "hello", SECOND))).isEqualTo(Reason.NO_PROCESS);
    assertThat(failure(() -> dead(testbed).call(_ -> BOOM, SECOND))).isEqualTo(Reason.NO_PROCESS);
    assertThat(failureOf(probe.submit(self -> self.pid().<String>call(_ -> "hello", SECOND))))
        .isEqualTo(Reason.CALLING_SELF);
  }

  @Test
  void s43_aSendSucceedsWhetherOrNotItIsEverHandled() {
    Pid<String> process = testbed.start(narrator());
    List.of("stop", "queued").forEach(process::send);
    testbed.settle();
    process.send("too late");
    assertThat(probe.drain()).containsExactly("onStop");
  }

  @Test
  void s44_aContinuationRunsBeforeAnyQueuedMessage() {
    Pid<String> process = testbed.start(narrator());
    List.of("wait", "continue", "queued").forEach(process::send);
    testbed.advance(SECOND);
    probe.expect("continued", "queued");
  }

  @Test
  void s44_anIdleTimeoutFiresOnce() {
    testbed.start(narrator()).send("idle");
    testbed.advance(SECOND.minusMillis(1));
    probe.expectNothing();
    testbed.advance(ofHours(1));
    assertThat(probe.drain()).containsExactly("onIdle");
  }

  @Test
  void s44_anyMessageCancelsAnIdleTimeout() {
    Pid<String> process = testbed.start(narrator());
    process.send("idle");
    testbed.advance(ofMillis(500));
    process.send("hello");
    testbed.advance(ofHours(1));
    assertThat(probe.drain()).containsExactly("hello");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stop", "throw"})
  void s45_onStopRunsAfterAStopOrACrash(String cause) {
    Pid<String> process = probe.startLinked(narrator());
    process.send(cause);
    probe.expect("onStop");
    probe.expectExit(process);
  }

  @Test
  void s45_onShutdownOnStopRunsOnlyWhenTrapping() {
    Pid<String> plain = probe.startLinked(narrator());
    probe.run(self -> self.exit(plain, Reason.SHUTDOWN));
    assertThat(probe.drain()).containsExactly(new Exit(plain, Reason.SHUTDOWN));

    Pid<String> trapping = probe.startLinked(narrator());
    trapping.send("trap");
    testbed.settle();
    probe.run(self -> self.exit(trapping, Reason.SHUTDOWN));
    assertThat(probe.drain()).containsExactly("onStop", new Exit(trapping, Reason.SHUTDOWN));
  }

  @Test
  void s45_stopAndReplyGoesOnStopThenReplyThenDown() {
    Pid<String> process =
        testbed.start(
            new Behavior<>() {
              @Override
              public void onMessage(Context<String> self, String message) {
                self.stopAndReply(BOOM, probe.pid(), "reply");
              }

              @Override
              public void onStop(Context<String> self, Reason reason) {
                probe.pid().send("onStop");
              }
            });
    probe.monitor(process);
    process.send("stop");
    probe.expect("onStop", "reply");
    assertThat(probe.expectDown(process)).isEqualTo(BOOM);
  }
}
