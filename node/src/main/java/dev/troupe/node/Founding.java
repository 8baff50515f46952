package dev.troupe.node;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.node.settings.Settings;
import java.util.List;

/**
 * When a node may be told to found a cluster. Nodes with empty disks cannot tell a first start from
 * a cluster that they have forgotten. So the order to found must not outlive the founding, as a
 * setting would: it is given to one running start, or is a mark that is lost with the disk.
 */
final class Founding {
  private Founding() {}

  /** An order that is repeated by mistake is stopped only by a seed that has kept its disk. */
  static void requireEnoughSeeds(Settings settings, int nodes) {
    if (nodes < 1) {
      throw new IllegalArgumentException("A cluster needs at least 1 node, not " + nodes);
    }
    int needed = Math.min(nodes, Group.HOMES);
    if (nodes > 1 && seedsOf(settings).stream().distinct().count() < needed) {
      throw new IllegalArgumentException(
          ("To found a cluster of %d, 'seeds' must list at least %d of those nodes, under the"
                  + " addresses that they announce")
              .formatted(nodes, needed));
    }
  }

  static void requireLoopback(Settings settings) {
    for (Address seed : seedsOf(settings)) {
      if (!seed.host().matches("localhost|127\\.[0-9.]+|\\[?::1]?")) {
        throw new IllegalArgumentException(
            ("founders(...) is only for clusters on loopback, and the seed %s is not. Left in place,"
                    + " it could found a second cluster. Use 'bin/troupe init' or 'bin/troupe found'")
                .formatted(seed));
      }
    }
  }

  private static List<Address> seedsOf(Settings settings) {
    return settings.network().map(Settings.Network::seeds).orElse(List.of());
  }
}
