package dev.troupe.cluster.membership;

import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Who should vote: fit members, spread over zones, and otherwise those who do already. */
final class VoterSelection {
  private static final int FIT = 0;
  private static final int FEWER = 3;

  private final Heartbeats heartbeats;
  private final List<String> incumbents;
  private final View view;
  private final Conditions conditions;

  VoterSelection(Heartbeats heartbeats, Agreement current, View view, Conditions conditions) {
    this.heartbeats = heartbeats;
    this.incumbents = current.voters().stream().map(NodeId::name).toList();
    this.view = view;
    this.conditions = conditions;
  }

  /** The voters for a cluster in which all are equally fit. */
  static List<NodeId> first(View view, NodeId founder) {
    int size = Conditions.allSettled(view, Collections.emptySet()).teamSize(view);
    List<Member> chosen =
        spread(view.members().values(), size, _ -> FIT, member -> member.id().equals(founder));
    return ids(chosen, founder);
  }

  /** The voters for the next epoch, or none if no choice could be trusted to elect a leader. */
  List<NodeId> choose(NodeId leader) {
    List<Member> chosen = spread(view.members().values(), size(), this::rank, this::isIncumbent);
    long able = chosen.stream().filter(this::isAble).count();
    return able > chosen.size() / 2 ? ids(chosen, leader) : List.of();
  }

  /**
   * A voter whose disk fails still votes but saves nothing, so it can hold up both a change and a
   * restart for good. Three sound voters do better than five with such a one among them, unless the
   * loss of one zone would leave only the five able to elect a leader.
   */
  private int size() {
    int team = conditions.teamSize(view);
    List<Member> all = spread(view.members().values(), team, this::rank, this::isIncumbent);
    if (team <= FEWER || all.stream().noneMatch(this::hasFailingDisk)) {
      return team;
    }
    List<Member> fewer = spread(view.members().values(), FEWER, this::rank, this::isIncumbent);
    boolean risksAZone =
        fewer.stream()
            .map(Member::zone)
            .anyMatch(zone -> outlast(all, zone) && !outlast(fewer, zone));
    return risksAZone ? team : FEWER;
  }

  /** Whether most of some voters are outside a zone. Silent ones count, since they may be back. */
  private static boolean outlast(List<Member> voters, String zone) {
    return voters.stream().filter(voter -> !voter.zone().equals(zone)).count() > voters.size() / 2;
  }

  private boolean hasFailingDisk(Member member) {
    return heartbeats.report(member.id()).filter(Report::diskFailing).isPresent();
  }

  private static List<Member> spread(
      Collection<Member> members, int size, ToIntFunction<Member> rank, Predicate<Member> favour) {
    List<Member> left = new ArrayList<>(members);
    List<Member> chosen = new ArrayList<>();
    Comparator<Member> order =
        Comparator.comparingInt(rank)
            .thenComparingLong(
                member -> chosen.stream().filter(one -> one.zone().equals(member.zone())).count())
            .thenComparing(member -> !favour.test(member));
    int odd = size % 2 == 0 ? size - 1 : size;
    while (chosen.size() < odd) {
      Member best = Collections.min(left, order);
      left.remove(best);
      chosen.add(best);
    }
    return chosen;
  }

  /** The leader goes first, which gives it a head start in the new epoch's election. */
  private static List<NodeId> ids(List<Member> chosen, NodeId leader) {
    return chosen.stream()
        .map(Member::id)
        .sorted(Comparator.comparing(id -> !id.equals(leader)))
        .toList();
  }

  private int rank(Member member) {
    String name = member.name();
    if (view.leaving().contains(name) || conditions.declared().contains(name)) {
      return FIT + 4;
    }
    if (conditions.isGone(name)) {
      return FIT + 3;
    }
    boolean mayBeBack = !heartbeats.hears(member.id()) && !heartbeats.isAbsent(member.id());
    if (isAble(member) || (isIncumbent(member) && mayBeBack)) {
      return FIT;
    }
    return isIncumbent(member) ? FIT + 1 : FIT + 2;
  }

  private boolean isAble(Member member) {
    return heartbeats.report(member.id()).filter(report -> !report.diskFailing()).isPresent();
  }

  private boolean isIncumbent(Member member) {
    return incumbents.contains(member.name());
  }
}
