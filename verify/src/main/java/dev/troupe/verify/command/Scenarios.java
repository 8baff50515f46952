package dev.troupe.verify.command;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.BlankSeedsScenario;
import dev.troupe.cluster.simulation.membership.MembershipScenario;
import dev.troupe.cluster.simulation.processes.ProcessScenario;
import dev.troupe.cluster.simulation.streams.StreamScenario;
import dev.troupe.log.simulation.LogsScenario;
import dev.troupe.log.simulation.RecordStoreScenario;
import dev.troupe.log.simulation.RemindersScenario;
import dev.troupe.log.simulation.SavedScenario;
import dev.troupe.log.simulation.VersionsScenario;
import dev.troupe.names.simulation.Cycles;
import dev.troupe.names.simulation.Handovers;
import dev.troupe.names.simulation.NamesScenario;
import dev.troupe.names.simulation.node.EntityWritesScenario;
import dev.troupe.names.simulation.node.NodeScenario;
import dev.troupe.names.simulation.node.TwoWritersScenario;
import dev.troupe.names.simulation.stack.StackScenario;
import dev.troupe.names.simulation.tokens.RestoreScenario;
import dev.troupe.names.simulation.tokens.TokenScenario;
import dev.troupe.state.simulation.HorizonScenario;
import dev.troupe.state.simulation.ReplacedZoneScenario;
import dev.troupe.state.simulation.SiegeScenario;
import dev.troupe.state.simulation.StandInsScenario;
import dev.troupe.state.simulation.StateScenario;
import dev.troupe.state.simulation.UpgradeScenario;
import dev.troupe.state.simulation.ZonesScenario;
import dev.troupe.topics.simulation.ExpiryScenario;
import dev.troupe.topics.simulation.TopicsScenario;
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
    all.put("processes", ProcessScenario::new);
    all.put("membership", MembershipScenario::new);
    all.put("blank-seeds", BlankSeedsScenario::new);
    all.put("state", StateScenario::new);
    all.put("siege", SiegeScenario::new);
    all.put("zones", ZonesScenario::new);
    all.put("replaced-zone", ReplacedZoneScenario::new);
    all.put("horizon", HorizonScenario::new);
    all.put("stand-ins", StandInsScenario::new);
    all.put("upgrade", UpgradeScenario::new);
    all.put("names", NamesScenario::new);
    all.put("tokens", TokenScenario::new);
    all.put("restore", RestoreScenario::new);
    all.put("stack", StackScenario::new);
    all.put(
        "keeping", simulation -> new StackScenario(simulation, List.of(new Cycles(simulation))));
    all.put(
        "resources",
        simulation -> new NamesScenario(simulation, List.of(new Handovers(simulation))));
    all.put(
        "resources-stack",
        simulation -> new StackScenario(simulation, List.of(new Handovers(simulation))));
    all.put("node", NodeScenario::new);
    all.put("stranded", NodeScenario::stranded);
    all.put("entity-writes", EntityWritesScenario::new);
    all.put("two-writers", TwoWritersScenario::new);
    all.put("logs", LogsScenario::new);
    all.put("records", LogsScenario::withRecords);
    all.put("shrinking", LogsScenario::shrinking);
    all.put("saved", SavedScenario::new);
    all.put("notes", SavedScenario::withNotes);
    all.put("record-store", RecordStoreScenario::new);
    all.put("reminders", RemindersScenario::new);
    all.put("versions", VersionsScenario::new);
    all.put("topics", TopicsScenario::new);
    all.put("durable-topics", TopicsScenario::durable);
    all.put("expiry", ExpiryScenario::new);
    all.put("restored-expiry", ExpiryScenario::withRestores);
    return all;
  }
}
