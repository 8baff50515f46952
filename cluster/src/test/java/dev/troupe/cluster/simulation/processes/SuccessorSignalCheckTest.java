package dev.troupe.cluster.simulation.processes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** From when the 5 s of a monitor of a name run, if a successor ends 2 s after its making. */
class SuccessorSignalCheckTest implements World {
  private static final Behavior<Message> IDLE = (_, _) -> {};

  private final Simulation simulation = new Simulation(1);
  private final History history = new History(simulation, this);
  private Pid<Message> successor;
  private @Nullable Pid<?> cached;

  @BeforeEach
  void watchAndEnd() {
    simulation.start(new ProcessScenario(simulation), 2);
    simulation.runFor(ofSeconds(3));
    Participant watcher = history.add(simulation.machine(0).node(), engine(0).spawn(IDLE));
    successor = engine(1).spawn(IDLE);
    history.signals.open(Watch.Kind.MONITOR, watcher, new Target.ByName("room/1"));
    simulation.runFor(ofSeconds(2));
    simulation.machine(1).node().execute(() -> engine(1).kill(successor));
    simulation.runFor(ofSeconds(1));
  }

  @Test
  void theyRunFromThatEndIfItIsFoundOnlyAfterwards() {
    cached = successor;
    simulation.runFor(ofMillis(3900));

    assertThatThrownBy(() -> simulation.runFor(ofMillis(200))).hasMessageContaining("P2");
  }

  @Test
  void theyRunFromTheMakingIfItIsNeverFound() {
    simulation.runFor(ofMillis(1900));

    assertThatThrownBy(() -> simulation.runFor(ofMillis(200))).hasMessageContaining("P2");
  }

  @Override
  public @Nullable Pid<?> cachedHolder(SimulatedNode user, String name) {
    return cached;
  }

  private Engine engine(int machine) {
    return simulation.machine(machine).node().part(SimulatedProcesses.class).engine();
  }
}
