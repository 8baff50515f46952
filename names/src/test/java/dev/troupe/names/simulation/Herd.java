package dev.troupe.names.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.wire.Keys;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Kept processes that are started, used, moved, crashed and stopped. In the end, each whose start
 * was confirmed must run, and none whose stop was.
 */
final class Herd {
  private static final String KIND = "sheep";
  private static final KeepAliveOptions OPTIONS =
      KeepAliveOptions.DEFAULT.withRestartLimit(new RestartLimit(1000, Duration.ofSeconds(1)));

  private final Simulation simulation;
  private final Stage stage;
  private final List<String> running = new ArrayList<>();
  private final List<String> stopped = new ArrayList<>();

  /** Running too. They are used by name, which would undo a stop, so they are never stopped. */
  private final List<String> used = new ArrayList<>();

  private int ids;
  private boolean quiet;

  Herd(Simulation simulation, Stage stage) {
    this.simulation = simulation;
    this.stage = stage;
  }

  void declareOn(SimulatedNode node) {
    stage.declare(
        node,
        KIND,
        OPTIONS,
        holder -> {
          check(!stopped.contains(holder.name()), "%s was stopped, but starts", holder);
          simulation.count("kept processes spawned");
        });
  }

  void start() {
    sometimes(Duration.ofMillis(400), this::startOne);
    sometimes(Duration.ofSeconds(1), this::stopOne);
    sometimes(Duration.ofMillis(500), this::useOne);
    sometimes(Duration.ofSeconds(1), this::crashOne);
    sometimes(Duration.ofMillis(500), this::moveOne);
  }

  /** No more requests, so whatever comes back does so by itself. */
  void quieten() {
    quiet = true;
  }

  void checkAllAreAsTheyShouldBe() {
    running.forEach(name -> check(isRunningOnce(name), "%s does not run", name));
    used.forEach(name -> check(isRunningOnce(name), "%s does not run", name));
    stopped.forEach(name -> check(stage.holders(name).isEmpty(), "%s was stopped, but runs", name));
  }

  private boolean isRunningOnce(String name) {
    List<NameHolder> holders = stage.holders(name);
    return holders.size() == 1 && holders.getFirst().mayAct();
  }

  private void sometimes(Duration meanGap, Consumer<NamesProtocol> action) {
    simulation.every(
        meanGap,
        () -> {
          if (!quiet && !simulation.nodes().isEmpty()) {
            NamesProtocol protocol = NamesLoad.protocolOf(simulation.pick(simulation.nodes()));
            protocol.rpc.soon(() -> action.accept(protocol));
          }
        });
  }

  private void startOne(NamesProtocol protocol) {
    String name = Keys.kept(KIND, Integer.toString(ids++));
    Placement placement =
        simulation.pick(List.of(Placement.NEAR_CALLER, Placement.BY_LOAD, Placement.on("n1")));
    protocol.locator.start(
        name,
        placement,
        lookupResult -> {
          if (lookupResult instanceof LookupResult.Found) {
            simulation.count("starts confirmed");
            (simulation.random().nextInt(3) == 0 ? used : running).add(name);
          }
        });
  }

  private void stopOne(NamesProtocol protocol) {
    if (!running.isEmpty()) {
      String name = running.remove(simulation.random().nextInt(running.size()));
      protocol.locator.stop(
          name,
          outcome -> {
            if (outcome.isPresent()) {
              simulation.count("stops confirmed");
              stopped.add(name);
            }
          });
    }
  }

  private void useOne(NamesProtocol protocol) {
    if (!used.isEmpty()) {
      protocol.locator.use(simulation.pick(used), Placement.BY_LOAD, _ -> {});
    }
  }

  /** One of any fate, so that moves meet stops, and must bring nothing back. */
  private void moveOne(NamesProtocol protocol) {
    if (ids > 0) {
      protocol.locator.move(
          Keys.kept(KIND, Integer.toString(simulation.random().nextInt(ids))),
          protocol.rpc.self().name(),
          moved -> moved.filter(yes -> yes).ifPresent(_ -> simulation.count("moves confirmed")));
    }
  }

  private void crashOne(NamesProtocol protocol) {
    stage.all().stream()
        .filter(holder -> holder.protocol() == protocol && Keys.isKept(holder.name()))
        .findFirst()
        .ifPresent(holder -> holder.end(new Reason.Failed("on purpose")));
  }
}
