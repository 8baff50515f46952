package dev.troupe.cluster.membership;

import dev.troupe.cluster.membership.MembershipMessage.Answer;
import dev.troupe.cluster.membership.MembershipMessage.Fetch;
import dev.troupe.cluster.membership.MembershipMessage.Released;
import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the place of {@link Membership} while a node that was replaced does its {@link Handover},
 * or a later start on its disk does that for it.
 *
 * <p>The members keep one stream for each name, and this node's name is its successor's now. So it
 * goes on the network once more under an {@linkplain #aliasOf alias}, with its store and nothing
 * else. To the members it is then a removed node like any other.
 *
 * <p><b>Invariant:</b> it never asks to join, so it is never admitted. It passes on only the
 * released views of the cluster that its disk belongs to.
 */
public final class AliasHandover implements Protocol<MembershipMessage> {
  private static final Duration TICK = Duration.ofMillis(250);

  /** How long it stays at most, so that the leader can take it off the list of removed nodes. */
  private static final int TICKS_TO_TELL = 40;

  private final Host<MembershipMessage> host;
  private final String name;
  private final Platform platform;
  private final RollbackDetector pulses;
  private final AgreementStore agreementStore;
  private final List<Address> seeds;
  private final Handover handover;
  private final ConnectedPeers peers;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private Agreement onDisk = Agreement.NONE;
  private Agreement released = Agreement.NONE;
  private int ticksSinceHandover;

  /**
   * Install it under {@link Membership#NAME}. It reads that one's disk, and never writes to it.
   *
   * @param name the one that the node had
   * @param platform shows whether the disk is that of an earlier start, whose duty this then does
   */
  public AliasHandover(
      Host<MembershipMessage> host,
      String name,
      Disk disk,
      Platform platform,
      List<Address> seeds,
      Handover handover) {
    this.host = host;
    this.name = name;
    this.platform = platform;
    pulses = new RollbackDetector(host, disk);
    this.seeds = seeds;
    this.handover = handover;
    agreementStore = new AgreementStore(host, disk, () -> {});
    peers = new ConnectedPeers(host);
  }

  /** The id under which a start of a node hands over. Its name is that start's whole id. */
  public static NodeId aliasOf(NodeId replaced) {
    return new NodeId(replaced.toString(), replaced.incarnation());
  }

  /** Completes with true once the members have everything, or with false once it has given up. */
  public CompletableFuture<Boolean> whenEnded() {
    return ended.copy();
  }

  @Override
  public void onStart() {
    host.schedule(Handover.LIMIT, () -> ended.complete(ticksSinceHandover > 0));
    agreementStore.load(
        found -> {
          onDisk = found;
          pulses.load(this::tick);
        });
  }

  @Override
  public void onPeerUp(Member peer) {
    peers.add(peer);
  }

  @Override
  public void onPeerDown(NodeId peer) {
    peers.remove(peer);
  }

  @Override
  public void onMessage(NodeId from, MembershipMessage message) {
    if (message instanceof Released(Change change)
        && change.cluster() == onDisk.cluster()
        && change.number() > released.number()
        && change.base() == 0) {
      released = change.applyTo(Agreement.NONE);
      handover.onView(released.view());
    }
  }

  private void tick() {
    if (released.exists() && handover.isDone()) {
      tellOfHandover();
    }
    if (ended.isDone()) {
      return;
    }
    host.schedule(TICK, this::tick);
    var addresses = new ArrayList<>(seeds);
    Agreement newest = released.number() > onDisk.number() ? released : onDisk;
    newest.view().members().values().forEach(member -> addresses.add(member.address()));
    peers.dial(addresses);
    peers
        .any()
        .ifPresent(peer -> peers.send(peer.id(), new Fetch(released.number(), Long.MAX_VALUE)));
  }

  private void tellOfHandover() {
    Member self = host.self();
    var evidence =
        new Evidence(
            platform.location().with(pulses.own().lineage()), platform.stopped(), false, List.of());
    Optional<NodeId> predecessor = Removals.predecessor(name, onDisk, evidence);
    boolean isListed =
        released.removed().stream()
            .anyMatch(id -> aliasOf(id).equals(self.id()) || predecessor.equals(Optional.of(id)));
    if (++ticksSinceHandover > TICKS_TO_TELL || !isListed) {
      ended.complete(true);
      return;
    }
    var report =
        new Report(
            self,
            Stage.HANDED_OVER,
            released.cluster(),
            0,
            released.number(),
            0,
            0,
            0,
            false,
            false,
            false,
            List.of(),
            evidence,
            predecessor,
            pulses.own(),
            handover.custody(),
            Report.Requests.NONE,
            0,
            0);
    released
        .keepers()
        .forEach(
            keeper ->
                peers.named(keeper).ifPresent(voter -> peers.send(voter.id(), new Answer(report))));
  }
}
