package dev.troupe.process.runtime;

import static dev.troupe.process.WorkClass.LIVE;
import static dev.troupe.process.WorkClass.RECOVERY;
import static dev.troupe.process.WorkClass.SIGNAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.Priority;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which queue a turn waits in, and which class its handlers have. The test runs each task. */
class WorkClassesTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final ManualClock clock = new ManualClock();
  private final Engine engine = Engine.start(EngineSettings.named("test"), clock, scheduler);
  private final List<Object> seen = new ArrayList<>();
  private final Pid<String> listener = started((_, text) -> seen.add(text + " " + current()));

  @Test
  void aProcessWithOnlyRecoveryMailWaitsForItsClass() {
    RECOVERY.run(() -> listener.send("a"));
    scheduler.runUpTo(Priority.SIGNAL);
    assertThat(seen).isEmpty();

    scheduler.runUpTo(Priority.RECOVERY);
    assertThat(seen).containsExactly("a RECOVERY");
  }

  @Test
  void liveMailWakesItAtOnceAndOvertakesNothing() {
    RECOVERY.run(() -> listener.send("a"));
    listener.send("b");
    scheduler.runUpTo(Priority.LIVE);
    assertThat(seen).containsExactly("a RECOVERY", "b LIVE");

    scheduler.runUpTo(Priority.RECOVERY);
    assertThat(seen).hasSize(2);
  }

  @Test
  void aSignalDoesNotWaitForTheRecoveryMailAheadOfIt() {
    RECOVERY.run(() -> listener.send("a"));
    SIGNAL.run(() -> listener.send("b"));
    scheduler.runUpTo(Priority.SIGNAL);
    assertThat(seen).containsExactly("a RECOVERY", "b SIGNAL");
  }

  @Test
  void aLargeLiveFanOutWakesThoseThatWaitForRecovery() {
    List<Pid<String>> crowd =
        Stream.generate(() -> this.<String>started((_, text) -> seen.add(text)))
            .limit(1000)
            .toList();
    RECOVERY.run(() -> engine.sendAll(crowd, "a"));
    engine.sendAll(crowd, "b");
    scheduler.runUpTo(Priority.FAN_OUT);
    assertThat(seen).hasSize(2000);
  }

  @Test
  void liveMailBehindSeveralTurnsOfRecoveryKeepsThoseTurnsLive() {
    Pid<Integer> counter =
        started(
            (self, left) -> {
              seen.add(left);
              if (left == 0) {
                RECOVERY.run(() -> Collections.nCopies(100, 1).forEach(self.pid()::send));
                self.pid().send(2);
              }
            });
    counter.send(0);
    scheduler.runUpTo(Priority.LIVE);
    assertThat(seen).hasSize(102).endsWith(2);
  }

  @Test
  void aMailboxThatFillsUpIsNotLeftToOverflow() {
    RECOVERY.run(() -> Collections.nCopies(1000, "a").forEach(listener::send));
    scheduler.runUpTo(Priority.LIVE);
    assertThat(seen).hasSizeGreaterThan(700);
  }

  @Test
  void norIsOneThatFillsUpAtTheEndOfLargeFanOuts() {
    List<Pid<String>> crowd = new ArrayList<>();
    Stream.generate(() -> this.<String>started((_, _) -> {})).limit(600).forEach(crowd::add);
    crowd.add(listener);
    Collections.nCopies(1000, "a").forEach(text -> engine.sendAll(crowd, text));
    scheduler.runUpTo(Priority.LIVE);
    assertThat(seen).hasSize(1000);
  }

  @Test
  void aClassIsPassedOnForSixteenHops() {
    Pid<Integer> echo =
        started(
            (self, left) -> {
              seen.add(current());
              if (left > 0) {
                self.pid().send(left - 1);
              }
            });
    RECOVERY.run(() -> echo.send(19));
    scheduler.runUpTo(Priority.RECOVERY);
    assertThat(seen.subList(0, 16)).containsOnly(RECOVERY);
    assertThat(seen.subList(16, 20)).containsOnly(LIVE);
  }

  @Test
  void aSpawnInheritsTheClassButATimerIsLive() {
    Behavior<String> newcomer =
        new Behavior<>() {
          @Override
          public void onStart(Context<String> self) {
            seen.add(current());
            self.sendAfter(Duration.ZERO, "tick");
          }

          @Override
          public void onMessage(Context<String> self, String tick) {
            seen.add(current());
          }
        };
    RECOVERY.run(() -> engine.spawn(newcomer));
    scheduler.runUpTo(Priority.SIGNAL);
    assertThat(seen).isEmpty();

    scheduler.runUpTo(Priority.RECOVERY);
    assertThat(seen).containsExactly(RECOVERY, LIVE);
  }

  @Test
  void aDeathInRecoveryOrInACrowdIsSignalledAheadOfRecovery() {
    Pid<String> first = started((_, _) -> {});
    Pid<String> second = started((_, _) -> {});
    started(
        new Behavior<String>() {
          @Override
          public void onStart(Context<String> self) {
            self.monitor(first);
            self.monitor(second);
          }

          @Override
          public void onMessage(Context<String> self, String text) {}

          @Override
          public void onDown(Context<String> self, Down down) {
            listener.send("down");
          }
        });
    RECOVERY.run(() -> engine.kill(first));
    AnyPid.of(second).terminate(Reason.NAME_LOST);
    scheduler.runUpTo(Priority.LIVE);
    assertThat(seen).isEmpty();

    scheduler.runUpTo(Priority.SIGNAL);
    assertThat(seen).containsExactly("down SIGNAL", "down SIGNAL");
  }

  @Test
  void aCallbackCanKeepTheClassOfItsMaker() {
    RECOVERY.call(() -> WorkClass.inherit(() -> seen.add(current()))).run();
    assertThat(seen).containsExactly(RECOVERY);
    assertThat(current()).isEqualTo(LIVE);
  }

  private <M> Pid<M> started(Behavior<M> behavior) {
    Pid<M> pid = engine.spawn(behavior);
    scheduler.runUpTo(Priority.LIVE);
    return pid;
  }

  private static WorkClass current() {
    return WorkClass.current();
  }
}
