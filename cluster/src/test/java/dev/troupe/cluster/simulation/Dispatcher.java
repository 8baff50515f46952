package dev.troupe.cluster.simulation;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.Input;
import dev.troupe.cluster.codec.Output;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.stream.StreamEnding;

/** Hands what one stream brings to the protocols of a node. */
final class Dispatcher implements Receiver {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final Stream stream;

  Dispatcher(Simulation simulation, SimulatedNode node, Stream stream) {
    this.simulation = simulation;
    this.node = node;
    this.stream = stream;
    node.hosts.values().forEach(host -> host.peerUp(stream));
  }

  static byte[] frame(Codec codec, String protocol, Object message) {
    var frame = new Output();
    codec.encode(protocol, frame);
    codec.encodeBriefly(message, frame);
    return frame.toArray();
  }

  @Override
  public void onFrame(byte[] bytes, int offset, int length) {
    Input frame = new Input().wrap(bytes, offset, length);
    SimulatedHost<?> host = node.hosts.get(simulation.codec().decode(frame, String.class));
    if (host != null) {
      host.deliver(stream, simulation.codec().decode(frame, Object.class));
    }
  }

  @Override
  public void onEnded(StreamEnding ending) {
    // Nothing here corrupts bytes, so this is a bug that a real node would paper over.
    Violation.check(ending.cause() != StreamEnding.Cause.UNDECODABLE, "%s: %s", node, ending);
    simulation.count("streams ended: " + ending.cause());
    node.hosts.values().forEach(host -> host.peerDown(stream.peer().id(), ending));
  }
}
