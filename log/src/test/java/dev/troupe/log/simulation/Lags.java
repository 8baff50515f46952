package dev.troupe.log.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.log.protocol.HolderProtocol;
import dev.troupe.log.protocol.LogProtocol;
import java.util.List;

/** The two protocols of one node, each behind its {@link Lag}. */
record Lags(Lag<LogProtocol> seats, Lag<HolderProtocol> holding) {
  static Lags of(SimulatedNode node) {
    return node.part(Lags.class);
  }

  List<Lag<?>> both() {
    return List.of(seats, holding);
  }
}
