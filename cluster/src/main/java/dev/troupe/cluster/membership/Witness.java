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
 * Answers a {@link Convener}.
 *
 * <p><b>Invariant:</b> between promising and accepting, a node has not voted, has learned nothing
 * newer than the base, and has promised nobody else. A promise need not be saved, because the
 * proposal goes to this very start of the node.
 */
final class Witness {
  private record Promise(NodeId convener, long call, long base, long cluster, long madeAt) {}

  private record Reply(NodeId to, MembershipMessage message, Agreement once) {}

  private final Host<?> host;
  private final Peers peers;
  private final Agreements agreements;
  private final Voting voting;
  private @Nullable Promise promise;
  private @Nullable Reply owed;

  Witness(Host<?> host, Peers peers, Agreements agreements, Voting voting) {
    this.host = host;
    this.peers = peers;
    this.agreements = agreements;
    this.voting = voting;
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
    promise = new Promise(from, convene.call(), base.number(), base.cluster(), host.nanoTime());
    if (base.keepers().contains(host.self().name())) {
      replyOnceSaved(from, new Promised(convene.call(), evidence));
    } else {
      peers.send(from, new Promised(convene.call(), evidence));
    }
  }

  void onPropose(NodeId from, Propose propose) {
    Agreement proposal = propose.whole().applyTo(Agreement.NONE);
    Agreement known = agreements.known();
    if (promise != null
        && promise.convener().equals(from)
        && promise.call() == propose.call()
        && (known.number() == promise.base() || known.equals(proposal))) {
      agreements.learn(proposal);
      replyOnceSaved(from, new Accepted(propose.call()));
    }
  }

  /** Sends the reply that was waiting for the disk, unless it has become untrue. */
  void replyIfSaved() {
    if (owed != null && agreements.isSaved()) {
      if (agreements.known().equals(owed.once())) {
        peers.send(owed.to(), owed.message());
      }
      owed = null;
    }
  }

  /**
   * Whether a call on a rival founding goes first. If both calls got all their promises, each
   * proposal could bind some of the nodes to its cluster. The higher id wins while its call can
   * last, so that a convener that has gone holds up nobody.
   */
  private boolean isOutranked(Agreement base) {
    return promise != null
        && promise.base() == base.number()
        && promise.cluster() > base.cluster()
        && host.nanoTime() - promise.madeAt() <= EpochCall.TIMEOUT;
  }

  private void replyOnceSaved(NodeId to, MembershipMessage message) {
    owed = new Reply(to, message, agreements.known());
    replyIfSaved();
  }
}
