package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.keeping.EntityLedger;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.runtime.NamesService;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** The protocol of names, its clients and their checks. The views must come from elsewhere. */
public class NamesLoad implements Scenario {
  private final Simulation simulation;
  private final Function<SimulatedNode, EntityLedger> ledgers;
  private final Stage stage;
  private final Race race;
  private final Herd herd;
  private final List<Scenario> more;
  private long healedAt;

  /** {@code ledgers} gives a booting node its way to the ids of kept processes. */
  public NamesLoad(Simulation simulation, Function<SimulatedNode, EntityLedger> ledgers) {
    this(simulation, ledgers, List.of());
  }

  /** The same, with more load on top. */
  NamesLoad(
      Simulation simulation, Function<SimulatedNode, EntityLedger> ledgers, List<Scenario> more) {
    this.more = more;
    this.simulation = simulation;
    this.ledgers = ledgers;
    stage = new Stage(simulation);
    race = new Race(simulation, stage);
    herd = new Herd(simulation, stage);
  }

  /** A node's part in the protocol. */
  public static NamesProtocol protocolOf(SimulatedNode node) {
    return node.part(NamesProtocol.class);
  }

  /** Gives a booting node real processes, and names for them whose protocol {@code hosts} run. */
  static void install(Simulation simulation, SimulatedNode node, Hosts hosts, EntityLedger ledger) {
    var processes = SimulatedProcesses.install(simulation, node);
    node.attach(
        new NamesService(_ -> ledger, hosts, processes.engine(), processes.remote()::pidOf));
  }

  @Override
  public void boot(SimulatedNode node) {
    install(simulation, node, node, ledgers.apply(node));
    herd.declareOn(node);
    more.forEach(load -> load.boot(node));
  }

  @Override
  public void startLoad() {
    race.start(Duration.ofMillis(simulation.pick(List.of(50, 200))));
    herd.start();
    more.forEach(Scenario::startLoad);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    stage.onCrash(node);
    more.forEach(load -> load.onCrash(node));
  }

  @Override
  public void checkSafety() {
    stage.checkOneHolderEach();
    more.forEach(Scenario::checkSafety);
  }

  @Override
  public void onHealed() {
    healedAt = simulation.now();
    race.hurry();
    herd.quieten();
    more.forEach(Scenario::onHealed);
  }

  @Override
  public void checkProgress() {
    // A process that comes back by mistake needs time to do so.
    check(
        simulation.now() - healedAt > Duration.ofSeconds(12).toNanos(), "it is too early to tell");
    race.checkEveryNameWasWonSince(healedAt);
    herd.checkAllAreAsTheyShouldBe();
    more.forEach(Scenario::checkProgress);
  }
}
