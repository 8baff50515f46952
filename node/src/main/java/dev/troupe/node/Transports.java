package dev.troupe.node;

import dev.troupe.cluster.security.Security;
import dev.troupe.cluster.stream.StreamSettings;
import dev.troupe.cluster.transport.Transport;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.node.settings.Settings;
import java.io.IOException;

/** Makes the transport that a node's settings describe. */
final class Transports {
  private Transports() {}

  /** Takes the port of {@code bind}, for a node that its peers will know as {@code self}. */
  static Transport open(Settings.Network network, Member self, Address bind) throws IOException {
    Security security =
        network
            .tls()
            .<Security>map(
                tls -> new Security.MutualTls(tls.authority(), tls.certificate(), tls.key()))
            .orElseGet(Security.Plaintext::new);
    return new Transport(StreamSettings.of(network.cluster(), self), bind, security);
  }
}
