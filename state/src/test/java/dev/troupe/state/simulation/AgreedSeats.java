package dev.troupe.state.simulation;

import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.placement.ReplicaPlacement;
import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.ViewHistory;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.state.service.StateService;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The views of real membership. */
public final class AgreedSeats implements Seats {
  private final Simulation simulation;
  private final ViewHistory history;
  private final Set<NodeId> removed = new HashSet<>();

  /** With the history that membership keeps. */
  public AgreedSeats(Simulation simulation, ViewHistory history) {
    this.simulation = simulation;
    this.history = history;
  }

  /** The handover of a node's shared state, for its membership. */
  public Handover handover(SimulatedNode node) {
    Handover state = node.part(StateService.class).handover();
    return new Handover() {
      @Override
      public void onAwaited(List<NodeId> removed, List<NodeId> running) {
        state.onAwaited(removed, running);
      }

      @Override
      public void onWholeDisk() {
        state.onWholeDisk();
      }

      @Override
      public void onView(View view) {
        removed.add(node.id());
        state.onView(view);
      }

      @Override
      public void onOldFolder() {
        state.onOldFolder();
      }

      @Override
      public Custody custody() {
        return state.custody();
      }

      @Override
      public boolean isDone() {
        return state.isDone();
      }
    };
  }

  @Override
  public boolean knowsItIsRemoved(SimulatedNode node) {
    return removed.contains(node.id());
  }

  @Override
  public View view() {
    return history.newest().orElseGet(() -> new View(0, Map.of(), Set.of(), List.of()));
  }

  @Override
  public boolean isSteady() {
    View view = view();
    return view.leaving().isEmpty()
        && view.members().size() == simulation.machines().size()
        && simulation.machines().stream().allMatch(machine -> hasSettled(machine, view))
        && ReplicaPlacement.next(view, Conditions.allSettled(view, Set.of())).equals(view.groups());
  }

  private static boolean hasSettled(Machine machine, View view) {
    return machine.isRunning()
        && machine.node().part(StateService.class).settledView() == view.number();
  }
}
