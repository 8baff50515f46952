package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Every living process that has been given a name, and the promises about them. */
final class Stage {
  private final Simulation simulation;
  private final Map<String, List<Puppet>> byName = new LinkedHashMap<>();

  /** Names with several living processes, as when one of them is paused. */
  private final Set<String> contested = new LinkedHashSet<>();

  private final Map<String, Long> tokens = new HashMap<>();
  private long numbers;

  Stage(Simulation simulation) {
    this.simulation = simulation;
  }

  long nextNumber() {
    return ++numbers;
  }

  List<Puppet> holders(String name) {
    return List.copyOf(byName.getOrDefault(name, List.of()));
  }

  List<Puppet> all() {
    return byName.values().stream().flatMap(List::stream).toList();
  }

  void enter(Puppet puppet) {
    List<Puppet> holders = byName.computeIfAbsent(puppet.name, _ -> new ArrayList<>());
    holders.add(puppet);
    if (holders.size() > 1) {
      contested.add(puppet.name);
      simulation.count("names given while an old holder lived");
    }
  }

  void exit(Puppet puppet) {
    List<Puppet> holders = byName.get(puppet.name);
    if (holders != null && holders.remove(puppet) && holders.size() < 2) {
      contested.remove(puppet.name);
    }
  }

  void onDeath(Puppet puppet, Reason reason) {
    if (reason == Reason.NAME_LOST) {
      simulation.count("names lost");
      simulation.note("name lost", puppet.toString());
    }
    exit(puppet);
  }

  void onCrash(SimulatedNode node) {
    all().stream().filter(puppet -> puppet.node == node).forEach(this::exit);
  }

  void onToken(Puppet puppet, long token) {
    long last = tokens.getOrDefault(puppet.name, 0L);
    check(token > last, "%s got the token %x after %x", puppet, token, last);
    tokens.put(puppet.name, token);
    simulation.count("fencing tokens");
  }

  void checkOneHolderEach() {
    for (String name : contested) {
      List<Puppet> acting = holders(name).stream().filter(Puppet::mayAct).toList();
      check(acting.size() <= 1, "two holders: %s", acting);
    }
  }
}
