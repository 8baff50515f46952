package dev.troupe.cluster.membership;

import dev.troupe.cluster.membership.MembershipMessage.Accepted;
import dev.troupe.cluster.membership.MembershipMessage.Convene;
import dev.troupe.cluster.membership.MembershipMessage.Found;
import dev.troupe.cluster.membership.MembershipMessage.Promised;
import dev.troupe.cluster.membership.MembershipMessage.Propose;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.process.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * Answers an {@link EpochProposer}.
 *
 * <p><b>Invariant:</b> between promising and accepting, a node has not voted, has learned nothing
 * newer than the base, and has promised nobody else. The proposal goes to this very start of the
 * node, so of a promise only its {@linkplain Ballots number} is saved.
 */
final class EpochAcceptor {
  private record Promise(
      NodeId proposer, long call, long base, long cluster, long earlier, long madeAt) {}

  private record Reply(NodeId to, MembershipMessage message, Agreement once) {}

  private final Host<?> host;
  private final ConnectedPeers peers;
  private final Agreements agreements;
  private final Voting voting;
  private final Ballots ballots;
  private @Nullable Promise promise;
  private @Nullable Reply owed;

  EpochAcceptor(
      Host<?> host, ConnectedPeers peers, Agreements agreements, Voting voting, Ballots ballots) {
    this.host = host;
    this.peers = peers;
    this.agreements = agreements;
    this.voting = voting;
    this.ballots = ballots;
  }

  void onConvene(NodeId from, Convene convene, Evidence evidence) {
    if (agreements.isForeign(convene.base().cluster())) {
      return;
    }
    if (agreements.known().number() > convene.base().number()) {
      peers.send(from, new Found(Change.whole(agreements.known())));
      return;
    }
    Agreement base = convene.base().applyTo(Agreement.NONE);
    if (isOutranked(base)) {
      return;
    }
    voting.quitThrough(base.number());
    agreements.learn(base);
    long earlier =
        promise != null && promise.call() == convene.call() ? promise.earlier() : ballots.highest();
    promise =
        new Promise(from, convene.call(), base.number(), base.cluster(), earlier, host.nanoTime());
    var promised = new Promised(convene.call(), earlier, evidence);
    if (base.keepers().contains(host.self().name())) {
      ballots.promise(convene.number());
      replyOnceSaved(from, promised);
    } else {
      peers.send(from, promised);
    }
  }

  void onPropose(NodeId from, Propose propose) {
    Agreement proposal = propose.whole().applyTo(Agreement.NONE);
    Agreement known = agreements.known();
    if (promise != null
        && promise.proposer().equals(from)
        && promise.call() == propose.call()
        && (known.number() == promise.base() || known.equals(proposal))) {
      agreements.learn(proposal);
      replyOnceSaved(from, new Accepted(propose.call()));
    }
  }

  /** Sends the reply that was waiting for the disk, unless it has become untrue. */
  void replyIfSaved() {
    if (owed != null && agreements.isSaved() && ballots.isSaved()) {
      if (agreements.known().equals(owed.once())) {
        peers.send(owed.to(), owed.message());
      }
      owed = null;
    }
  }

  /**
   * Whether a call on a rival founding goes first. If both calls got all their promises, each
   * proposal could bind some of the nodes to its cluster. The higher id wins while its call can
   * last, so that a proposer that has gone holds up nobody.
   */
  private boolean isOutranked(Agreement base) {
    return promise != null
        && promise.base() == base.number()
        && promise.cluster() > base.cluster()
        && host.nanoTime() - promise.madeAt() <= MembershipTiming.EPOCH_ATTEMPT.toNanos();
  }

  private void replyOnceSaved(NodeId to, MembershipMessage message) {
    owed = new Reply(to, message, agreements.known());
    replyIfSaved();
  }
}
