package dev.troupe.cluster.placement;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.view.Group;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One group during a round, and the steps that it can take. Seats past the wanted size are on their
 * way out, and count towards nobody's load.
 */
final class GroupSeats {
  private final int shard;
  private final int wanted;
  private final List<Seatholder> seats;
  private final boolean needsThreeDisks;
  private final Group before;
  private boolean changed;
  private boolean dismissesLast;
  private boolean hasLeaver;

  GroupSeats(int shard, int wanted, boolean needsThreeDisks, Group before, List<Seatholder> seats) {
    this.needsThreeDisks = needsThreeDisks;
    this.before = before;
    this.shard = shard;
    this.wanted = wanted;
    this.seats = new ArrayList<>(seats);
    count(1);
  }

  int size() {
    return seats.size();
  }

  Seatholder at(int position) {
    return seats.get(position);
  }

  boolean isChanged() {
    return changed;
  }

  /** The group in the view of that number. {@code members} has the nodes by name. */
  Group next(long number, Map<String, Seatholder> members) {
    if (!changed) {
      return before;
    }
    if (before.awaitsHeir()) {
      return before.seatingHeir(number);
    }
    Group next = before.step(seats.stream().map(node -> node.name).toList(), number);
    next = next.remembering(formerHomes(next, members));
    return hasLeaver ? next.withLeaver() : dismissesLast ? next.dismissingLast() : next;
  }

  /**
   * A home that is replaced for its silence keeps its claim, and any other passes it to its heir. A
   * stand-in that falls silent takes over the claim of a node that has not come back.
   */
  private List<String> formerHomes(Group next, Map<String, Seatholder> members) {
    var former =
        new ArrayList<>(before.formerHomes().isEmpty() ? before.homes() : before.formerHomes());
    for (String name : before.homes()) {
      if (next.homes().contains(name)) {
        continue;
      }
      if (!requireNonNull(members.get(name)).mayReturn()) {
        if (former.remove(name)) {
          next.homes().stream()
              .filter(heir -> !before.homes().contains(heir) && !former.contains(heir))
              .forEach(former::add);
        }
      } else if (!former.contains(name)) {
        former.stream()
            .filter(it -> !members.containsKey(it))
            .findFirst()
            .ifPresent(absent -> former.set(former.indexOf(absent), name));
      }
    }
    return former;
  }

  /** Whether the home at that position has it only because a former one fell silent. */
  boolean isStandIn(int position) {
    return position < Group.HOMES
        && !before.formerHomes().isEmpty()
        && !before.formerHomes().contains(at(position).name);
  }

  /** Makes one of {@code nodes} a home again in place of a stand-in, unless that crowds a zone. */
  void giveBack(List<Seatholder> nodes) {
    for (int position = 0; position < before.homes().size(); position++) {
      if (!isStandIn(position)) {
        continue;
      }
      for (Seatholder node : nodes) {
        if (before.formerHomes().contains(node.name)
            && !before.homes().contains(node.name)
            && crowding(node, position) <= crowding(at(position), position)) {
          give(position, node);
          return;
        }
      }
    }
  }

  /** The best of {@code nodes} to take a position, be it occupied or the first free one. */
  @Nullable Seatholder bestFor(int position, List<Seatholder> nodes) {
    Seatholder best = null;
    long least = Long.MAX_VALUE;
    for (Seatholder node : nodes) {
      int held = seats.indexOf(node);
      boolean isPromotion = position < Group.HOMES && held >= Group.HOMES;
      long cost = held < 0 || isPromotion ? cost(node, position) : Long.MAX_VALUE;
      if (cost < least) {
        least = cost;
        best = node;
      }
    }
    return best;
  }

  /** How many seats that matter to this position share the node's zone. Homes heed only homes. */
  int crowding(Seatholder node, int position) {
    return sharingZone(node, position, position < Group.HOMES ? Group.HOMES : wanted);
  }

  /** Gives a position to a node. Whoever had it stays in the group, further back. */
  void give(int position, Seatholder node) {
    change(
        () -> {
          if (!seats.contains(node)) {
            seats.add(node);
          }
          Collections.swap(seats, position, seats.indexOf(node));
        });
  }

  /**
   * Drops the seat that is missed least. A home first changes places with another seat, and is
   * dropped in a later step: until its heir has caught up, it may have the last of the three
   * copies.
   */
  void shrink() {
    int worst = seats.size() - 1;
    for (int position = worst - 1; position >= 0; position--) {
      if (unfitness(position) > unfitness(worst)) {
        worst = position;
      }
    }
    letGo(worst, worst < Group.HOMES ? bestFor(worst, List.copyOf(seats)) : null);
  }

