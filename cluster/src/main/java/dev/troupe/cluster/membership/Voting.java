package dev.troupe.cluster.membership;

import dev.troupe.cluster.consensus.ReplicatedLog;
import dev.troupe.cluster.membership.MembershipMessage.Raft;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's vote, in one epoch after another.
 *
 * <p><b>Invariant:</b> a node votes in an epoch only after the agreement that names it has been
 * released, and never again once it has stopped. A change counts only if it is the first in the log
 * to follow its base, and nothing counts after the change that seals the epoch.
 */
final class Voting {
  private final Host<MembershipMessage> host;
  private final ConnectedPeers peers;
  private final Agreements agreements;
  private final Heartbeats heartbeats;
  private final Gossip gossip;
  private final Reconfigurer reconfigurer;
  private @Nullable ReplicatedLog log;
  private List<NodeId> voters = List.of();
  private Agreement committed = Agreement.NONE;
  private long epoch;
  private long doneThrough;

  Voting(
      Host<MembershipMessage> host,
      ConnectedPeers peers,
      Agreements agreements,
      Heartbeats heartbeats,
      Gossip gossip,
      Reconfigurer reconfigurer) {
    this.host = host;
    this.peers = peers;
    this.agreements = agreements;
    this.heartbeats = heartbeats;
    this.gossip = gossip;
    this.reconfigurer = reconfigurer;
  }

  /** The epoch in which this node votes, or 0. */
  long epoch() {
    return epoch;
  }

  boolean isLeader() {
    return log != null && log.isLeader();
  }

  /** Moves on to the epoch of the released agreement, as a voter or not. */
  void follow(Agreement released) {
    if (released.epoch() == epoch || released.epoch() <= doneThrough) {
      return;
    }
    quitThrough(epoch);
    if (released.voters().contains(host.self().id())) {
      epoch = released.epoch();
      voters = released.voters();
      committed = released;
      log =
          new ReplicatedLog(
              host,
              "epoch " + epoch,
              voters,
              (to, packet) -> peers.send(to, new Raft(released.epoch(), packet)),
              this::onCommitted);
    }
  }

  /** Stops voting, and will not start in an epoch that began with that view or an earlier one. */
  void quitThrough(long number) {
    doneThrough = Math.max(doneThrough, Math.max(number, epoch));
    if (log != null) {
      log.stop();
    }
    log = null;
    epoch = 0;
  }

  void onRaft(NodeId from, Raft message) {
    if (log != null && message.epoch() == epoch && voters.contains(from)) {
      log.receive(from, message.packet());
    }
  }

  /** As the leader, offers the next change if one is due and the last has been released. */
  void propose() {
    boolean isCurrent = committed.number() == agreements.released().number();
    if (log != null && log.isLeader() && !log.isProposing() && isCurrent) {
      ReplicatedLog current = log;
      reconfigurer
          .after(committed, log.isLong())
          .ifPresent(next -> current.propose(Change.between(committed, next).bytes()));
    }
  }

  /**
   * As the leader, releases what a majority of the voters have on disk. One of those disks may be
   * in the hands of a voter's next start. The other savers still vote, so every {@link EpochCall}
   * meets one of them, or else one of the majority that must then know of it.
   */
  void releaseIfSaved() {
    if (isLeader() && committed.number() > agreements.released().number()) {
      long disks = voters.stream().filter(this::hasSaved).count();
      disks +=
          voters.stream().anyMatch(this::hasSavedAfterARestart) && meetsAllSureVoters() ? 1 : 0;
      if (disks > voters.size() / 2) {
        gossip.release(agreements.released(), committed);
      }
    }
  }

  /** That next start may have a copy of the disk, so the {@link SureVoters} may lack all savers. */
  private boolean meetsAllSureVoters() {
    long knowing =
        voters.stream()
            .flatMap(voter -> heartbeats.report(voter).stream())
            .filter(report -> report.voting() == epoch)
            .filter(report -> Math.max(report.saved(), report.known()) == committed.number())
            .count();
    return !SureVoters.mayBeContinued(agreements.released(), voters) || knowing > voters.size() / 2;
  }

  private boolean hasSavedAfterARestart(NodeId voter) {
    return !hasSaved(voter)
        && heartbeats.reports().stream()
            .anyMatch(
                report ->
                    report.member().name().equals(voter.name())
                        && !report.member().id().equals(voter)
                        && report.saved() == committed.number()
                        && report.evidence().hasDiskOf(voter, agreements.released()));
  }

  /** A voter that has quit does not count: it may have promised that it had nothing newer. */
  private boolean hasSaved(NodeId voter) {
    return heartbeats
        .report(voter)
        .filter(report -> report.voting() == epoch && report.saved() == committed.number())
        .isPresent();
  }

  private void onCommitted(Bytes command) {
    Change change = new Change(command);
    if (committed.epoch() == epoch && change.base() == committed.number()) {
      committed = change.applyTo(committed);
      agreements.learn(committed);
    }
  }
}
