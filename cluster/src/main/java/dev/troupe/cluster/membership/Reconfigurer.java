package dev.troupe.cluster.membership;

import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.placement.ReplicaPlacement;
import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the leader wants changed next: members, seats and voters, all in one batch. */
final class Reconfigurer {
  private record Situation(long view, Conditions conditions) {}

  private final NodeId self;
  private final Heartbeats heartbeats;
  private final Duration repairAfter;
  private @Nullable Situation atRest;

  Reconfigurer(NodeId self, Heartbeats heartbeats, Duration repairAfter) {
    this.self = self;
    this.heartbeats = heartbeats;
    this.repairAfter = repairAfter;
  }

  /** The agreement that should follow {@code current}, if any should. */
  Optional<Agreement> after(Agreement current, boolean needsNewLog) {
    View view = current.view();
    View next = nextView(current);
    Removals.Lists lists = Removals.after(current, next, conditions(view), heartbeats.reports());
    next = withWhatWasTold(view, lists.recordedIn(next));
    next = AskedLimits.advance(current, next, heartbeats.reports());
    next = next.speaking(Math.max(view.version(), versionThatAllWant(next)));
    boolean hasRisen = next.horizon().passed() > view.horizon().passed();
    List<NodeId> removed = hasRisen ? List.of() : lists.removed();
    List<NodeId> voters =
        new VoterSelection(heartbeats, current, next, conditions(next)).choose(self);
    boolean sameVoters = Set.copyOf(voters).equals(Set.copyOf(current.voters()));
    if (!voters.isEmpty() && (!sameVoters || needsNewLog || hasQuitter(current))) {
      return Optional.of(current.sealedBy(next, removed, voters).locating(heartbeats.evidence()));
    }
    // Until something follows a seal, a restart would have to wait for the outgoing voters too.
    return current.outgoing().isEmpty() && isAlike(view, next) && removed.equals(current.removed())
        ? Optional.empty()
        : Optional.of(current.followedBy(next, removed).locating(heartbeats.evidence()));
  }

  private int versionThatAllWant(View next) {
    return next.members().values().stream()
        .mapToInt(member -> heartbeats.report(member.id()).map(Report::wantedVersion).orElse(0))
        .min()
        .orElse(0);
  }

  private View withWhatWasTold(View view, View next) {
    var told = new HashMap<NodeId, Custody>();
    long accepted = 0;
    for (Report report : heartbeats.reports()) {
      NodeId node = report.member().id();
      if (view.holds(node)) {
        told.put(node, report.custody());
        accepted = Math.max(accepted, report.requests().acceptLossThrough());
        next = report.requests().grant(node, next);
      }
    }
    return Horizons.advance(view, next, told, accepted);
  }

  private View nextView(Agreement current) {
    View view = current.view();
    Conditions conditions = conditions(view);
    Map<String, Member> members = new HashMap<>(view.members());
    Set<String> leaving = new HashSet<>(view.leaving());
    Set<String> declared = new HashSet<>(conditions.declared());
    var replacements = new Replacements(current, view.number() + 1);
    replacements.review(conditions, heartbeats);
    long heirs =
        staying(members, leaving, declared).filter(it -> !conditions.isGone(it.name())).count();
    if (!leaving.isEmpty() && heirs < Group.HOMES) {
      // The third copy has nowhere else to go. They go on asking, and any for whom there is room
      // leave.
      return view.followedBy(
          view.number() + 1,
          members,
          Set.of(),
          declared,
          replacements.among(members.keySet()),
          view.groups());
    }
    List<Group> groups = place(view);
    Set<String> departed = departed(current, conditions);
    departed.removeIf(name -> !conditions.isGone(name) && !reports(view, name, Stage.LEAVING));
    // One that dies in its drain first ceases to be leaving, or it would pass for drained.
    leaving.removeIf(conditions::isGone);
    departed.removeIf(name -> conditions.isGone(name) && view.leaving().contains(name));
    int kept = members.size() - leaving.size();
    long lost = departed.stream().filter(name -> !leaving.contains(name)).count();
    if (kept >= Group.SEATS && kept - lost < Group.SEATS && !departed.containsAll(leaving)) {
      // The lost go with the last leaver, or its drain would pass for an order to scale down.
      departed.retainAll(leaving);
    }
    members.keySet().removeAll(departed);
    leaving.retainAll(members.keySet());
    for (Report report : heartbeats.reports()) {
      Member member = report.member();
      boolean isMember = member.equals(members.get(member.name()));
      if (mayJoin(report, current)) {
        members.put(member.name(), member);
        leaving.remove(member.name());
        replacements.admit(member.id(), report.evidence());
      } else if (isMember && asksToLeave(report.stage()) && !conditions.isGone(member.name())) {
        // Several may ask at once, each believing that the others stay.
        if (staying(members, leaving, declared).filter(this::isHeard).count() > Group.HOMES) {
          leaving.add(member.name());
        }
      } else if (isMember && report.stage() == Stage.MEMBER && report.released() == view.number()) {
        leaving.remove(member.name()); // It has called its request off.
      }
    }
    declared.retainAll(members.keySet());
    return view.followedBy(
        view.number() + 1,
        members,
        leaving,
        declared,
        replacements.among(members.keySet()),
        groups);
  }

