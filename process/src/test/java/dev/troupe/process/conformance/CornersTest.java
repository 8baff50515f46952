package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.dead;
import static dev.troupe.process.conformance.Fixtures.mortal;
import static dev.troupe.process.supervision.Strategy.ONE_FOR_ONE;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Odd corners of the runtime, on which OTP has nothing to say. */
@ExtendWith(TestbedExtension.class)
record CornersTest(Testbed testbed, Probe<String> probe) {
  private static void assertCollected(WeakReference<?> reference) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(ofSeconds(5))
        .until(
            () -> {
              System.gc();
              return reference.refersTo(null);
            });
  }

  @Test
  void aKilledHandlerCannotTakeAwayTheNameOrGroupOfItsSuccessor() {
    var name = testbed.processes().localName("server", String.class);
    var group = testbed.processes().localGroup("servers", String.class);
    var replaced = new CompletableFuture<Boolean>();
    Pid<String> zombie =
        testbed.start(
            (_, message) -> {
              probe.pid().send(message);
              replaced.join();
              try {
                name.unregister();
              } finally {
                group.leave(probe.pid());
              }
            });
    name.register(zombie);
    zombie.send("working");
    probe.expect("working");
    testbed.processes().kill(zombie);
    name.register(probe.pid());
    group.join(probe.pid());
    replaced.complete(true);
    testbed.settle();
    assertThat(name.whereIs()).contains(probe.pid());
    assertThat(group.members()).containsExactly(probe.pid());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMessagePostponedByAHandlerThatChangesBehaviourIsRetried(boolean postponeFirst) {
    Behavior<String> next = (_, message) -> probe.pid().send(message);
    Pid<String> process =
        testbed.start(
            (self, _) -> {
              if (postponeFirst) {
                self.postpone();
              }
              self.become(next);
              if (!postponeFirst) {
                self.postpone();
              }
            });
    process.send("hello");
    assertThat(probe.drain()).containsExactly("hello");
  }

  @Test
  void anExceptionThatCannotDescribeItselfStillEndsItsProcess() {
    final class Mute extends RuntimeException {
      @Override
      public String getMessage() {
        throw new IllegalStateException();
      }
    }
    Pid<String> process =
        probe.startLinked(
            (_, _) -> {
              throw new Mute();
            });
    process.send("throw");
    assertThat(probe.drain()).singleElement().asString().contains("Mute");
  }

  @Test
  void aLongLivedScriptDoesNotHoardTheSignalsOfCancelledMonitors() {
    Pid<Reason> dead = dead(testbed);
    var cancelled = new CompletableFuture<WeakReference<Monitor>>();
    Consumer<Context<String>> watchBriefly =
        self -> {
          Monitor monitor = self.monitor(dead);
          monitor.cancel();
          cancelled.complete(new WeakReference<>(monitor));
        };
    Script<String> script =
        self -> {
          watchBriefly.accept(self);
          self.receive(ofHours(1));
        };
    testbed.start(script);
    assertCollected(testbed.await(cancelled));
  }

  @Test
  void aChainOfProcessesThatEachHandOverToAChildKeepsNoAncestors() {
    var first = new CompletableFuture<WeakReference<Pid<?>>>();
    final class Relay implements Behavior<Integer> {
      @Override
      public void onMessage(Context<Integer> self, Integer left) {
        first.complete(new WeakReference<>(self.pid()));
        if (left > 0) {
          self.spawn(this, SpawnOptions.LINKED).send(left - 1);
          self.stop();
        }
      }
    }
    testbed.processes().spawn(new Relay()).send(10_000);
    testbed.settle();
    assertCollected(testbed.await(first));
  }

  @Test
  void closingTheNodeIsNoFailureOfItsSupervisors() {
    Testbed closing = Testbed.withRealTime();
    var ends = new ArrayList<CompletableFuture<Reason>>();
    var spec = SupervisorSpec.of("tree", ONE_FOR_ONE).withLimit(new RestartLimit(0, SECOND));
    // The children are older than their supervisors, so closing reaches them long before.
    var children = Stream.generate(() -> closing.start(mortal())).limit(20).toList();
    IntStream.range(0, 200_000).forEach(_ -> closing.processes().spawn(mortal()));
    for (Pid<Reason> child : children) {
      Supervisor root = Supervisor.startRoot(closing.processes(), spec, _ -> {});
      closing.await(
          root.addChild(
              ChildSpec.of(
                  "adopted",
                  self -> {
                    self.link(child);
                    return child;
                  })));
      ends.add(closing.processes().whenDown(root.pid()));
    }
    closing.close();
    assertThat(ends.stream().map(closing::await).distinct()).containsExactly(Reason.SHUTDOWN);
  }

  @Test
  void aTimerWithoutDelayNeedsNoTimeToPass() {
    assertThat(
            probe.<Optional<String>>get(
                self -> {
                  self.sendAfter(Duration.ZERO, "now");
                  return self.receive(Duration.ZERO);
                }))
        .contains("now");
  }

  @Test
  void aStartThatTimesOutAsItSucceedsLeavesNoSignalBehind() {
    try (Testbed real = Testbed.withRealTime()) {
      Probe<String> spawner = real.probe();
      spawner.run(
          self -> {
            for (int round = 0; round < 20_000; round++) {
              try {
                Pid<Reason> pid =
                    self.start(mortal(), SpawnOptions.MONITORED, ofNanos(round % 100 * 500));
                pid.send(Reason.NORMAL);
                assertThat(self.receiveSignal(down -> down.pid().equals(pid), ofSeconds(20)))
                    .isPresent();
              } catch (CallFailedException late) {
                assertThat(late.reason()).isEqualTo(Reason.TIMEOUT);
              }
            }
          });
      spawner.expectNothing();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplyPidDiesWithItsCallerWhetherItIsWatchedBeforeOrAfter(boolean before) {
    Probe<Pid<String>> server = testbed.probe();
    probe.run(self -> self.<Pid<String>, String>ask(server.pid(), reply -> reply, SECOND, _ -> {}));
    Pid<String> reply = server.expectMessage();
    if (before) {
      server.monitor(reply);
    }
    testbed.processes().kill(probe.pid());
    testbed.settle();
    if (!before) {
      server.monitor(reply);
    }
    server.expectDown(reply);
  }
}
