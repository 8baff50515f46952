package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.SECOND;
import static dev.troupe.process.conformance.Fixtures.dead;
import static dev.troupe.process.conformance.Fixtures.end;
import static dev.troupe.process.conformance.Fixtures.mortal;
import static dev.troupe.process.conformance.Fixtures.unguarded;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.KilledError;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestbedExtension.class)
record SignalsTest(Testbed testbed, Probe<String> probe) {
  @Test
  void s1_messagesAndSignalsFromOneSenderShareOneOrder(Probe<String> sender) {
    sender.run(
        self -> {
          probe.pid().send("first");
          self.exit(probe.pid(), BOOM);
          probe.pid().send("last");
        });
    assertThat(probe.drain()).containsExactly("first", new Exit(sender.pid(), BOOM), "last");
  }

  @Test
  void s2_lastWordsPrecedeExitAndDown() {
    Pid<String> speaker =
        probe.startLinked(
            (self, words) -> {
              self.stop(BOOM);
              probe.pid().send(words);
            });
    Monitor monitor = probe.monitor(speaker);
    speaker.send("farewell");
    probe.expect("farewell");
    assertThat(probe.drain())
        .containsExactlyInAnyOrder(new Exit(speaker, BOOM), new Down(monitor, speaker, BOOM));
  }

  @Test
  void s3_selectiveReceiveLeavesTheSkippedInOrder() {
    var taken = probe.submit(self -> self.receive("c"::equals, SECOND));
    List.of("a", "b", "c", "d").forEach(probe.pid()::send);
    assertThat(testbed.await(taken)).contains("c");
    assertThat(probe.drain()).containsExactly("a", "b", "d");
  }

  @Test
  void s3_sendingToADeadPidSucceedsButToAnUnknownNameThrows() {
    dead(testbed).send(BOOM);
    var nobody = testbed.processes().localName("nobody", String.class);
    assertThatThrownBy(() -> nobody.send("hello"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("nobody");
  }

  @Test
  void s4_aFatalSignalWaitsNeitherForTheMailboxNorForABusyHandler(Probe<String> killer) {
    var release = new AtomicBoolean();
    var refused = new CompletableFuture<Throwable>();
    Pid<String> busy =
        testbed.start(
            new Behavior<>() {
              @Override
              public void onMessage(Context<String> self, String message) {
                probe.pid().send(message);
                while (!release.get()) {
                  Thread.onSpinWait();
                }
                try {
                  probe.pid().send("from the grave");
                } catch (KilledError error) {
                  refused.complete(error);
                }
              }

              @Override
              public void onStop(Context<String> self, Reason reason) {
                probe.pid().send("cleanup");
              }
            });
    probe.monitor(busy);
    busy.send("spinning");
    busy.send("queued");
    try {
      probe.expect("spinning");
      killer.run(self -> self.exit(busy, BOOM));
      assertThat(probe.expectDown(busy)).isEqualTo(BOOM);
    } finally {
      release.set(true);
    }
    assertThat(testbed.await(refused)).isInstanceOf(KilledError.class);
    probe.expectNothing();
  }

  @Test
  void s4_aFatalSignalInterruptsABlockedHandler() {
    var interrupted = new CompletableFuture<Boolean>();
    Pid<String> blocked =
        testbed.start(
            (_, message) -> {
              probe.pid().send(message);
              try {
                new CountDownLatch(1).await();
              } catch (InterruptedException _) {
                interrupted.complete(true);
              }
            });
    blocked.send("blocking");
    probe.expect("blocking");
    testbed.processes().kill(blocked);
    assertThat(testbed.await(interrupted)).isTrue();
  }

  @Test
  void s5_aNameIsFreeBeforeAnyoneSeesTheDeath() {
    var name = testbed.processes().localName("server", Reason.class);
    probe.run(
        self -> {
          for (int round = 0; round < 2_000; round++) {
            // Spawning throws if the name is still taken.
            self.spawn(mortal(), SpawnOptions.MONITORED.withName(name)).send(BOOM);
            assertThat(self.receiveSignal(_ -> true, SECOND)).isPresent();
          }
        });
    assertThat(name.whereIs()).isEmpty();
  }

  @Test
  void s6_withoutTrappingNormalIsIgnoredAndAnyOtherReasonKills() {
    Probe<String> victim = unguarded(testbed);
    probe.monitor(victim.pid());
    end(testbed, victim.startLinked(mortal()), Reason.NORMAL);
    probe.run(self -> self.exit(victim.pid(), Reason.NORMAL));
    probe.expectNothing();
    victim.expectNothing();

    end(testbed, victim.startLinked(mortal()), BOOM);
    assertThat(probe.expectDown(victim.pid())).isEqualTo(BOOM);
  }

  @Test
  void s6_withTrappingEveryReasonIsDelivered() {
    for (Reason reason : List.of(Reason.NORMAL, Reason.SHUTDOWN, BOOM)) {
      Pid<Reason> child = probe.startLinked(mortal());
      child.send(reason);
      assertThat(probe.expectExit(child)).isEqualTo(reason);
    }
  }

  @Test
  void s7_killCannotBeTrappedButItsEchoThroughALinkCan(Probe<String> trapping) {
    probe.link(trapping.pid());
    probe.run(self -> self.kill(trapping.pid()));
    assertThat(probe.expectExit(trapping.pid())).isEqualTo(Reason.KILLED);
    assertThat(testbed.processes().isAlive(probe.pid())).isTrue();
    trapping.expectNothing();
  }

  @Test
  void s8_exitNeedsNoLinkAndRemovesNone(Probe<String> sender) {
    sender.run(self -> self.exit(probe.pid(), BOOM));
    assertThat(probe.expectExit(sender.pid())).isEqualTo(BOOM);

    probe.link(sender.pid());
    sender.run(
        self -> {
          self.exit(probe.pid(), BOOM);
          self.stop();
        });
    assertThat(probe.drain())
        .containsExactly(new Exit(sender.pid(), BOOM), new Exit(sender.pid(), Reason.NORMAL));
  }

  @Test
  void s9_aNormalExitToOneselfIsIgnoredAsInOtp29() {
    Probe<String> process = unguarded(testbed);
    process.run(self -> self.exit(self.pid(), Reason.NORMAL));
    testbed.settle();
    assertThat(testbed.processes().isAlive(process.pid())).isTrue();
  }
}