  /**
   * Among five seats or fewer, any may be one of a commit's three disks. So it is first dismissed:
   * it takes no more commits, and the homes merge what it had before it is dropped.
   */
  private void letGo(int position, @Nullable Seatholder heir) {
    Seatholder leaver = seats.get(position);
    boolean isDismissed = before.dismissesLast() && position == seats.size() - 1;
    boolean mayBeThirdDisk = needsThreeDisks && seats.size() <= Group.SEATS && !isDismissed;
    if (heir != null) {
      give(position, heir);
    }
    if (leaver.declared || (heir == null && !mayBeThirdDisk)) {
      change(() -> seats.remove(leaver));
    } else if (mayBeThirdDisk) {
      give(seats.size() - 1, leaver);
      dismissesLast = true;
    }
  }

  /** A dismissed seat that is wanted after all counts again. Any other step has that effect too. */
  void endIdleDismissal() {
    changed |= before.dismissesLast();
  }

  /**
   * A seat that was dropped with no dismissal may have left commits on two disks. Once the homes
   * have merged those, a step that moves nothing records that they are on three again.
   */
  void noteThirdCopies() {
    changed |=
        needsThreeDisks
            && seats.size() < Math.min(before.formerSize(), Group.SEATS)
            && seats.stream().limit(Group.HOMES).allMatch(home -> home.live && !home.gone);
  }

  /**
   * Once an heir has been added, this makes the seat that it replaces a leaver if that is gone. But
   * not if the group can take steps only as long as that seat counts as declared.
   */
  void retireLastIfGone() {
    long answering =
        seats.subList(0, seats.size() - 1).stream()
            .filter(node -> before.seats().contains(node.name) && (node.live || node.declared))
            .count();
    hasLeaver = seats.getLast().gone && 2 * answering > before.seats().size() - 1;
  }

  /** The only step of a group that awaits an heir. */
  void seatHeir() {
    changed = true;
  }

  /**
   * Drops the leaver once the group has settled. If a home has gone meanwhile, the leaver may have
   * one of the three copies, so a spare first takes that home's place. With no spare to do that,
   * the leaver votes again if that can help, and the group shrinks as any other.
   */
  void endVacancy() {
    Seatholder leaver = seats.getLast();
    int voting = seats.size() - 1;
    int homes = Math.min(Group.HOMES, voting);
    int silent = IntStream.range(0, homes).filter(it -> !at(it).live).findFirst().orElse(-1);
    List<Seatholder> spares = seats.subList(homes, voting).stream().filter(it -> it.live).toList();
    if (silent < 0 || leaver.declared) {
      dropLast();
    } else if (bestFor(silent, spares) instanceof Seatholder spare) {
      give(silent, spare);
      hasLeaver = true;
    } else {
      changed = leaver.live || seats.stream().anyMatch(node -> node.declared);
    }
  }

  void dropLast() {
    change(seats::removeLast);
  }

  /** A silent home comes before any seat that may hold a copy, since it cannot have settled. */
  private int unfitness(int position) {
    Seatholder node = seats.get(position);
    if (node.declared) {
      return 5;
    }
    if (node.live) {
      return node.staying ? 0 : 1;
    }
    return position < Group.HOMES ? 4 : node.staying ? 2 : 3;
  }

  /**
   * Orders candidates by fitness, zone, health, load, the zones of the other seats, and then luck.
   * A sick heir would leave its group short of a vote for as long as its merge takes.
   */
  private long cost(Seatholder node, int position) {
    long cost = node.live ? node.staying ? 0 : 1 : 2;
    cost = cost << 3 | crowding(node, position);
    cost = cost << 1 | (node.sick ? 1 : 0);
    cost = cost << 20 | node.load(position);
    cost = cost << 3 | sharingZone(node, position, wanted);
    return cost << 24 | node.luck(shard);
  }

  private int sharingZone(Seatholder node, int position, int limit) {
    int sharing = 0;
    for (int other = 0; other < Math.min(limit, seats.size()); other++) {
      if (other != position && seats.get(other).zone == node.zone) {
        sharing++;
      }
    }
    return sharing;
  }

  private void change(Runnable step) {
    count(-1);
    step.run();
    count(1);
    changed = true;
  }

  private void count(int amount) {
    for (int position = 0; position < Math.min(wanted, seats.size()); position++) {
      seats.get(position).addLoad(position, isStandIn(position), amount);
    }
  }
}
