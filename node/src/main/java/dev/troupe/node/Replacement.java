package dev.troupe.node;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.host.FileDisk;
import dev.troupe.cluster.host.ThreadHosts;
import dev.troupe.cluster.membership.AliasHandover;
import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.membership.Platform;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.transport.Transport;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.node.settings.Settings;
import dev.troupe.process.NodeId;
import dev.troupe.state.service.StateHandover;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last thing that a node does if another has taken its name: it opens its store again, and
 * {@linkplain AliasHandover hands it over under an alias}. Closing this part does that, so it must
 * close after the network and the store, and before the data folder.
 */
final class Replacement implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** The handover gives up by itself. This is in case its thread is stuck. */
  private static final Duration PATIENCE = Handover.LIMIT.plusMinutes(1);

  private record Former(NodeId id, Codec codec) {}

  private final Settings settings;
  private final DataFolder folder;
  private final CompletableFuture<Former> replaced = new CompletableFuture<>();

  Replacement(Settings settings, DataFolder folder) {
    this.settings = settings;
    this.folder = folder;
  }

  /** The longest that {@link #close} waits. */
  Duration patience() {
    return replaced.isDone() ? PATIENCE.plus(ThreadHosts.STOP_TIME) : Duration.ZERO;
  }

  /** This start of the node has been replaced, or the earlier one whose folder it has. */
  void onReplaced(NodeId self, Codec codec) {
    replaced.complete(new Former(self, codec));
  }

  @Override
  public void close() throws IOException {
    if (!replaced.isDone()) {
      return;
    }
    Former self = replaced.join();
    LOG.warn("{} hands over what it stores before it exits", self.id);
    if (handOver(self, settings.network().orElseThrow())) {
      LOG.info("{} has handed over all that it stores", self.id);
    } else {
      LOG.error("{} could not hand over, and may have the only copies of some writes", self.id);
    }
  }

  /** It takes a new port, since its old address may lead to its successor now. */
  private boolean handOver(Former self, Settings.Network network) throws IOException {
    folder.upgrade.commit();
    var alias =
        new Member(
            AliasHandover.aliasOf(self.id),
            new Address(network.address().host(), 0),
            settings.zone());
    var disk = new FileDisk(folder.resolve("membership"));
    Platform platform = ClusterJoin.platform(settings, folder);
    var ended = new CompletableFuture<Boolean>();
    try (Transport transport =
            Transports.open(network, alias, new Address(network.bind().host(), 0));
        var hosts = new ThreadHosts(transport.streams(), self.codec, _ -> ended.complete(false));
        var state = StateHandover.open(hosts, folder.store(), settings.copies());
        // Once more, so that the protocols stop before their storage does.
        ThreadHosts _ = hosts) {
      for (Channel channel : Channel.values()) {
        if (channel != Channel.PROTOCOLS && channel != Channel.DETOURS) {
          transport.streams().serve(channel, _ -> Receiver.discarding());
        }
      }
      var _ =
          hosts
              .install(
                  Membership.NAME,
                  MembershipMessage.class,
                  host ->
                      new AliasHandover(
                          host, self.id.name(), disk, platform, network.seeds(), state))
              .whenEnded()
              .thenAccept(ended::complete);
      if (folder.isVouchedFor()) {
        state.onWholeDisk();
      }
      transport.start();
      hosts.start();
      Lifetime.await(ended, PATIENCE, "Handing over");
      return ended.getNow(false);
    }
  }
}
