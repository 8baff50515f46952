package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.ledger.Entry.Probe;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Event.Fault;
import dev.troupe.tidewire.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One acknowledged write reaches every node's subscriber, and within 3 s of a heal. */
record ProbeAudit(Workload workload, Circumstances circumstances, Findings findings) {
  private static final double CONVERGES_WITHIN = 3;

  void check(List<Probe> probes) {
    Map<Integer, Long> seen = new HashMap<>();
    probes.stream()
        .filter(probe -> !probe.acknowledged())
        .forEach(probe -> seen.merge(probe.node(), probe.at(), Math::min));
    for (Probe write : probes.stream().filter(Probe::acknowledged).toList()) {
      for (int node : circumstances.finished()) {
        Long at = seen.get(node);
        if (at == null) {
          findings.violation(
              "P4: an acknowledged write never reached a subscriber", write + " at node " + node);
        } else {
          workload.events(Fault.class).forEach(fault -> time(fault, write, node, at / 1e6));
        }
      }
    }
  }

  private void time(Fault fault, Probe write, int node, double seen) {
    boolean cut = Explanations.isCut(fault);
    double healed = cut ? fault.until() : fault.at();
    if (write.at() / 1e6 > healed
        || isAway(node, fault)
        || isHeldUpByAnother(fault, healed, seen)) {
      return;
    }
    findings.atLeast(fault, Timing.CONVERGED, Math.max(0, seen - healed));
    if (cut && seen - healed > CONVERGES_WITHIN + circumstances.skewMicros() / 1e6) {
      findings.violation(
          "P4: a subscriber lacked a write more than 3 s after a heal",
          "%s reached node %d at %.1f s".formatted(write, node, seen));
    }
  }

  /** A node that starts in mid-run sees earlier writes only then. */
  private boolean isAway(int node, Fault fault) {
    return node >= workload.nodes()
        || workload.events(Fault.class).stream()
            .filter(any -> any instanceof Event.Kill || any.restartAfter().isPresent())
            .anyMatch(stop -> stop.nodes().contains(node))
        || (fault instanceof Event.Drain && fault.nodes().contains(node));
  }

  private boolean isHeldUpByAnother(Fault fault, double healed, double seen) {
    return workload.events(Fault.class).stream()
        .anyMatch(
            other ->
                !other.equals(fault)
                    && other.at() < Math.min(seen, healed + CONVERGES_WITHIN)
                    && other.until() + CONVERGES_WITHIN > healed);
  }
}
