package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Shards;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.state.Presence;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.simulation.Clients.Attempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Processes come, change their metadata and die. In the end only the living are left, on disk too.
 */
final class PresenceWorkload implements Workload {
  private static final String KEY = "presence";

  private final Clients clients;
  private final Simulation simulation;
  private final Map<Pid<?>, List<Attempt>> living = new LinkedHashMap<>();
  private final Map<NodeId, Map<Pid<?>, Integer>> subscribers = new HashMap<>();

  PresenceWorkload(Clients clients) {
    this.clients = clients;
    simulation = clients.simulation;
  }

  @Override
  public void onBoot(SimulatedNode node) {
    var told = new HashMap<Pid<?>, Integer>();
    subscribers.put(node.id(), told);
    presence(StateCluster.state(node))
        .subscribe(change -> clients.verify(() -> apply(told, change)));
  }

  private static void apply(Map<Pid<?>, Integer> told, Presence.Change<Integer> change) {
    change.left().forEach((pid, was) -> check(told.remove(pid, was), "%s was not there", pid));
    change.joined().forEach((pid, is) -> check(told.put(pid, is) == null, "%s came twice", pid));
  }

  @Override
  public void act(SimulatedNode node) {
    StandIns processes = node.part(StandIns.class);
    List<Pid<?>> own = living.keySet().stream().filter(p -> p.node().equals(node.id())).toList();
    Pid<?> process =
        simulation.random().nextInt(8) < own.size()
            ? simulation.pick(own)
            : processes.spawn(_ -> {});
    List<Attempt> tracks = living.computeIfAbsent(process, _ -> new ArrayList<>());
    if (tracks.isEmpty() || simulation.random().nextBoolean()) {
      Write track = presence(StateCluster.state(node)).track(process, tracks.size());
      tracks.add(clients.record(node, track, () -> {}));
    } else {
      living.remove(process);
      processes.stop(process);
    }
  }

  @Override
  public CompletableFuture<?> survey() {
    living.keySet().removeIf(pid -> !isRunning(pid.node()));
    return clients.survey(KEY, PresenceWorkload::presence, this::checkEntries);
  }

  private void checkEntries(Map<Pid<?>, Integer> entries) {
    entries.keySet().forEach(pid -> check(living.containsKey(pid), "%s is a ghost", pid));
    living.forEach(
        (pid, tracks) -> {
          boolean wasTracked = tracks.stream().anyMatch(Attempt::isAcknowledged);
          check(!wasTracked || entries.containsKey(pid), "%s is missing after %s", pid, tracks);
          Attempt last = tracks.getLast();
          boolean inOrder = tracks.stream().allMatch(t -> t == last || t.ended <= last.began);
          if (last.isAcknowledged() && inOrder) {
            check(Objects.equals(entries.get(pid), tracks.size() - 1), "%s lacks %s", pid, last);
          }
        });
    int shard = Shards.of(KEY, StateCluster.SHARDS);
    for (SimulatedNode node : simulation.nodes()) {
      check(entries.equals(subscribers.get(node.id())), "the subscriber on %s differs", node);
      var disk = SimulatedStorage.of(node.machine()).recovered();
      int rows = disk.within(shard, KEY, Bytes.EMPTY, Bytes.EMPTY, 10_000, false).rows().size();
      check(rows <= entries.size(), "%s keeps %d rows for %d entries", node, rows, entries.size());
    }
  }

  private boolean isRunning(NodeId id) {
    return simulation.nodes().stream().anyMatch(node -> node.id().equals(id));
  }

  private static Presence<Integer> presence(State state) {
    return state.presence(KEY, Integer.class);
  }
}
