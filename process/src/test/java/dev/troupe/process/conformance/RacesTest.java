package dev.troupe.process.conformance;

import static dev.troupe.process.conformance.Fixtures.BOOM;
import static dev.troupe.process.conformance.Fixtures.mortal;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Launch;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.Signal;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.Timer;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs each race many times, on real time and from several processes at once, and checks that every
 * outcome is an allowed one.
 */
class RacesTest {
  private static final int RACERS = 4;
  private static final int ROUNDS = 10_000;
  private static final Duration LONG = ofSeconds(20);

  @AutoClose private final Testbed testbed = Testbed.withRealTime();

  /**
   * Runs {@code round} again and again in each of several probes, which must be left with nothing.
   */
  private void race(int rounds, Context.Callback<Context<Object>> round) {
    List<Probe<Object>> racers = Stream.generate(testbed::<Object>probe).limit(RACERS).toList();
    var runs = new ArrayList<CompletableFuture<Boolean>>();
    for (Probe<Object> racer : racers) {
      runs.add(
          racer.submit(
              self -> {
                for (int done = 0; done < rounds; done++) {
                  round.accept(self);
                }
                return true;
              }));
    }
    runs.forEach(run -> run.orTimeout(2, TimeUnit.MINUTES).join());
    racers.forEach(Probe::expectNothing);
  }

  /** Shifts one side of a race by up to some microseconds. */
  private static void dither() {
    var random = ThreadLocalRandom.current();
    for (int spins = random.nextInt(1 << random.nextInt(10)); spins > 0; spins--) {
      Thread.onSpinWait();
    }
  }

  private static Signal nextSignal(Context<?> self) {
    return self.receiveSignal(_ -> true, LONG).orElseThrow();
  }

  @Test
  void aLinkThatRacesADeathFiresExactlyOnce() {
    race(
        ROUNDS,
        self -> {
          Pid<Reason> target = self.spawn(mortal());
          target.send(BOOM);
          dither();
          self.link(target);
          assertThat(nextSignal(self))
              .isIn(new Exit(target, BOOM), new Exit(target, Reason.NO_PROCESS));
        });
  }

  @Test
  void aMonitorThatRacesADeathFiresExactlyOnce() {
    race(
        ROUNDS,
        self -> {
          Pid<Reason> target = self.spawn(mortal());
          target.send(BOOM);
          dither();
          Monitor monitor = self.monitor(target);
          assertThat(nextSignal(self))
              .isIn(new Down(monitor, target, BOOM), new Down(monitor, target, Reason.NO_PROCESS));
        });
  }

  @Test
  void aMonitorCancelledDuringADeathStaysSilent() {
    race(
        ROUNDS,
        self -> {
          Pid<Reason> target = self.spawn(mortal());
          Monitor monitor = self.monitor(target);
          target.send(BOOM);
          dither();
          monitor.cancel();
        });
  }

  @Test
  void noExitArrivesAfterAnUnlinkThatRacesADeath() {
    race(
        ROUNDS,
        self -> {
          Pid<Reason> target = self.spawn(mortal(), SpawnOptions.LINKED);
          target.send(BOOM);
          dither();
          self.unlink(target);
          self.receiveSignal(signal -> signal.pid().equals(target), Duration.ZERO);
        });
  }

  @Test
  void aLinkMadeAgainDuringADeathStillFires() {
    race(
        ROUNDS,
        self -> {
          Pid<Reason> target = self.spawn(mortal(), SpawnOptions.LINKED);
          target.send(BOOM);
          dither();
          self.unlink(target);
          self.receiveSignal(signal -> signal.pid().equals(target), Duration.ZERO);
          self.link(target);
          assertThat(nextSignal(self).pid()).isEqualTo(target);
        });
  }

