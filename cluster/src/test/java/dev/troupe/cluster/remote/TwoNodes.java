package dev.troupe.cluster.remote;

import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Where most tests begin: Ann on node a, Bob on node b, and a stream between. */
abstract class TwoNodes {
  @RegisterExtension final FakeNetwork network = new FakeNetwork();

  final TestNode a = network.start("a");
  final TestNode b = network.start("b");
  final Puppet ann = new Puppet(a);
  final Puppet bob = new Puppet(b);
  FakeNetwork.Wire wire = network.connect(a, b);

  /** What has reached a puppet once everything has settled. */
  List<Object> arrivals(Puppet puppet) {
    network.settle();
    return puppet.take();
  }

  void reconnect() {
    wire.cut();
    wire = network.connect(a, b);
  }
}
