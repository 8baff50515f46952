package dev.troupe.cluster.membership;

import dev.troupe.cluster.membership.MembershipMessage.Answer;
import dev.troupe.cluster.membership.MembershipMessage.Fetch;
import dev.troupe.cluster.membership.MembershipMessage.Found;
import dev.troupe.cluster.membership.MembershipMessage.Relay;
import dev.troupe.cluster.membership.MembershipMessage.Released;
import dev.troupe.cluster.membership.MembershipMessage.Tell;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries reports to the voters and agreements to everybody.
 *
 * <p>Whoever releases an agreement sends the change to all its peers. A node that misses it learns
 * so from the next report that it trades with anyone, and fetches the whole. No leader is needed.
 */
final class Gossip {
  private static final long FETCH_AGAIN_AFTER = Duration.ofMillis(400).toNanos();

  private final Host<MembershipMessage> host;
  private final ConnectedPeers peers;
  private final Agreements agreements;
  private final Heartbeats heartbeats;
  private final Supplier<Report> ownReport;
  private @Nullable Report reported;
  private long reportedAt;
  private long fetchedAt;
  private @Nullable Change whole;

  Gossip(
      Host<MembershipMessage> host,
      ConnectedPeers peers,
      Agreements agreements,
      Heartbeats heartbeats,
      Supplier<Report> ownReport) {
    this.host = host;
    this.peers = peers;
    this.agreements = agreements;
    this.heartbeats = heartbeats;
    this.ownReport = ownReport;
    fetchedAt = host.nanoTime() - FETCH_AGAIN_AFTER;
  }

  /** Reports to the voters, if there is news or it is time. */
  void report() {
    Report report = ownReport.get();
    heartbeats.hear(report);
    if (report.equals(reported)
        && host.nanoTime() - reportedAt < MembershipTiming.HEARTBEAT.toNanos()) {
      return;
    }
    reported = report;
    reportedAt = host.nanoTime();
    SequencedSet<String> audience = agreements.known().keepers();
    audience.addAll(agreements.released().keepers());
    if (report.stage() == Stage.FOUNDING) {
      peers.others().forEach(peer -> audience.add(peer.name()));
    }
    audience.remove(host.self().name());
    List<Member> reached = new ArrayList<>();
    List<String> missed = new ArrayList<>();
    for (String name : audience) {
      peers.named(name).ifPresentOrElse(reached::add, () -> missed.add(name));
    }
    // A node under a voter's name may be a stray twin, which keeps the voter's stream from opening.
    reached.stream()
        .filter(peer -> !agreements.known().view().holds(peer.id()))
        .forEach(peer -> missed.add(peer.name()));
    reached.forEach(peer -> peers.send(peer.id(), new Tell(report)));
    if (!missed.isEmpty()) {
      // A node is not dead just because one link is.
      Relay relay = new Relay(List.copyOf(missed), report);
      peers.any().ifPresent(peer -> peers.send(peer.id(), relay));
      if (!reached.isEmpty()) {
        peers.send(reached.get(host.random().nextInt(reached.size())).id(), relay);
      }
    }
  }

  void tell(Member peer) {
    peers.send(peer.id(), new Tell(ownReport.get()));
  }

  void onTell(NodeId from, Report theirs) {
    onAnswer(from, theirs);
    Report mine = ownReport.get();
    boolean knowsMore =
        mine.released() > theirs.released()
            || (theirs.voting() == 0 && mine.saved() > Math.max(theirs.saved(), theirs.released()));
    // A node with declarations may have to restart the cluster, so it must hear from the voters.
    if (mine.leading() || knowsMore || !theirs.declared().isEmpty()) {
      peers.send(from, new Answer(mine));
    }
  }

  void onAnswer(NodeId from, Report theirs) {
    heartbeats.hear(theirs);
    boolean isNewer =
        theirs.released() > agreements.released().number()
            || (theirs.saved() > agreements.known().number() && ownReport.get().voting() == 0);
    if (isNewer && theirs.member().id().equals(from)) {
      fetch(from);
    }
  }

  void onRelay(Relay relay) {
    for (String name : relay.names()) {
      peers.named(name).ifPresent(peer -> peers.send(peer.id(), new Answer(relay.report())));
    }
  }

  void onFetch(NodeId from, Fetch fetch) {
    Agreement released = agreements.released();
    if (released.number() > fetch.released()) {
      if (whole == null || whole.number() != released.number()) {
        whole = Change.whole(released);
      }
      peers.send(from, new Released(whole));
    }
    if (agreements.known().number() > Math.max(released.number(), fetch.known())) {
      peers.send(from, new Found(Change.whole(agreements.known())));
    }
  }

  void onReleased(NodeId from, Change change) {
    Agreement released = agreements.released();
    if (change.number() <= released.number() || agreements.isForeign(change.cluster())) {
      return;
    }
    if (change.base() == 0) {
      agreements.release(change.applyTo(Agreement.NONE));
    } else if (change.base() == released.number()) {
      agreements.release(change.applyTo(released));
    } else {
      fetch(from);
    }
  }

  /** Makes an agreement known as released. Those who hold {@code base} need nothing more. */
  void release(Agreement base, Agreement agreement) {
    Released news = new Released(Change.between(base, agreement));
    peers.others().forEach(peer -> peers.send(peer.id(), news));
    agreements.release(agreement);
  }

  private void fetch(NodeId from) {
    if (host.nanoTime() - fetchedAt >= FETCH_AGAIN_AFTER) {
      fetchedAt = host.nanoTime();
      peers.send(from, new Fetch(agreements.released().number(), agreements.known().number()));
    }
  }
}
