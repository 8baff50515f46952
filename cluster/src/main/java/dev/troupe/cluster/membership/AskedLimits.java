package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Keeps the view's record of {@linkplain dev.troupe.cluster.view.Logs#limits how much each node
 * asks to keep}.
 *
 * <p><b>Invariant:</b> silence lowers no limit. A node's limit ends when the node says so, is
 * drained or is declared down. That of a removed node also ends once it is the members' own to
 * decide: when each of them asks for as much, or when they have all come down to one limit from
 * lower ones.
 */
final class AskedLimits {
  private AskedLimits() {}

  /** Completes the view that follows {@code current}. */
  static View advance(Agreement current, View next, List<Report> reports) {
    return withoutEnded(current, withRequests(next, reports), reports);
  }

  private static View withRequests(View next, List<Report> reports) {
    var limits = new HashMap<>(next.logs().limits());
    for (Report report : reports) {
      if (next.holds(report.member().id())) {
        String node = report.member().name();
        Report.Limits asked = report.requests().limits();
        var all = new HashMap<>(asked.byName());
        if (!asked.areAll()) {
          next.logs().limitsOf(node).forEach(all::putIfAbsent);
        }
        limits.put(node, all);
      }
    }
    return next.with(next.logs().withLimits(limits));
  }

  private static View withoutEnded(Agreement current, View next, List<Report> reports) {
    var limits = new HashMap<String, Map<String, Long>>();
    for (var asked : next.logs().limits().entrySet()) {
      String node = asked.getKey();
      if (next.members().containsKey(node)) {
        limits.put(node, asked.getValue());
      } else if (!current.view().leaving().contains(node) && !isDeclared(node, current, reports)) {
        var rest = new HashMap<>(asked.getValue());
        rest.entrySet().removeIf(it -> !stands(it.getKey(), it.getValue(), current.view(), next));
        limits.put(node, rest);
      }
    }
    return next.with(next.logs().withLimits(limits));
  }

  /** By its name, or by the id of its last listed start. */
  private static boolean isDeclared(String node, Agreement current, List<Report> reports) {
    String id =
        current.removed().reversed().stream()
            .filter(start -> start.name().equals(node))
            .findFirst()
            .map(NodeId::toString)
            .orElse(node);
    return reports.stream()
        .anyMatch(report -> report.declared().contains(node) || report.declared().contains(id));
  }

  static boolean stands(String limit, long ofRemoved, View view, View next) {
    var now = new LongSummaryStatistics();
    long largestBefore = 0;
    for (String member : next.members().keySet()) {
      if (next.logs().limitsOf(member).get(limit) instanceof Long asked) {
        now.accept(asked);
        largestBefore =
            Math.max(largestBefore, view.logs().limitsOf(member).getOrDefault(limit, 0L));
      }
    }
    // One that had asked for as much only gives up its own, and the others have decided nothing.
    boolean isLoweredByAll =
        now.getMin() == now.getMax() && now.getMax() < largestBefore && largestBefore < ofRemoved;
    boolean isAskedByAll = now.getCount() == next.members().size() && now.getMin() >= ofRemoved;
    return !isAskedByAll && !isLoweredByAll;
  }
}
