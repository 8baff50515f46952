package dev.troupe.cluster.simulation.processes;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.process.Exit;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns links into watches. An exit signal names only a pid, so of any two processes only the older
 * makes links, one at a time. The younger's end is a watch from when it finds itself linked, and
 * neither gets more signals than there were links.
 */
final class LinkCheck {
  private record End(Participant owner, NodeId otherNode, long otherNumber) {}

  private static final class State {
    int links;
    int signals;
    boolean unlinked;
    @Nullable Watch watch;
  }

  private final SignalCheck signals;
  private final Map<End, State> ends = new HashMap<>();

  LinkCheck(SignalCheck signals) {
    this.signals = signals;
  }

  boolean mayLink(Participant maker, Participant other) {
    return maker.index < other.index
        && !end(maker, other).unlinked
        && end(maker, other).watch == null;
  }

  Watch onLink(Participant maker, Participant other) {
    end(maker, other).links++;
    end(other, maker).links++;
    return open(maker, other);
  }

  /** A signal that is queued stays, so these two never link again. */
  void onUnlink(Participant maker, Participant other) {
    forget(end(maker, other));
    forget(end(other, maker));
  }

  /** A message is an occasion to find out whether its sender's link has arrived. */
  void onMessage(Participant receiver, Participant sender) {
    State end = sender.index < receiver.index ? ends.get(key(receiver, sender.pid)) : null;
    if (end != null && end.links > 0 && end.watch == null && !end.unlinked) {
      var engine = receiver.node.part(SimulatedProcesses.class).engine();
      if (engine.linksOf(receiver.pid).contains(sender.pidOn(receiver.node))) {
        open(receiver, sender);
      }
    }
  }

  void onExit(Participant receiver, Exit exit) {
    State end = ends.computeIfAbsent(key(receiver, exit.pid()), _ -> new State());
    check(++end.signals <= end.links, "P2: %s got %s without a link for it", receiver, exit);
    Watch watch = end.watch;
    end.watch = null;
    if (watch != null) {
      signals.onFired(watch, exit.reason());
    }
  }

  private Watch open(Participant owner, Participant other) {
    Watch watch = signals.open(Watch.Kind.LINK, owner, new Target.ByPid(other));
    end(owner, other).watch = watch;
    return watch;
  }

  private static void forget(State end) {
    end.unlinked = true;
    if (end.watch != null) {
      end.watch.close();
      end.watch = null;
    }
  }

  private State end(Participant owner, Participant other) {
    return ends.computeIfAbsent(key(owner, other.pid), _ -> new State());
  }

  private static End key(Participant owner, Pid<?> other) {
    return new End(owner, other.node(), other.number());
  }
}
