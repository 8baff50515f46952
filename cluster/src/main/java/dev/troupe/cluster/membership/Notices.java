package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator how things stand: in a status, and in the log when a wait drags on. */
final class Notices {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long PATIENCE = Duration.ofSeconds(10).toNanos();

  private final Host<?> host;
  private final Agreements agreements;
  private final Heartbeats heartbeats;
  private final EpochProposer proposer;
  private volatile MembershipStatus status =
      new MembershipStatus(
          Stage.JOINING,
          0,
          0,
          List.of(),
          Optional.empty(),
          Optional.of("its disk"),
          List.of(),
          List.of(),
          false);
  private long quietSince;
  private long foreignerNotedAt;

  Notices(Host<?> host, Agreements agreements, Heartbeats heartbeats, EpochProposer proposer) {
    this.host = host;
    this.agreements = agreements;
    this.heartbeats = heartbeats;
    this.proposer = proposer;
    quietSince = host.nanoTime();
    foreignerNotedAt = quietSince - PATIENCE;
  }

  MembershipStatus status() {
    return status;
  }

  void update(Stage stage, boolean diskFailing) {
    Agreement known = agreements.known();
    Optional<NodeId> leader = heartbeats.leader();
    Optional<String> waitingFor = waitingFor(stage, leader.isPresent());
    if (known.epoch() != status.epoch()) {
      LOG.info("From view {} on, the voters are {}", known.epoch(), known.voters());
    }
    status =
        new MembershipStatus(
            stage,
            known.number(),
            known.epoch(),
            known.voters(),
            leader,
            waitingFor,
            List.copyOf(known.view().members().values()),
            known.removed(),
            diskFailing);
    if (waitingFor.isEmpty()) {
      quietSince = host.nanoTime();
    } else if (host.nanoTime() - quietSince >= PATIENCE) {
      quietSince = host.nanoTime();
      LOG.warn("{} is waiting for {}", host.self().id(), waitingFor.get());
    }
  }

  void noteForeigner(Member foreigner) {
    if (host.nanoTime() - foreignerNotedAt >= PATIENCE) {
      foreignerNotedAt = host.nanoTime();
      LOG.error(
          "Ignoring {} at {}: its data folder and this node's are from different clusters",
          foreigner.id(),
          foreigner.address());
    }
  }

  private Optional<String> waitingFor(Stage stage, boolean hasLeader) {
    return switch (stage) {
      case FOUNDING -> Optional.of(proposer.missing().orElse("the founding of the cluster"));
      case JOINING -> Optional.of(whyNotJoined(hasLeader));
      case MEMBER, PREPARING_TO_LEAVE, LEAVING ->
          hasLeader ? whyUnconfirmed() : Optional.of(whyNoLeader());
      case HANDING_OVER ->
          Optional.of("all three homes of each shard to copy what it stores; then it will exit");
      case HANDED_OVER, OUT -> Optional.empty();
    };
  }

  private String whyNotJoined(boolean hasLeader) {
    if (!agreements.known().exists()) {
      return "a cluster to join; check the seeds, or, if there has never been one, run 'bin/troupe found'";
    }
    if (!hasLeader) {
      return whyNoLeader();
    }
    Member namesake = agreements.known().view().members().get(host.self().name());
    return namesake == null || namesake.address().equals(host.self().address())
        ? "the leader to admit it"
        : "the node of the same name at " + namesake.address() + " to stop; or rename this one";
  }

  private Optional<String> whyUnconfirmed() {
    String name = host.self().name();
    if (!agreements.released().view().unconfirmed().containsKey(name)) {
      return Optional.empty();
    }
    return Optional.of(
        ("most seats of each of its groups to stop counting the %s that it has replaced; bring"
                + " back the nodes that are away, or make sure that no other %s is running, and"
                + " then run 'bin/troupe confirm %s'")
            .formatted(name, name, name));
  }

  private String whyNoLeader() {
    return "a leader" + proposer.missing().map(who -> ", or else for " + who).orElse("");
  }
}
