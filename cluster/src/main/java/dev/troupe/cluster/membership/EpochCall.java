package dev.troupe.cluster.membership;

import dev.troupe.cluster.membership.MembershipMessage.Convene;
import dev.troupe.cluster.membership.MembershipMessage.Promised;
import dev.troupe.cluster.membership.MembershipMessage.Propose;
import dev.troupe.cluster.placement.ReplicaPlacement;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to start an epoch without a leader: gather promises, propose, gather acceptances.
 *
 * <p><b>Invariant:</b> the proposal is released only once the keepers of a {@link Quorum} have
 * promised, and then saved it with their promises still standing. Of two rival calls, the later
 * therefore finds the earlier's proposal or makes it fail. One that does without a keeper has a
 * higher number than all earlier {@link Ballots}.
 */
final class EpochCall {
  private final Host<?> host;
  private final ConnectedPeers peers;
  private final Quorum quorum;
  private final MembershipSettings settings;
  private final long number;
  private final long id;
  private final long startedAt;
  private final Map<NodeId, Member> invited = new LinkedHashMap<>();
  private final Map<String, Member> promised = new LinkedHashMap<>();
  private final Map<NodeId, Evidence> shown = new HashMap<>();
  private final Set<NodeId> yetToAccept = new HashSet<>();
  private long earlier;
  private long convenedAt;
  private @Nullable Agreement proposal;

  EpochCall(
      Host<?> host, ConnectedPeers peers, Quorum quorum, MembershipSettings settings, long number) {
    this.host = host;
    this.peers = peers;
    this.quorum = quorum;
    this.settings = settings;
    this.number = number;
    id = host.random().nextLong();
    startedAt = host.nanoTime();
    peers.all().forEach(member -> invited.put(member.id(), member));
    convene();
  }

  /** A node misses the call if it is still reading its disk, or if its stream ends. */
  void remind() {
    if (proposal == null
        && host.nanoTime() - convenedAt > MembershipTiming.REPEAT_PREPARE.toNanos()) {
      convene();
    }
  }

  /** Whether it has run out of time, or something newer than its base has turned up. */
  boolean hasFailed(Agreement known) {
    return host.nanoTime() - startedAt > MembershipTiming.EPOCH_ATTEMPT.toNanos()
        || (known.number() != quorum.base().number() && !known.equals(proposal));
  }

  void onPromised(NodeId from, Promised promise) {
    Member member = invited.get(from);
    if (promise.call() == id && member != null) {
      earlier = Math.max(earlier, promise.earlier());
      promised.put(member.name(), member);
      shown.put(from, promise.evidence());
    }
  }

  /** Any node in reach may know better, so even those that are not needed get time to say so. */
  void proposeIfPromised() {
    boolean mayGoOn =
        promised.size() == invited.size()
            || (quorum.base().exists()
                && host.nanoTime() - startedAt > MembershipTiming.WAIT_FOR_BYSTANDERS.toNanos());
    if (proposal != null
        || !mayGoOn
        || !promised.containsKey(host.self().name())
        || quorum.missing(promised.values(), shown).isPresent()
        || (number <= earlier && !promised.keySet().containsAll(quorum.base().keepers()))) {
      return;
    }
    proposal = (quorum.base().exists() ? restart(quorum.base()) : found()).locating(shown);
    Set<String> keepers = proposal.keepers();
    keepers.addAll(quorum.keepers());
    Propose propose = new Propose(id, Change.whole(proposal));
    for (Member member : promised.values()) {
      // Rival foundings have one number. All save this one, so that none can hold the other.
      if (keepers.contains(member.name()) || !quorum.base().exists()) {
        yetToAccept.add(member.id());
        peers.send(member.id(), propose);
      }
    }
  }

  /** The proposal, if this was the last acceptance that it needed. */
  Optional<Agreement> onAccepted(NodeId from, long call) {
    return call == id && yetToAccept.remove(from) && yetToAccept.isEmpty()
        ? Optional.ofNullable(proposal)
        : Optional.empty();
  }

  private void convene() {
    convenedAt = host.nanoTime();
    Convene convene = new Convene(id, number, Change.whole(quorum.base()));
    invited.values().stream()
        .filter(member -> !promised.containsKey(member.name()))
        .forEach(member -> peers.send(member.id(), convene));
  }

  /** It is written as a seal, so that a second view follows at once and binds the nodes to it. */
  private Agreement found() {
    View view =
        ReplicaPlacement.first(promised.values(), settings.shards())
            .speaking(settings.versions().newest());
    List<NodeId> voters = VoterSelection.first(view, host.self().id());
    return new Agreement(
        host.random().nextLong() | 1, view.number(), voters, voters, view, Map.of(), List.of());
  }

  private Agreement restart(Agreement base) {
    View old = base.view();
    Map<String, Member> members = new HashMap<>(old.members());
    members.replaceAll(promised::getOrDefault);
    members.put(host.self().name(), host.self());
    Set<String> leaving = new HashSet<>(old.leaving());
    leaving.removeIf(name -> promised.containsKey(name) && !old.holds(promised.get(name).id()));
    var replacements = new Replacements(base, number);
    shown.forEach(replacements::admit);
    Map<String, Long> unconfirmed = replacements.among(members.keySet());
    View view =
        old.followedBy(number, members, leaving, Set.of(), unconfirmed, old.groups())
            .speaking(Math.max(old.version(), settings.versions().oldest()));
    List<NodeId> removed = Removals.afterRestart(base, view, shown);
    if (quorum.hasKeepers(promised.values())) {
      return new Agreement(
          base.cluster(), number, survivors(base), List.of(), view, base.locations(), removed);
    }
    // As a seal among the same names, so that it has no rival even if it is never released.
    List<NodeId> voters = new SureVoters(base, promised.values(), shown).next();
    return new Agreement(
        base.cluster(), number, voters, base.voters(), view, base.locations(), removed);
  }

  private List<NodeId> survivors(Agreement base) {
    List<NodeId> voters = new ArrayList<>();
    for (NodeId voter : base.voters()) {
      Member member = promised.get(voter.name());
      if (member != null) {
        voters.add(member.id());
      }
    }
    if (voters.isEmpty()) {
      voters.add(host.self().id());
    } else if (voters.size() % 2 == 0) {
      voters.removeLast();
    }
    return List.copyOf(voters);
  }
}
