package dev.troupe.cluster.placement;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * At most one step for each group. Repairs come first. Balancing waits until there are none and all
 * groups have settled, or it would make up for differences that are about to vanish.
 *
 * <p>Rounds come to rest, since each balancing step lowers, in this order of weight: the pairs of
 * homes in one zone, the sum of squared home counts, and the same two for the other seats. Each
 * step that gives a home back uses up a claim, and only a node's silence makes a new one.
 *
 * <p>A node that returns gets its former homes back, and meanwhile only their stand-ins are moved
 * to even out its absence. So folders that are copied in turn, each while its node is away, are of
 * one placement.
 */
final class PlacementRound {
  private record Seat(GroupSeats group, int position) {}

  private final View view;
  private final Conditions conditions;
  private final long number;
  private final int wanted;
  private final Map<String, Seatholder> nodes = new HashMap<>();
  private final List<Seatholder> candidates = new ArrayList<>();
  private final List<GroupSeats> groups = new ArrayList<>();

  PlacementRound(View view, Conditions conditions, long number) {
    this.view = view;
    this.conditions = conditions;
    this.number = number;
    this.wanted = conditions.groupSize(view);
    Map<String, Integer> zones = new HashMap<>();
    for (Member member : view.members().values()) {
      String name = member.name();
      int zone = zones.computeIfAbsent(member.zone(), _ -> zones.size());
      Seatholder node = new Seatholder(name, zone, view, conditions);
      nodes.put(name, node);
      // A seat raises the majority at once, so it must not go to a node that cannot serve yet.
      if (node.staying && conditions.hasSettled(name, 1) && !view.unconfirmed().containsKey(name)) {
        candidates.add(node);
      }
    }
    for (Group group : view.groups()) {
      List<Seatholder> seats = group.places().stream().map(nodes::get).toList();
      groups.add(new GroupSeats(groups.size(), wanted, view.logs().needThreeDisks(), group, seats));
    }
  }

  List<Group> play() {
    if (candidates.isEmpty()) {
      return view.groups();
    }
    boolean atRest = true;
    Conditions lastHeard = conditions.asLastHeard();
    Conditions leases = conditions.ofLeases();
    for (int shard = 0; shard < groups.size(); shard++) {
      GroupSeats group = groups.get(shard);
      Group before = view.group(shard);
      boolean settled = isSettled(before);
      if (before.awaitsHeir()) {
        if (leases.majorityHasSettled(view, before, before.since())) {
          group.seatHeir();
        }
      } else if (settled && before.vacancy().isPresent()) {
        group.endVacancy();
      } else if (settled) {
        repair(group);
        group.endIdleDismissal();
        group.noteThirdCopies();
      } else if (hasReplacedLastSeat(before, lastHeard)) {
        group.dropLast();
      }
      atRest &=
          settled && !group.isChanged() && group.size() == wanted && before.vacancy().isEmpty();
    }
    if (atRest) {
      int homes = Math.min(Group.HOMES, wanted);
      groups.forEach(group -> group.giveBack(candidates));
      balance(0, homes, GroupSeats::isStandIn);
      balance(0, homes, (_, _) -> true);
      balance(Group.HOMES, wanted, (_, _) -> true);
    }
    return groups.stream().map(group -> group.next(number, nodes)).toList();
  }

  private boolean isSettled(Group group) {
    for (String home : group.homes()) {
      if (!conditions.hasSettled(home, group.since()) && !conditions.isGone(home)) {
        return false;
      }
    }
    // With no home left to copy from, a new one could not settle.
    boolean stateIsAccountedFor =
        group.homes().stream().anyMatch(home -> conditions.hasSettled(home, group.since()))
            || conditions.declared().containsAll(group.homes());
    return group.seats().isEmpty()
        || (stateIsAccountedFor
            && (conditions.majorityHasSettled(view, group, group.since())
                || survivingHalfHasSettled(group)));
  }

  /**
   * Three of six seats meet every majority of the six. If none of them is new, they also meet every
   * majority from before the last step. The others are gone, so the next step keeps these three.
   */
  private boolean survivingHalfHasSettled(Group group) {
    List<String> left = group.seats().stream().filter(seat -> !conditions.isGone(seat)).toList();
    return group.seats().size() == Group.SEATS + 1
        && 2 * left.size() == group.seats().size()
        && left.stream()
            .allMatch(
                seat ->
                    conditions.hasSettled(seat, group.since())
                        && !view.unconfirmed().containsKey(seat)
                        && group.taken().get(group.seats().indexOf(seat)) < group.since());
  }

  /**
   * A sixth that is gone need not wait for those who have died since. What they had settled still
   * counts: their reports may as well be late.
   */
  private boolean hasReplacedLastSeat(Group group, Conditions lastHeard) {
    return group.places().size() > Group.SEATS
        && conditions.isGone(group.places().getLast())
        && group.homes().stream().allMatch(home -> lastHeard.hasSettled(home, group.since()))
        && lastHeard.majorityHasSettled(view, group, group.since());
  }

  private void repair(GroupSeats group) {
    int size = group.size();
    if (size > wanted) {
      group.shrink();
      return;
    }
    replace(group, node -> node.gone);
    if (!group.isChanged()) {
      replace(group, node -> !node.staying);
    }
    if (group.size() == size
        && size < wanted
        && group.bestFor(size, candidates) instanceof Seatholder newcomer) {
      group.give(size, newcomer);
    }
  }

  private void replace(GroupSeats group, Predicate<Seatholder> isToGo) {
    int size = group.size();
    for (int position = 0; position < size; position++) {
      if (isToGo.test(group.at(position))
          && group.bestFor(position, candidates) instanceof Seatholder heir) {
        group.give(position, heir);
        if (group.size() > size) {
          group.retireLastIfGone();
          return;
        }
        // A spare has become the one new home. Its place is filled at once, which saves a step.
        position = Group.HOMES - 1;
      }
    }
  }

  /**
   * Takes seats from the busiest node first, so that a seat seldom has to move twice. It does
   * nothing if the round has taken a step already.
   */
  private void balance(int from, int to, BiPredicate<GroupSeats, Integer> mayMove) {
    if (groups.stream().anyMatch(GroupSeats::isChanged)) {
      return;
    }
    Map<Seatholder, List<Seat>> untried = new LinkedHashMap<>();
    for (GroupSeats group : groups) {
      for (int position = from; position < to; position++) {
        if (group.at(position).live && mayMove.test(group, position)) {
          untried
              .computeIfAbsent(group.at(position), _ -> new ArrayList<>())
              .add(new Seat(group, position));
        }
      }
    }
    Comparator<Seatholder> byLoad = Comparator.comparingInt(node -> node.load(from));
    while (!untried.isEmpty()) {
      Seatholder busiest = untried.keySet().stream().max(byLoad).orElseThrow();
      List<Seat> seats = untried.getOrDefault(busiest, List.of());
      improve(seats.removeLast());
      if (seats.isEmpty()) {
        untried.remove(busiest);
      }
    }
  }

  private void improve(Seat seat) {
    GroupSeats group = seat.group();
    int position = seat.position();
    Seatholder rival = group.isChanged() ? null : group.bestFor(position, candidates);
    if (rival == null) {
      return;
    }
    Seatholder holder = group.at(position);
    int spread = group.crowding(holder, position) - group.crowding(rival, position);
    int excess = holder.load(position) - rival.load(position);
    if (!group.isStandIn(position)) {
      excess = Math.min(excess, holder.ownLoad(position) - rival.ownLoad(position));
    }
    if (spread > 0 || (spread == 0 && excess >= 2)) {
      group.give(position, rival);
    }
  }
}
