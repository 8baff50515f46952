package dev.troupe.cluster.membership;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps the list of nodes that were removed for their silence, or whose name went to a start on
 * another disk, and that have not {@linkplain Handover handed over}. Such a node may run on beyond
 * a cut, and three of them can acknowledge a write. Even if it has ended, its disk may come back.
 *
 * <p>A node comes off the list when it has handed over, when an operator declares it gone, or when
 * a node joins with its disk and so takes on that duty. The last needs {@link Evidence} that it is
 * the very disk. That the old start has ended is not enough, since a snapshot looks like the disk
 * itself but lacks the later writes. All come off it when the {@link Horizon} rises.
 */
final class Removals {
  /** The horizon may wait for an operator. Beyond this, the oldest are dropped. */
  private static final int MOST = 1_000;

  private Removals() {}

  /** The removed nodes that are waited for, and those that are {@linkplain Horizon#givenUp not}. */
  record Lists(List<NodeId> removed, List<NodeId> givenUp) {
    View recordedIn(View next) {
      Horizon it = next.horizon();
      // A new round, so that no earlier acceptance of a loss covers them.
      return givenUp.equals(it.givenUp())
          ? next
          : next.with(new Horizon(it.passed(), it.earlier(), next.number(), false, givenUp));
    }
  }

  /** The lists for the agreement that follows {@code current} with the view {@code next}. */
  static Lists after(Agreement current, View next, Conditions conditions, List<Report> reports) {
    View view = current.view();
    List<NodeId> removed = new ArrayList<>(current.removed());
    List<NodeId> givenUp = new ArrayList<>(view.horizon().givenUp());
    for (Member member : view.members().values()) {
      String name = member.name();
      if (next.members().containsKey(name)) {
        continue;
      }
      if (conditions.declared().contains(name)) {
        givenUp.add(member.id());
      } else if (conditions.lost().contains(name)) {
        removed.add(member.id());
      } else if (reports.stream()
          .anyMatch(report -> report.member().equals(member) && report.custody().inDoubt())) {
        givenUp.add(member.id());
      }
    }
    removed.addAll(replaced(view, next));
    for (NodeId node : List.copyOf(removed)) {
      Optional<Report> handover =
          reports.stream().filter(report -> hasHandedOver(report, node, current)).findFirst();
      if (reports.stream().anyMatch(report -> joinsWithDisk(report, node, current, next))) {
        removed.remove(node);
      } else if (handover.isPresent() || isDeclared(node, next, reports)) {
        removed.remove(node);
        if (handover.map(report -> report.custody().inDoubt()).orElse(true)) {
          givenUp.add(node);
        }
      }
    }
    return new Lists(newest(removed), newest(givenUp));
  }

  /** The same for a restart of the cluster, at which its nodes have shown this evidence. */
  static List<NodeId> afterRestart(Agreement base, View next, Map<NodeId, Evidence> shown) {
    List<NodeId> removed = new ArrayList<>(base.removed());
    for (NodeId earlier : replaced(base.view(), next)) {
      Evidence evidence = shown.get(requireNonNull(next.members().get(earlier.name())).id());
      if (evidence == null || !evidence.hasDiskOf(earlier, base)) {
        removed.add(earlier);
      }
    }
    return newest(removed);
  }

  private static List<NodeId> replaced(View view, View next) {
    return view.members().values().stream()
        .map(Member::id)
        .filter(id -> next.members().containsKey(id.name()) && !next.holds(id))
        .toList();
  }

  private static List<NodeId> newest(List<NodeId> removed) {
    return List.copyOf(removed.subList(Math.max(0, removed.size() - MOST), removed.size()));
  }

  /** The removed nodes of an agreement, less those whose place a member has visibly taken. */
  static List<NodeId> mayStillRun(Agreement agreement) {
    return agreement.removed().stream().filter(node -> !isDisplaced(node, agreement)).toList();
  }

  private static boolean isDisplaced(NodeId removed, Agreement agreement) {
    Member namesake = agreement.view().members().get(removed.name());
    NodeLocation here = namesake == null ? null : agreement.locations().get(namesake.id());
    NodeLocation there = agreement.locations().get(removed);
    return here != null && there != null && here.excludes(there);
  }

  /**
   * Whether an operator's {@code word} means a removed node: its id, or a name that is not in use.
   */
  static boolean isMeant(String word, NodeId removed, View view) {
    return word.equals(removed.toString())
        || (word.equals(removed.name()) && !view.members().containsKey(word));
  }

  /**
   * The start of a node that last used its disk, going by the agreement that it finds there. A node
   * that was replaced may have saved one in which its successor is the member.
   */
  static Optional<NodeId> predecessor(String name, Agreement found, Evidence evidence) {
    List<NodeId> starts =
        Stream.concat(
                found.view().members().values().stream().map(Member::id),
                found.removed().reversed().stream())
            .filter(id -> id.name().equals(name))
            .toList();
    return starts.stream()
        .filter(id -> evidence.hasDiskOf(id, found))
        .findFirst()
        .or(() -> starts.stream().findFirst());
  }

  private static boolean hasHandedOver(Report report, NodeId removed, Agreement current) {
    NodeId reporter = report.member().id();
    boolean isItself = reporter.equals(removed) || reporter.equals(AliasHandover.aliasOf(removed));
    boolean isHeir =
        report.evidence().hasDiskOf(removed, current)
            && report.predecessor().equals(Optional.of(removed));
    return report.stage() == Stage.HANDED_OVER && (isItself || isHeir);
  }

  private static boolean joinsWithDisk(
      Report report, NodeId removed, Agreement current, View next) {
    NodeId reporter = report.member().id();
    return next.holds(reporter)
        && reporter.name().equals(removed.name())
        && report.evidence().hasDiskOf(removed, current);
  }

  private static boolean isDeclared(NodeId removed, View next, List<Report> reports) {
    return reports.stream()
        .flatMap(report -> report.declared().stream())
        .anyMatch(word -> isMeant(word, removed, next));
  }
}
