package dev.troupe.cluster.membership;

import dev.troupe.cluster.membership.MembershipMessage.Promised;
import dev.troupe.cluster.membership.MembershipMessage.WhoIsThere;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node makes an {@link EpochCall}: to found the cluster, or to restart it once
 * most of its voters have stopped. Nothing here bears on safety; a needless call only costs time.
 */
final class EpochProposer {
  private static final long MOST_BACKOFF = Duration.ofSeconds(1).toNanos();
  private static final long BETWEEN_TURNS = Duration.ofSeconds(3).toNanos();

  private final Host<MembershipMessage> host;
  private final MembershipSettings settings;
  private final InstantSource clock;
  private final ConnectedPeers peers;
  private final Agreements agreements;
  private final Heartbeats heartbeats;
  private final Gossip gossip;
  private final Declarations declarations;
  private int expected;
  private long notBefore;
  private long highestBallot;
  private @Nullable EpochCall call;

  EpochProposer(
      Host<MembershipMessage> host,
      MembershipSettings settings,
      InstantSource clock,
      ConnectedPeers peers,
      Agreements agreements,
      Heartbeats heartbeats,
      Gossip gossip,
      Declarations declarations) {
    this.host = host;
    this.settings = settings;
    this.clock = clock;
    this.peers = peers;
    this.agreements = agreements;
    this.heartbeats = heartbeats;
    this.gossip = gossip;
    this.declarations = declarations;
    gather();
  }

  void expect(int nodes) {
    expected = nodes;
  }

  boolean isFounding() {
    return expected > 0 && !agreements.known().exists();
  }

  /** In words, who is missing for a founding or a restart. */
  Optional<String> missing() {
    return quorum().missing(peers.all(), heartbeats.evidence());
  }

  void tick() {
    if (call != null && call.hasFailed(agreements.known())) {
      call = null;
      notBefore = host.nanoTime() + host.random().nextLong(MOST_BACKOFF);
    }
    if (call != null) {
      call.remind();
      call.proposeIfPromised();
    } else if (isFounding()) {
      considerFounding();
    } else {
      considerRestart();
    }
  }

  /** Starts the wait before a call afresh, as when another node has just made one. */
  void gather() {
    notBefore = host.nanoTime() + settings.gathering().toNanos();
  }

  void onPromised(NodeId from, Promised promise) {
    highestBallot = Math.max(highestBallot, promise.earlier());
    if (call != null) {
      call.onPromised(from, promise);
      if (!call.hasFailed(agreements.known())) {
        call.proposeIfPromised();
      }
    }
  }

  void onAccepted(NodeId from, long id) {
    Optional<Agreement> accepted = call == null ? Optional.empty() : call.onAccepted(from, id);
    if (accepted.isPresent()) {
      call = null;
      // Even with no gathering, the new voters need a moment to say that they vote.
      notBefore = host.nanoTime() + MOST_BACKOFF + settings.gathering().toNanos();
      gossip.release(Agreement.NONE, accepted.get());
    }
  }

  private void considerFounding() {
    if (isFirstFounder()) {
      askAround();
      if (missing().isEmpty()) {
        callIfGathered();
      }
    }
  }

  private void considerRestart() {
    if (heartbeats.leader().isPresent() || turn() < 0) {
      gather();
    } else if (missing().isPresent()) {
      askAround();
      gather();
    } else if (tooFewVote()) {
      callIfGathered();
    } else {
      gather();
    }
  }

  /** Nodes that know only the seeds, or only addresses of old, have yet to find each other. */
  private void askAround() {
    peers.any().ifPresent(peer -> peers.send(peer.id(), new WhoIsThere()));
  }

  private void callIfGathered() {
    if (host.nanoTime() - notBefore >= Math.max(0, turn()) * BETWEEN_TURNS) {
      long number = ViewNumbers.afterRestart(agreements.known().number(), clock.instant());
      highestBallot = Math.max(number, highestBallot + 1);
      call = new EpochCall(host, peers, quorum(), settings, highestBallot);
    }
  }

  private boolean isFirstFounder() {
    String name = host.self().name();
    return heartbeats.reports().stream()
        .filter(report -> report.stage() == Stage.FOUNDING)
        .noneMatch(report -> report.member().name().compareTo(name) < 0);
  }

  /**
   * How many nodes should try a restart before this one, or -1 if it should not. It cannot be left
   * to the first keeper alone: nodes that hold different agreements may each wait for the other.
   */
  private int turn() {
    return declarations.names().isEmpty() ? quorum().keepers().indexOf(host.self().name()) : 0;
  }

  /** Whether all the keepers in reach have reported, and too few of them vote to elect a leader. */
  private boolean tooFewVote() {
    Agreement known = agreements.known();
    List<String> keepers =
        quorum().keepers().stream().filter(name -> peers.named(name).isPresent()).toList();
    List<Report> reports =
        keepers.stream()
            .flatMap(name -> peers.named(name).map(Member::id).flatMap(heartbeats::report).stream())
            .toList();
    return reports.size() == keepers.size()
        && reports.stream().filter(report -> report.voting() >= known.epoch()).count()
            < known.majority();
  }

  private Quorum quorum() {
    return new Quorum(
        agreements.known(),
        agreements.released().number(),
        Set.copyOf(declarations.names()),
        settings.seeds(),
        expected);
  }
}
