package dev.troupe.node;

import dev.troupe.cluster.transport.Transport;
import dev.troupe.node.stall.Breakdown;
import org.jspecify.annotations.Nullable;

/**
 * Stops a node that has broken down. Its other parts may take a minute to close, waiting for the
 * very thread that is stuck, so it leaves the network first. The other nodes then go on as after
 * any death, and its names are free once its leases have run out.
 */
record Abort(Lifetime lifetime, @Nullable Transport transport) implements Breakdown {
  @Override
  public void onBroken(String why) {
    lifetime.breakDown(why);
    leaveNetwork();
  }

  @Override
  public void onOutOfMemory() {
    lifetime.failForWantOfMemory();
    leaveNetwork();
  }

  private void leaveNetwork() {
    if (transport != null) {
      transport.close();
    }
  }
}
