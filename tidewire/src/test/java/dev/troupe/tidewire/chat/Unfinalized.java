package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.view.Versions;
import dev.troupe.node.Node;

/** Shows the chat a cluster that is being upgraded from the last release. */
public final class Unfinalized {
  private Unfinalized() {}

  public static Node of(Node real) {
    Cluster cluster =
        Detour.of(
            Cluster.class,
            real.cluster(),
            "view",
            _ -> real.cluster().view().map(view -> view.speaking(Versions.OLDEST)));
    return Detour.of(Node.class, real, "cluster", _ -> cluster);
  }
}
