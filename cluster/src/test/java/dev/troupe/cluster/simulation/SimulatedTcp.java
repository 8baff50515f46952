package dev.troupe.cluster.simulation;

import dev.troupe.cluster.stream.Connection;
import dev.troupe.cluster.stream.StreamManager;
import dev.troupe.cluster.stream.StreamSettings;
import dev.troupe.cluster.view.Address;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** One node's sockets and network thread, under the production stream protocol. */
final class SimulatedTcp implements dev.troupe.cluster.stream.Network {
  final StreamManager streamManager;
  final Set<SimulatedSocket> sockets = new LinkedHashSet<>();
  private final Simulation simulation;
  private final SimulatedNode node;
  private final SimulatedThread thread;

  SimulatedTcp(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    thread = new SimulatedThread(simulation, node);
    long budget = 128L << 20;
    streamManager =
        new StreamManager(new StreamSettings("simulated", node.member(), budget, 4 * budget), this);
    if (simulation.takesDetours) {
      streamManager.takeDetours();
    }
  }

  @Override
  public long nanoTime() {
    return node.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    node.clock.at(nanoTime() + delayNanos, () -> execute(task));
  }

  @Override
  public void connect(Address address, Function<Connection, Connection.Listener> dialing) {
    Machine target = simulation.machineAt(address);
    if (target != null) {
      var socket = new SimulatedSocket(simulation, node, target);
      socket.connect(dialing.apply(socket));
    }
  }

  void resetAll() {
    List.copyOf(sockets).forEach(SimulatedSocket::abort);
  }
}
