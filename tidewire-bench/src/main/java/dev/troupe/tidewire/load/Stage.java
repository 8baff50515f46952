package dev.troupe.tidewire.load;

import dev.troupe.node.Node;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Draw;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.World;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** What all parts of one process's load work with. */
record Stage(
    World world,
    int index,
    Access access,
    RunClock clock,
    LedgerWriter ledger,
    Witness witness,
    Crew crew) {
  Node node() {
    return inProcess().node();
  }

  Chat chat() {
    return inProcess().chat();
  }

  Path clientsFolder() {
    return inProcess().clientsFolder();
  }

  Workload workload() {
    return world.workload();
  }

  /** This node's own sequence of a source; {@code part} tells several of them apart. */
  RandomGenerator random(Draw source, int part) {
    return source.random(workload().seed(), (long) part * Workload.MAX_NODES + index);
  }

  private Access.InProcess inProcess() {
    if (access instanceof Access.InProcess local) {
      return local;
    }
    throw new IllegalStateException("A client process has no node");
  }
}
