package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Name;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.Undelivered;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An end is reported as it was. */
class TrueEndsTest {
  record Finish(Pid<String> reply) {}

  private final List<String> starts = new ArrayList<>();
  private final List<Reason> told = new ArrayList<>();
  private KeepAliveOptions options = KeepAliveOptions.DEFAULT;
  private Runnable lastWork = () -> {};
  private Runnable stopHook = () -> {};

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            node.cluster().register(Finish.class);
            node.names().<Finish>keepAlive("job", Job::new, options);
          });

  private final class Job implements Behavior<Finish> {
    Job(String id) {
      starts.add(id);
    }

    @Override
    public void onMessage(Context<Finish> self, Finish finish) {
      lastWork.run();
      self.stopAndReply(Reason.NORMAL, finish.reply(), "closed");
    }

    @Override
    public void onStop(Context<Finish> self, Reason reason) {
      stopHook.run();
    }
  }

  /** Sends to a name that nobody holds, and stops after a while. */
  private class Sender implements Behavior<String> {
    private final Duration lingers;

    Sender(Duration lingers) {
      this.lingers = lingers;
    }

    @Override
    public void onMessage(Context<String> self, String order) {
      if (order.equals("go")) {
        desk().send("report");
      }
      if (order.equals("stop") || lingers.isZero()) {
        self.stop();
      } else {
        self.sendAfter(lingers, "stop");
      }
    }
  }

  /** N2558. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void anEndIsNotNormalAfterADropThatTheSenderHasNotHeardOf(int millis) {
    runToItsEnd(new Sender(ofMillis(millis)));

    assertThat(told).containsExactly(Reason.SENDS_DROPPED);
  }

  /** N2558. */
  @Test
  void norIfTheNoticeIsStillInItsMailbox() {
    runToItsEnd(
        new Sender(Duration.ZERO) {
          @Override
          public void onStop(Context<String> self, Reason reason) {
            self.processes().sleep(ofSeconds(2));
          }

          @Override
          public void onUndelivered(Context<String> self, Undelivered undelivered) {}
        });

    assertThat(told).containsExactly(Reason.SENDS_DROPPED);
  }

  @Test
  void aSenderThatHasTakenItsMessageBackEndsNormally() {
    runToItsEnd(
        new Sender(ofSeconds(2)) {
          @Override
          public void onUndelivered(Context<String> self, Undelivered undelivered) {}
        });

    assertThat(told).containsExactly(Reason.NORMAL);
  }

  @Test
  void soDoesAScriptThatHasLearnedOfTheDropFromAMonitor() {
    Script<String> script =
        self -> {
          self.monitor(desk());
          desk().send("report");
          assertThat(self.receiveSignal(_ -> true, ofSeconds(5))).isPresent();
          self.processes().sleep(ofSeconds(1));
        };

    runToItsEnd(script);

    assertThat(told).containsExactly(Reason.NORMAL);
  }

  /** N2559. */
  @Test
  void anEntityWhoseLastMessageIsDroppedStaysStopped() {
    Pid<Object> holder = cluster.node(1).processes().spawn((_, _) -> {});
    cluster.await(cluster.node(1).names().name("desk", Object.class).register(holder));
    cluster.await(job().start(Placement.on("n0")));
    lastWork = () -> desk().send("report");
    cluster.machine(1).kill();
    cluster.simulation().runFor(ofMillis(1200));

    assertThat(cluster.await(finish())).isEqualTo("closed");
    cluster.simulation().runFor(ofMinutes(6));

    assertThat(starts).hasSize(1);
  }

  /** N2560. */
  @Test
  void anEntityThatCrashesInItsStopHookConfirmsNothing() {
    stopHook =
        () -> {
          throw new IllegalStateException("The test's own");
        };

    assertThatThrownBy(() -> cluster.await(finish())).hasStackTraceContaining("The test's own");
  }

  /** N2561. */
  @Test
  void aStartFromBeforeAKindBeganToStartOnDemandRevivesNoEntityThatHasEnded() {
    cluster.await(job().start(Placement.on("n0")));
    options = options.withStartOnDemand();
    List<Machine> machines = IntStream.range(0, 5).mapToObj(cluster::machine).toList();
    machines.forEach(Machine::crash);
    machines.forEach(Machine::start);
    cluster.awaitReady();

    assertThat(cluster.await(finish())).isEqualTo("closed");
    starts.clear();
    cluster.simulation().runFor(ofMinutes(12));

    assertThat(starts).isEmpty();
  }

  private void runToItsEnd(Behavior<String> sender) {
    Pid<String> pid = cluster.node(0).processes().spawn(sender);
    cluster.<Object>run(
        0,
        self -> {
          self.monitor(pid);
          pid.send("go");
          told.add(((Down) self.receiveSignal(_ -> true, ofSeconds(10)).orElseThrow()).reason());
        });
  }

  private CompletableFuture<String> finish() {
    return job().<String>ask(Finish::new, ofSeconds(20));
  }

  private Kept<Finish> job() {
    return cluster.node(0).kept("job", "a");
  }

  private Name<Object> desk() {
    return cluster.node(0).names().name("desk", Object.class);
  }
}
