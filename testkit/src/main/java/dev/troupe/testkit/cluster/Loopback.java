package dev.troupe.testkit.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Addresses for one cluster, drawn at random so that clusters side by side do not meet. */
final class Loopback {
  private static final int MOST_NODES = 250;
  private static final int PORTS_PER_NODE = 10;

  private final String prefix;
  private final int firstPort;
  private final boolean manyAddresses;

  Loopback() {
    var random = ThreadLocalRandom.current();
    prefix = "127." + random.nextInt(1, 255) + "." + random.nextInt(255) + ".";
    // Below the ports that the system hands to outgoing connections.
    firstPort = random.nextInt(1_100, 3_000) * PORTS_PER_NODE;
    manyAddresses = canBind(prefix + 1);
  }

  String host(int node) {
    if (node >= MOST_NODES) {
      throw new IllegalArgumentException("a local cluster has at most " + MOST_NODES + " nodes");
    }
    return manyAddresses ? prefix + (node + 1) : "127.0.0.1";
  }

  int port(int node) {
    return firstPort + node * PORTS_PER_NODE;
  }

  /** Linux answers on all of 127/8; macOS only on 127.0.0.1. */
  private static boolean canBind(String host) {
    try (var _ = new ServerSocket(0, 1, InetAddress.getByName(host))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