  private static Stream<Member> staying(
      Map<String, Member> members, Set<String> leaving, Set<String> declared) {
    return members.values().stream()
        .filter(member -> !leaving.contains(member.name()) && !declared.contains(member.name()));
  }

  private static boolean asksToLeave(Stage stage) {
    return stage == Stage.PREPARING_TO_LEAVE || stage == Stage.LEAVING;
  }

  private boolean isHeard(Member member) {
    return heartbeats.hears(member.id());
  }

  /** Whether that member says that it is at this stage. */
  private boolean reports(View view, String name, Stage stage) {
    return Optional.ofNullable(view.members().get(name))
        .flatMap(member -> heartbeats.report(member.id()))
        .filter(report -> report.stage() == stage)
        .isPresent();
  }

  /**
   * Only a node that has seen the current view may join. Otherwise a late report could bring back
   * an incarnation that has been a member, and was removed or replaced.
   */
  private boolean mayJoin(Report report, Agreement current) {
    View view = current.view();
    if (report.stage() != Stage.JOINING || report.released() != view.number()) {
      return false;
    }
    Member joiner = report.member();
    Member namesake = view.members().get(joiner.name());
    // This only keeps a running node from being displaced by mistake. Safety is up to Replacements.
    return namesake == null
        || (namesake.address().equals(joiner.address())
            && !wasReplacedBy(namesake, report, current))
        || heartbeats.isAbsent(namesake.id());
  }

  /** An address can move to another machine, so the old one may restart with it, and be relayed. */
  private static boolean wasReplacedBy(Member namesake, Report joiner, Agreement current) {
    return joiner.predecessor().filter(earlier -> !earlier.equals(namesake.id())).isPresent()
        && !joiner.evidence().rulesOut(namesake.id(), current);
  }

  /**
   * The members that are going, and have no duty left. One that leaves must settle this very view:
   * in an earlier one it may not have been leaving, and then it kept the writes of others.
   */
  static Set<String> departed(Agreement current, Conditions conditions) {
    View view = current.view();
    Set<String> departed = new HashSet<>();
    for (String name : view.members().keySet()) {
      boolean hasHandedOver =
          view.leaving().contains(name) && conditions.hasSettled(name, view.number());
      if (hasHandedOver || conditions.isGone(name)) {
        departed.add(name);
      }
    }
    if (!departed.isEmpty()) {
      view.groups().forEach(group -> group.places().forEach(departed::remove));
      departed.removeAll(current.keepers());
    }
    return departed;
  }

  /** Placement looks at every node for every seat, so it is not asked the same thing twice. */
  private List<Group> place(View view) {
    Conditions conditions = heartbeats.conditions(view, MembershipTiming.replaceAfter(repairAfter));
    Situation situation = new Situation(view.number(), conditions);
    if (situation.equals(atRest)) {
      return view.groups();
    }
    List<Group> groups = ReplicaPlacement.next(view, conditions);
    if (groups.equals(view.groups())) {
      atRest = situation;
    }
    return groups;
  }

  /** Whether a voter has stopped voting, for a restart of the cluster that came to nothing. */
  private boolean hasQuitter(Agreement current) {
    return current.voters().stream()
        .flatMap(voter -> heartbeats.report(voter).stream())
        .anyMatch(report -> report.released() >= current.epoch() && report.voting() == 0);
  }

  private Conditions conditions(View view) {
    return heartbeats.conditions(view, repairAfter);
  }

  private static boolean isAlike(View one, View other) {
    return one.members().equals(other.members())
        && one.leaving().equals(other.leaving())
        && one.declared().equals(other.declared())
        && one.unconfirmed().equals(other.unconfirmed())
        && one.groups().equals(other.groups())
        && one.horizon().equals(other.horizon())
        && one.loss().equals(other.loss())
        && one.logs().equals(other.logs())
        && one.version() == other.version();
  }
}
