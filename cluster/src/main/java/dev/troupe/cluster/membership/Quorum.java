package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Who must answer before an epoch may start without a leader.
 *
 * <p>Any disk may be old, so a restart needs every keeper of the newest agreement found: whatever
 * was released later is on most of their disks. It also needs most of the members, and as many
 * nodes as make most of the seeds, so that a few disks from the cluster's youth cannot start a
 * second history among themselves. Nodes that an operator has declared gone are not waited for.
 *
 * <p>Most voters will do in place of all, if they are {@link SureVoters}. That needs a base which
 * has no rival with other voters, as the proposal of a call that failed may have.
 *
 * <p>A voter that was replaced may still be running, and voting, beyond a cut. So most voters must
 * answer either themselves, or through a later start that has {@link Evidence} of their end. Two
 * that may be running must not have a third either, from which a start could be continued. A base
 * that is not known to be released has not ended the epoch before it, so the same goes for that.
 *
 * @param base the newest agreement found, which does not exist at a founding
 * @param released the number of the newest agreement that is known to be released
 * @param expected how many nodes a founding waits for
 */
record Quorum(
    Agreement base, long released, Set<String> declared, List<Address> seeds, int expected) {
  List<String> keepers() {
    return base.keepers().stream().filter(name -> !declared.contains(name)).toList();
  }

  /** In words, who is still needed beside those present, going by the evidence shown so far. */
  Optional<String> missing(Collection<Member> present, Map<NodeId, Evidence> shown) {
    Set<String> names = new HashSet<>();
    present.forEach(member -> names.add(member.name()));
    List<String> keepers = keepers().stream().filter(name -> !names.contains(name)).toList();
    if (!keepers.isEmpty() && !areMostSure(present, shown)) {
      return Optional.of(
          ("the voters %s, whose disks may have the only copy of what was last acknowledged;"
                  + " start them. If they are gone for good, 'bin/troupe status' says what to do."
                  + " A node that runs another release seems gone too, so upgrade it instead")
              .formatted(keepers));
    }
    Set<String> doubted = new LinkedHashSet<>(mayGoOnElsewhere(base.voters(), present, shown));
    if (released != base.number()) {
      doubted.addAll(mayGoOnElsewhere(base.outgoing(), present, shown));
    }
    if (!doubted.isEmpty()) {
      return Optional.of(
          ("word that the voters %s are not also running where they ran before; make sure of"
                  + " that, then run 'bin/troupe confirm' for them")
              .formatted(doubted));
    }
    Set<String> members = new HashSet<>(base.view().members().keySet());
    members.removeAll(declared);
    long membersPresent = members.stream().filter(names::contains).count();
    if (!members.isEmpty() && membersPresent <= members.size() / 2) {
      return Optional.of(
          "most of the %d members, of which %d are in reach; start more, or declare some down"
              .formatted(members.size(), membersPresent));
    }
    int needed = Math.max(base.exists() ? 0 : expected, seeds.size() / 2 + 1 - declared.size());
    if (names.size() < needed) {
      return Optional.of(
          "%d nodes, of which %d are in reach; start more, or check the list of %d seeds"
              .formatted(needed, names.size(), seeds.size()));
    }
    return base.exists() ? Optional.empty() : missingSeeds(present);
  }

  /** Whether those present include all the keepers. */
  boolean hasKeepers(Collection<Member> present) {
    return present.stream().map(Member::name).toList().containsAll(keepers());
  }

  private boolean areMostSure(Collection<Member> present, Map<NodeId, Evidence> shown) {
    return !mayBeOfAFailedCall() && new SureVoters(base, present, shown).areMost();
  }

  /** The proposal of a call to all does not say who the voters before it were. */
  private boolean mayBeOfAFailedCall() {
    return released != base.number()
        && base.epoch() == base.number()
        && (base.outgoing().isEmpty() || base.number() == 1);
  }

  /**
   * Those of these voters that may be running still, if they could begin an epoch, or else none.
   */
  private Set<String> mayGoOnElsewhere(
      List<NodeId> voters, Collection<Member> present, Map<NodeId, Evidence> shown) {
    Set<String> doubted = new LinkedHashSet<>();
    boolean hasOneMoved = mayBeOfAFailedCall();
    for (NodeId voter : voters) {
      for (Member member : present) {
        if (member.name().equals(voter.name()) && shown.get(member.id()) instanceof Evidence it) {
          boolean replacesIt = !member.id().equals(voter);
          boolean hasReplacedOne =
              mayBeOfAFailedCall() && base.view().unconfirmed().containsKey(voter.name());
          if ((replacesIt && !it.rulesOut(voter, base)) || (hasReplacedOne && !it.confirmed())) {
            doubted.add(voter.name());
          } else {
            hasOneMoved |= replacesIt && it.isApartFrom(voter, base);
          }
        }
      }
    }
    boolean mayHaveASuccessor = hasOneMoved && SureVoters.mayBeContinued(base, voters);
    return doubted.size() + (mayHaveASuccessor ? 1 : 0) > voters.size() / 2 ? doubted : Set.of();
  }

  /**
   * Nodes with empty disks cannot tell a new cluster from one that they have forgotten, so a
   * founding needs every seed: any one of them that has kept its disk prevents a second.
   */
  private Optional<String> missingSeeds(Collection<Member> present) {
    List<Address> absent = new ArrayList<>(seeds);
    present.forEach(member -> absent.remove(member.address()));
    return absent.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "every seed; start %s, or list them under the addresses that they announce"
                .formatted(absent));
  }
}