  /**
   * The race that left one end linked before OTP 23.3. An end that is wrong shows when it links
   * again, which then does nothing.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLinkThatRacesAnUnlinkFromTheOtherEndLeavesBothEndsAlike(boolean linkerLinksAgain) {
    race(
        ROUNDS / 4,
        self -> {
          Pid<Object> me = self.pid();
          Script<Object> unlinker =
              other -> {
                dither();
                other.unlink(me);
                me.send("unlinked");
                assertThat(other.receive(LONG)).isPresent();
                if (!linkerLinksAgain) {
                  other.link(me);
                }
                other.stop(BOOM);
              };
          Pid<Object> peer = self.spawn(unlinker);
          dither();
          self.link(peer);
          assertThat(self.receive(LONG)).isPresent();
          if (linkerLinksAgain) {
            self.link(peer);
          }
          peer.send("die");
          assertThat(nextSignal(self)).isEqualTo(new Exit(peer, BOOM));
        });
  }

  @Test
  void twoLinkedProcessesKilledAtOnceEachDieOnce() {
    race(
        ROUNDS / 2,
        self -> {
          Pid<Reason> first = self.spawn(mortal(), SpawnOptions.LINKED);
          self.spawn(
              Script.<Object>of(
                  second -> {
                    second.link(first);
                    first.send(BOOM);
                    dither();
                    second.kill(second.pid());
                  }),
              SpawnOptions.LINKED);
          assertThat(nextSignal(self).pid()).isNotEqualTo(nextSignal(self).pid());
        });
  }

  @Test
  void aSendThatRacesTheReceiversFallingAsleepWakesIt() {
    race(
        1,
        self -> {
          Pid<Object> me = self.pid();
          Pid<Integer> echo = self.spawn((_, number) -> me.send(number));
          for (int number = 0; number < 10 * ROUNDS; number += 2) {
            echo.send(number);
            dither();
            echo.send(number + 1);
            assertThat(self.receive(LONG)).contains(number);
            assertThat(self.receive(LONG)).contains(number + 1);
          }
        });
  }

  @Test
  void manySendersEachKeepTheirOrderAndNoTwoHandlersOverlap() {
    record Numbered(Pid<Object> sender, int number) {}
    var next = new HashMap<Pid<?>, Integer>();
    var inside = new AtomicBoolean();
    Pid<Numbered> receiver =
        testbed.start(
            (_, message) -> {
              boolean alone = inside.compareAndSet(false, true);
              boolean inOrder = next.merge(message.sender(), 1, Integer::sum) == message.number();
              if (!alone || !inOrder || message.number() % 1_000 == 0) {
                message.sender().send(alone && inOrder);
              }
              inside.set(false);
            });
    race(
        1,
        self -> {
          for (int number = 1; number <= 20 * ROUNDS; number++) {
            receiver.send(new Numbered(self.pid(), number));
            if (number % 1_000 == 0) {
              assertThat(self.receive(LONG)).contains(true);
            }
          }
        });
  }

  @Test
  void noSendOfAKilledProcessLandsAfterItsDown() {
    Probe<Object> watcher = testbed.probe();
    // The watcher is the last of a long fan-out, so the kill mostly strikes in the middle of a
    // send.
    List<Pid<Object>> receivers =
        new ArrayList<>(Collections.nCopies(20_000, testbed.start((self, _) -> self.stop())));
    receivers.getFirst().send("stop");
    testbed.settle();
    receivers.add(watcher.pid());
    Script<Object> chatter =
        self -> IntStream.range(0, 10_000).forEach(_ -> self.sendAll(receivers, "chat"));
    for (int round = 0; round < 200; round++) {
      Pid<Object> pid = watcher.get(self -> self.spawn(chatter, SpawnOptions.MONITORED));
      watcher.expect("chat");
      testbed.processes().kill(pid);
      assertThat(watcher.drain()).last().isInstanceOf(Down.class);
    }
  }

  @Test
  void aKillThatRacesTheEndOfAHandlerInterruptsNoOtherProcess() {
    race(
        ROUNDS / 2,
        self -> {
          Pid<Object> me = self.pid();
          Pid<String> victim = self.spawn((_, _) -> dither());
          Pid<String> bystander =
              self.spawn(
                  (other, _) -> {
                    dither();
                    me.send(Thread.currentThread().isInterrupted());
                    other.stop();
                  });
          victim.send("work");
          bystander.send("work");
          dither();
          self.kill(victim);
          assertThat(self.receive(LONG)).contains(false);
        });
  }

  @Test
  void aReplyThatRacesTheTimeoutGivesOneOutcomeAndNeverAnswersALaterCall() {
    record Question(int number, Pid<Integer> reply) {}
    Pid<Question> server =
        testbed.start(
            (_, question) -> {
              LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(800_000));
              question.reply().send(question.number());
            });
    var numbers = new AtomicInteger();
    race(
        ROUNDS / 20,
        _ -> {
          int number = numbers.incrementAndGet();
          try {
            assertThat(server.<Integer>call(reply -> new Question(number, reply), ofMillis(2)))
                .isEqualTo(number);
          } catch (CallFailedException failed) {
            assertThat(failed.reason()).isEqualTo(Reason.TIMEOUT);
          }
        });
  }

  @Test
  void aReplySentJustBeforeTheServersDeathIsNotLost() {
    race(
        ROUNDS,
        self -> {
          Pid<Pid<String>> server =
              self.spawn((other, reply) -> other.stopAndReply(BOOM, reply, "last"));
          assertThat(server.<String>call(reply -> reply, LONG)).isEqualTo("last");
        });
  }

  @Test
  void aTimerCancelledAsItFiresStaysSilent() {
    race(
        ROUNDS / 20,
        self -> {
          Timer once = self.sendAfter(ofMillis(1), "once");
          Timer often = self.sendEvery(ofMillis(1), "often");
          self.processes().sleep(ofNanos(ThreadLocalRandom.current().nextInt(2_000_000)));
          assertThat(once.cancel()).as("its message was still to come").isTrue();
          often.cancel();
          assertThat(self.receive(Duration.ZERO)).isEmpty();
        });
  }

  @Test
  void aKillThatRacesAStartIsReportedOnce() {
    race(
        ROUNDS,
        self -> {
          Launch<Reason> launch = self.launch(mortal(), SpawnOptions.LINKED);
          dither();
          self.kill(launch.pid());
          if (launch.started().handle((pid, _) -> pid != null).get(20, TimeUnit.SECONDS)) {
            assertThat(nextSignal(self)).isEqualTo(new Exit(launch.pid(), Reason.KILLED));
          }
        });
  }
}
