package dev.troupe.cluster.simulation.processes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Engine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** From when the 5 s of a monitor run, if its target's node is paused and then crashes. */
class SignalCheckTest {
  /** Short enough for the stream to last. It ends between two looks of the history. */
  private static final Duration PAUSE = ofMillis(2060);

  private final Simulation simulation = new Simulation(1);
  private final History history = new History(simulation, new World() {});
  private Watch watch;
  private CompletableFuture<Reason> down;

  @BeforeEach
  void watchAndPause() {
    simulation.start(new ProcessScenario(simulation), 2);
    simulation.runFor(ofSeconds(3));
    Participant watcher = spawnOn(simulation.machine(0).node());
    Participant target = spawnOn(simulation.machine(1).node());
    watch = history.signals.open(Watch.Kind.MONITOR, watcher, new Target.ByPid(target));
    down = engineOf(watcher.node).whenDown(target.pidOn(watcher.node));
    simulation.runFor(ofSeconds(1));
    target.node.pause(PAUSE);
  }

  @Test
  void theyRunFromAWakingHoweverShortSinceTheNodeHasAnsweredAgain() {
    simulation.then(down, reason -> history.signals.onFired(watch, reason));
    crashAfter(PAUSE.plusMillis(20));

    simulation.runFor(ofSeconds(5));

    assertThat(down).isCompletedWithValue(Reason.NO_CONNECTION);
  }

  @Test
  void aSignalThatIsMissingFiveSecondsAfterThatIsAViolation() {
    crashAfter(PAUSE.plusMillis(20));
    simulation.runFor(ofMillis(4950));

    assertThatThrownBy(() -> simulation.runFor(ofMillis(100))).hasMessageContaining("P2");
  }

  @Test
  void theyRunFromThePauseIfTheNodeNeverWakes() {
    crashAfter(PAUSE.minusMillis(20));
    simulation.runFor(ofMillis(2850));

    assertThatThrownBy(() -> simulation.runFor(ofMillis(200))).hasMessageContaining("P2");
  }

  private void crashAfter(Duration time) {
    simulation.runFor(time);
    simulation.machine(1).crash();
  }

  private Participant spawnOn(SimulatedNode node) {
    Behavior<Message> idle = (_, _) -> {};
    return history.add(node, engineOf(node).spawn(idle));
  }

  private static Engine engineOf(SimulatedNode node) {
    return node.part(SimulatedProcesses.class).engine();
  }
}
