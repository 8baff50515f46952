package dev.troupe.cluster.membership;

import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The reports of the last few seconds, and how long each member has been silent.
 *
 * <p>Silence is counted in this node's own ticks, and only while it hears most members. So a node
 * that is itself paused, overloaded or cut off holds nothing against the others.
 */
final class Heartbeats {
  private record Heard(Report report, long at) {}

  private final Host<?> host;
  private final Map<NodeId, Heard> heard = new LinkedHashMap<>();
  private final Map<NodeId, Report> lastWords = new HashMap<>();
  private Map<NodeId, Duration> silences = Map.of();

  Heartbeats(Host<?> host) {
    this.host = host;
  }

  void hear(Report report) {
    heard.put(report.member().id(), new Heard(report, host.nanoTime()));
  }

  void forgetStaleReports() {
    long now = host.nanoTime();
    heard.values().removeIf(entry -> now - entry.at() > MembershipTiming.REPORT_LASTS.toNanos());
  }

  /** Only for voters, since only they get everybody's reports. */
  void countSilence(View view, Duration tick) {
    Collection<Member> members = view.members().values();
    List<NodeId> silent = members.stream().map(Member::id).filter(id -> !hears(id)).toList();
    // By name, or nodes that restart together at new addresses would wait for each other for ever.
    long present =
        heard.keySet().stream()
            .map(NodeId::name)
            .distinct()
            .filter(view.members()::containsKey)
            .count();
    boolean hearsMost = 2 * present > members.size() - declared(view).size();
    Map<NodeId, Duration> longer = new HashMap<>();
    silent.forEach(id -> longer.put(id, silence(id).plus(hearsMost ? tick : Duration.ZERO)));
    silences = longer;
    heard.forEach((node, entry) -> lastWords.put(node, entry.report()));
    lastWords.keySet().removeIf(node -> !view.holds(node));
  }

  void forgetSilence() {
    silences = Map.of();
    lastWords.clear();
  }

  Optional<Report> report(NodeId node) {
    return Optional.ofNullable(heard.get(node)).map(Heard::report);
  }

  List<Report> reports() {
    return heard.values().stream().map(Heard::report).toList();
  }

  Map<NodeId, Evidence> evidence() {
    Map<NodeId, Evidence> evidence = new HashMap<>();
    heard.forEach((node, entry) -> evidence.put(node, entry.report().evidence()));
    return evidence;
  }

  boolean hears(NodeId node) {
    return heard.containsKey(node);
  }

  boolean isAbsent(NodeId node) {
    return silence(node).compareTo(MembershipTiming.ABSENT_AFTER) >= 0;
  }

  /** Of those who claim to lead, the one that was heard last. */
  Optional<NodeId> leader() {
    return heard.values().stream()
        .filter(entry -> entry.report().leading())
        .max((one, other) -> Long.signum(one.at() - other.at()))
        .map(entry -> entry.report().member().id());
  }

  Conditions conditions(View view, Duration repairAfter) {
    Map<String, Long> settled = new HashMap<>();
    Map<String, Long> last = new HashMap<>();
    Map<String, Long> leases = new HashMap<>();
    Set<String> lost = new HashSet<>();
    Set<String> sick = new HashSet<>();
    for (Member member : view.members().values()) {
      report(member.id()).ifPresent(report -> settled.put(member.name(), report.settled()));
      if (report(member.id()).orElse(lastWords.get(member.id())) instanceof Report word) {
        last.put(member.name(), word.settled());
        leases.put(member.name(), word.leasesSettled());
        if (word.sick() || word.diskFailing()) {
          sick.add(member.name());
        }
      }
      if (silence(member.id()).compareTo(repairAfter) >= 0) {
        lost.add(member.name());
      }
    }
    return new Conditions(settled, lost, declared(view), last, leases, sick);
  }

  /** The members that some node says an operator has given up on, unless they are heard from. */
  private Set<String> declared(View view) {
    Set<String> declared = new HashSet<>();
    heard.values().forEach(entry -> declared.addAll(entry.report().declared()));
    declared.retainAll(view.members().keySet());
    heard.keySet().forEach(node -> declared.remove(node.name()));
    return declared;
  }

  private Duration silence(NodeId node) {
    return hears(node) ? Duration.ZERO : silences.getOrDefault(node, Duration.ZERO);
  }
}
