package dev.troupe.verify.command;

import dev.troupe.verify.membership.MembershipScenario;
import dev.troupe.verify.names.Cycles;
import dev.troupe.verify.names.NamesScenario;
import dev.troupe.verify.simulation.Scenario;
import dev.troupe.verify.simulation.Simulation;
import dev.troupe.verify.stack.StackScenario;
import dev.troupe.verify.state.SiegeScenario;
import dev.troupe.verify.state.StateScenario;
import dev.troupe.verify.streams.StreamScenario;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The scenarios that the simulator runs, by name. */
final class Scenarios {
  private Scenarios() {}

  static Map<String, Function<Simulation, Scenario>> all() {
    var all = new LinkedHashMap<String, Function<Simulation, Scenario>>();
    all.put("streams", StreamScenario::new);
    all.put("membership", MembershipScenario::new);
    all.put("state", StateScenario::new);
    all.put("siege", SiegeScenario::new);
    all.put("names", NamesScenario::new);
    all.put("stack", StackScenario::new);
    all.put(
        "keeping", simulation -> new StackScenario(simulation, List.of(new Cycles(simulation))));
    return all;
  }
}
