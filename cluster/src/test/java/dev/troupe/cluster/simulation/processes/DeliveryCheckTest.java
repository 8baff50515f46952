package dev.troupe.cluster.simulation.processes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Behavior;
import dev.troupe.process.Reason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Made-up histories, in which a send by name comes back while its holder monitors the sender. */
class DeliveryCheckTest {
  private final Simulation simulation = new Simulation(1);
  private boolean isCalm;
  private final History history =
      new History(
          simulation,
          new World() {
            @Override
            public boolean mustHaveWorked(SimulatedNode user, String name, long since) {
              return isCalm;
            }
          });
  private Participant sender;
  private Participant holder;
  private Participant bystander;
  private Watch watch;

  @BeforeEach
  void dropOne() {
    simulation.start(new ProcessScenario(simulation), 2);
    simulation.runFor(ofSeconds(15));
    sender = spawnOn(simulation.machine(0).node());
    holder = spawnOn(simulation.machine(1).node());
    bystander = spawnOn(simulation.machine(1).node());
    history.onNamed(holder, "desk");
    simulation.runFor(ofSeconds(6));
    watch = monitorOfSender(holder);
    Send dropped = history.deliveries.onSend(sender, new Target.ByName("desk"));
    simulation.runFor(ofSeconds(5));
    history.deliveries.onUndelivered(dropped);
  }

  @Test
  void theHoldersMonitorMustFire() {
    assertThatThrownBy(() -> simulation.runFor(ofSeconds(11)))
        .hasMessageContaining("nothing was signalled");
  }

  @Test
  void itMustFireBeforeALaterMessage() {
    Send later = history.deliveries.onSend(sender, new Target.ByPid(holder));

    assertThatThrownBy(() -> history.deliveries.onArrival(holder, later))
        .hasMessageContaining("arrived before");
  }

  @Test
  void theDropIsACauseForTheHoldersSignalAndNobodyElses() {
    history.signals.onFired(watch, Reason.NO_CONNECTION);

    assertThatThrownBy(
            () -> history.signals.onFired(monitorOfSender(bystander), Reason.NO_CONNECTION))
        .hasMessageContaining("without a fault");
  }

  /** N1130. */
  @Test
  void aKilledSendersMessageIsACauseOnlyOnceItsWaitIsOverAndInAFault() {
    Participant killed = spawnOn(sender.node);
    Watch early = history.signals.open(Watch.Kind.MONITOR, holder, new Target.ByPid(killed));
    Watch late = history.signals.open(Watch.Kind.MONITOR, holder, new Target.ByPid(killed));
    Watch inCalm = history.signals.open(Watch.Kind.MONITOR, holder, new Target.ByPid(killed));
    var _ = history.deliveries.onSend(killed, new Target.ByName("desk"));
    killed.node.execute(() -> killed.node.part(SimulatedProcesses.class).engine().kill(killed.pid));

    simulation.runFor(ofMillis(3400));
    assertThatThrownBy(() -> history.signals.onFired(early, Reason.NO_CONNECTION))
        .hasMessageContaining("without a fault");
    simulation.runFor(ofMillis(100));
    history.signals.onFired(late, Reason.NO_CONNECTION);
    isCalm = true;
    assertThatThrownBy(() -> history.signals.onFired(inCalm, Reason.NO_CONNECTION))
        .hasMessageContaining("without a fault");
  }

  private Watch monitorOfSender(Participant watcher) {
    return history.signals.open(Watch.Kind.MONITOR, watcher, new Target.ByPid(sender));
  }

  private Participant spawnOn(SimulatedNode node) {
    Behavior<Message> idle = (_, _) -> {};
    return history.add(node, node.part(SimulatedProcesses.class).engine().spawn(idle));
  }
}
