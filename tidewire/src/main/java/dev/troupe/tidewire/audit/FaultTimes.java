package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Outage;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Event.Fault;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.World;
import java.util.HashMap;
import java.util.Map;

/** How long each fault took to be signalled and to be mended, as one room's sessions saw it. */
record FaultTimes(
    World world, Hosting hosting, long skew, Explanations explanations, Findings findings) {
  private static final double SIGNALLED_WITHIN = 5;

  void measure(int room, History history) {
    for (Outage outage : history.outages) {
      if (isFromAFault(outage.cause()) && !outage.seat().slow()) {
        explanations.blame(outage.from() / 1e6).ifPresent(fault -> measure(fault, outage));
      }
    }
    for (int move = 0; move < hosting.moves().size(); move++) {
      measureReturn(room, history, move);
    }
  }

  private void measure(Fault fault, Outage outage) {
    double signalled = outage.from() / 1e6;
    int node = outage.seat().node();
    if (fault.nodes().contains(node) || explanations.lastAwake(node, signalled) < signalled) {
      return;
    }
    boolean abrupt = fault instanceof Event.Kill || fault.covers(signalled);
    if (abrupt && outage.cause() != Cause.MOVED) {
      findings.atLeast(fault, Timing.LAST_SIGNAL, signalled - fault.at());
      if (outage.cause() == Cause.NO_CONNECTION
          && signalled - fault.at() > SIGNALLED_WITHIN + skew / 1e6) {
        findings.violation(DeliveryAudit.LATE_SIGNAL, outage);
      }
    }
    if (outage.ended() == Cause.NONE && (outage.cause() != Cause.MOVED || !abrupt)) {
      findings.atLeast(fault, Timing.RECOVERY, outage.to() / 1e6 - fault.at());
    }
  }

  /** A room whose members all lived on the lost node recovers when the first of them is back. */
  private void measureReturn(int room, History history, int move) {
    Fault fault = hosting.moves().get(move).fault();
    Map<Integer, Double> back = new HashMap<>();
    boolean seenBySurvivors = false;
    for (Stretch stretch : history.stretches) {
      int host = hosting.host(stretch.user(), move + 1);
      double from = stretch.from() / 1e6 - fault.at();
      if (host == hosting.host(stretch.user(), move)) {
        seenBySurvivors = true;
      } else if (stretch.seat().node() == host
          && from > 0
          && history.changes(stretch.user()).isEmpty()) {
        back.merge(stretch.user(), from, Math::min);
      }
    }
    back.values().forEach(time -> findings.atLeast(fault, Timing.SESSIONS_BACK, time));
    if (!seenBySurvivors && fault.nodes().contains(world.home(room))) {
      back.values().stream()
          .min(Double::compare)
          .ifPresent(time -> findings.atLeast(fault, Timing.RECOVERY, time));
    }
  }

  private static boolean isFromAFault(Cause cause) {
    return cause.isSignal() && cause != Cause.MAILBOX_OVERFLOW && cause != Cause.PLANNED_CRASH;
  }
}
