package dev.troupe.node;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.host.FileDisk;
import dev.troupe.cluster.membership.EarliestViews;
import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.membership.MembershipMessage;
import dev.troupe.cluster.membership.MembershipSettings;
import dev.troupe.cluster.membership.NodeLocation;
import dev.troupe.cluster.membership.Platform;
import dev.troupe.cluster.membership.SettledViews;
import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.view.Versions;
import dev.troupe.cluster.view.View;
import dev.troupe.node.metrics.ClusterEvents;
import dev.troupe.node.settings.Settings;
import dev.troupe.process.spi.Caller;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a node into its cluster, by joining or founding it, and lets others wait for that. */
final class ClusterJoin {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  final Membership membership;
  private final String name;
  private final Settings settings;
  private final Hosts hosts;
  private final DataFolder folder;
  private final Lifetime lifetime;
  private final CompletableFuture<Void> admitted = new CompletableFuture<>();
  private final CompletableFuture<Void> ready;
  private volatile @Nullable View view;

  ClusterJoin(
      Settings settings,
      Hosts hosts,
      DataFolder folder,
      SettledViews settled,
      CompletableFuture<?> serving,
      Removal removal,
      Lifetime lifetime)
      throws IOException {
    this.settings = settings;
    this.hosts = hosts;
    this.folder = folder;
    this.lifetime = lifetime;
    name = settings.name();
    ready = CompletableFuture.allOf(admitted, serving);
    var disk =
        folder.upgrade.committingBefore(
            new FileDisk(folder.resolve("membership")),
            failure -> lifetime.fail("its data folder cannot be upgraded", failure));
    Platform platform = platform(settings, folder);
    membership =
        hosts.install(
            Membership.NAME,
            MembershipMessage.class,
            host ->
                new Membership(
                    host,
                    disk,
                    platform,
                    membershipSettings(settings),
                    this::onView,
                    settled,
                    removal,
                    removal::onOut));
    (settings.network().isPresent() ? folder.founders() : Optional.of(1))
        .ifPresent(membership::init);
  }

  /** Completes once this node is a member, of the new cluster or of one that was there. */
  CompletableFuture<Void> found(int nodes) {
    Founding.requireEnoughSeeds(settings, nodes);
    membership.init(nodes);
    return admitted.applyToEither(
        lifetime
            .whenStopped()
            .thenRun(
                () -> {
                  throw new IllegalStateException("Node " + name + " has stopped");
                }),
        done -> done);
  }

  Optional<View> view() {
    return Optional.ofNullable(view);
  }

  CompletableFuture<Void> whenReady() {
    return ready;
  }

  boolean isReady() {
    return ready.isDone() && !lifetime.isEnding();
  }

  void await(Duration timeout) {
    Caller.aboutToBlock();
    try {
      CompletableFuture.anyOf(lifetime.whenStopped(), ready)
          .get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      throw new IllegalStateException(
          "Node %s is not ready after %d ms: %s"
              .formatted(
                  name,
                  timeout.toMillis(),
                  membership
                      .status()
                      .waitingFor()
                      .orElse(
                          admitted.isDone()
                              ? "it is waiting out old leases on names, or is copying shared state to its disk"
                              : "the cluster has not admitted it yet")));
    } catch (ExecutionException failure) {
      throw new IllegalStateException("Node " + name + " has stopped", failure.getCause());
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for node " + name, interruption);
    }
    if (!isReady()) {
      throw new IllegalStateException("Node " + name + " has stopped");
    }
  }

  private void onView(View newer) {
    if (newer.version() == Versions.NEWEST) {
      try {
        folder.upgrade.onFinalized();
      } catch (IOException failure) {
        lifetime.fail("its data folder cannot be upgraded", failure);
        return;
      }
    }
    hosts.publish(newer);
    ClusterEvents.record(newer);
    if (view == null) {
      forgetFounders();
      folder.noteStopOf(requireNonNull(newer.members().get(name)).id());
    }
    view = newer;
    admitted.complete(null);
  }

  private void forgetFounders() {
    try {
      folder.forgetBeginnings();
    } catch (IOException failure) {
      LOG.warn("Node {} could not remove its founding mark", name, failure);
    }
  }

  static Platform platform(Settings settings, DataFolder folder) throws IOException {
    NodeLocation location =
        settings.network().isPresent()
            ? new Fingerprints(Path.of("/")).take(settings.network().get(), folder)
            : Fingerprints.ALONE;
    var disk = new FileDisk(folder.resolve("membership"));
    Optional<Long> stopped =
        folder.stopped().or(() -> EarliestViews.lastStart(disk, settings.name()));
    return new Platform(location, stopped, InstantSource.system());
  }

  private static MembershipSettings membershipSettings(Settings settings) {
    MembershipSettings plain =
        settings
            .network()
            .map(network -> MembershipSettings.of(network.seeds()))
            .orElse(MembershipSettings.of(List.of()).withGathering(Duration.ZERO));
    MembershipSettings sharded = settings.shards().map(plain::withShards).orElse(plain);
    return settings.repairAfter().map(sharded::withRepairAfter).orElse(sharded);
  }
}
