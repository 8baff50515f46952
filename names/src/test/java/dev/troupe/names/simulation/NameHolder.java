package dev.troupe.names.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.Labelled;

/** A real process that has been given a name, as the checks see it from outside. */
record NameHolder(String name, SimulatedNode node, Pid<?> pid) {
  NamesProtocol protocol() {
    return NamesLoad.protocolOf(node);
  }

  boolean isAlive() {
    return node.isRunning() && engine().isAlive(pid);
  }

  /**
   * Whether the runtime would let it handle a message, were its node to run this instant. This asks
   * the very check that the engine makes before each handler.
   */
  boolean mayAct() {
    return isAlive()
        && engine().attachmentsOf(pid).stream().anyMatch(it -> isItsName(it) && it.veto() == null);
  }

  void end(Reason reason) {
    AnyPid.of(pid).terminate(reason);
  }

  Engine engine() {
    return node.part(SimulatedProcesses.class).engine();
  }

  private boolean isItsName(Attachment attachment) {
    return attachment instanceof Labelled labelled && labelled.label().equals(name);
  }

  @Override
  public String toString() {
    return "process %d of %s as '%s'".formatted(pid.number(), node, name);
  }
}
