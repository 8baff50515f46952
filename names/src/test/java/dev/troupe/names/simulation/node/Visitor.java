package dev.troupe.names.simulation.node;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.processes.Correspondent;
import dev.troupe.cluster.simulation.processes.History;
import dev.troupe.cluster.simulation.processes.Message;
import dev.troupe.names.Registration;
import dev.troupe.process.Context;
import java.time.Duration;

/** A plain process, which tries once to register a name, at some time in its life. */
final class Visitor extends Correspondent {
  private final String wanted;
  private boolean hasTried;

  Visitor(History history, SimulatedNode node, Duration pace, String wanted) {
    super(history, node, pace);
    this.wanted = wanted;
  }

  @Override
  protected void onStarted(Context<Message> self) {
    if (simulation.random().nextBoolean()) {
      register(self);
    }
  }

  @Override
  protected void afterNote(Context<Message> self) {
    if (!hasTried && simulation.random().nextInt(10) == 0) {
      register(self);
    }
  }

  private void register(Context<Message> self) {
    hasTried = true;
    claims(wanted);
    self.onComplete(
        WholeNode.of(node).names().name(wanted, Message.class).register(self.pid()),
        outcome -> handle(() -> onClaimEnded(outcome instanceof Registration.Held)));
  }
}
