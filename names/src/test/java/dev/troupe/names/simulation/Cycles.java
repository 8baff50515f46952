package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.wire.Keys;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The same few kept processes are started and stopped again and again, one request at a time for
 * each. A confirmed request must outweigh all earlier ones, also those that were never confirmed: a
 * stopped process does not run even for a moment, and a started one runs in the end.
 */
public final class Cycles implements Scenario {
  private static final String KIND = "lamp";
  private static final int LAMPS = 60;

  private enum Should {
    RUN,
    NOT_RUN,
    EITHER
  }

  private static final class Lamp {
    final String name;
    Should should = Should.NOT_RUN;

    /** The node whose request is under way, unless it has crashed. */
    @Nullable SimulatedNode client;

    Lamp(String kind, int number) {
      name = Keys.kept(kind, Integer.toString(number));
    }
  }

  private final Simulation simulation;
  private final Stage stage;
  private final List<Lamp> lamps;
  private boolean quiet;

  /** Load for a scenario that has installed the protocol of names. */
  public Cycles(Simulation simulation) {
    this(simulation, new Stage(simulation), KIND, LAMPS);
  }

  /** For a kind that the caller declares in place of {@link #boot}, with {@link #onStart}. */
  Cycles(Simulation simulation, Stage stage, String kind, int count) {
    this.simulation = simulation;
    this.stage = stage;
    lamps = IntStream.range(0, count).mapToObj(number -> new Lamp(kind, number)).toList();
  }

  @Override
  public void boot(SimulatedNode node) {
    stage.declare(node, KIND, KeepAliveOptions.DEFAULT, this::onStart);
  }

  void onStart(NameHolder holder) {
    checkNotRunningIfStopped(lamps.get(Integer.parseInt(Keys.id(holder.name()))));
  }

  @Override
  public void onCrash(SimulatedNode node) {
    stage.onCrash(node);
  }

  @Override
  public void startLoad() {
    simulation.every(Duration.ofMillis(simulation.pick(List.of(30, 100, 400))), this::switchOne);
  }

  @Override
  public void checkSafety() {
    stage.checkOneHolderEach();
  }

  @Override
  public void onHealed() {
    quiet = true;
  }

  @Override
  public void checkProgress() {
    for (Lamp lamp : lamps) {
      check(lamp.should != Should.RUN || mayAct(lamp), "%s does not run", lamp.name);
    }
  }

  private void switchOne() {
    Lamp lamp = simulation.pick(lamps);
    if (quiet || simulation.nodes().isEmpty() || (lamp.client != null && lamp.client.isRunning())) {
      return;
    }
    SimulatedNode client = simulation.pick(simulation.nodes());
    NamesProtocol protocol = NamesLoad.protocolOf(client);
    boolean start = simulation.random().nextBoolean();
    lamp.client = client;
    if (lamp.should != (start ? Should.RUN : Should.NOT_RUN)) {
      lamp.should = Should.EITHER;
    }
    protocol.rpc.soon(start ? () -> start(protocol, lamp) : () -> stop(protocol, lamp));
  }

  private void start(NamesProtocol protocol, Lamp lamp) {
    protocol.locator.start(
        lamp.name,
        Placement.BY_LOAD,
        lookupResult -> onOutcome(lamp, Should.RUN, lookupResult instanceof LookupResult.Found));
  }

  private void stop(NamesProtocol protocol, Lamp lamp) {
    protocol.locator.stop(lamp.name, ran -> onOutcome(lamp, Should.NOT_RUN, ran.isPresent()));
  }

  private void onOutcome(Lamp lamp, Should asked, boolean confirmed) {
    lamp.client = null;
    simulation.count(confirmed ? "switches confirmed" : "switches in doubt");
    if (confirmed) {
      lamp.should = asked;
      checkNotRunningIfStopped(lamp);
    }
  }

  private void checkNotRunningIfStopped(Lamp lamp) {
    check(lamp.should != Should.NOT_RUN || !mayAct(lamp), "%s was stopped, but runs", lamp.name);
  }

  private boolean mayAct(Lamp lamp) {
    return stage.holders(lamp.name).stream().anyMatch(NameHolder::mayAct);
  }
}
