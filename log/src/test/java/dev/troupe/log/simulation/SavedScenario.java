package dev.troupe.log.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Persistence;
import dev.troupe.log.Saved;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.simulation.Lineage.Tenure;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.spi.Caller;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Kept processes save their state on whole nodes, while they move, crash, are killed in the middle
 * of a save, stop and are passivated. What they load, what is acknowledged to them and what their
 * callers read must fit one {@link Lineage} for each. Nothing that a crashing handler has saved may
 * ever appear. In the end each must save again.
 */
public final class SavedScenario implements Scenario {
  private static final String KIND = "saver";
  private static final int ENTITIES = 12;
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final KeepAliveOptions OPTIONS =
      KeepAliveOptions.DEFAULT
          .withRestartLimit(new RestartLimit(1000, Duration.ofSeconds(1)))
          .withIdleTimeout(Duration.ofSeconds(2));

  /** What an entity is asked to do before it replies with its state. */
  public enum Deed {
    READ,
    SAVE,
    SAVE_TWICE,
    SAVE_AND_CRASH,
    SAVE_AND_BE_KILLED,
    SAVE_AND_STOP
  }

  /** A request to an entity. */
  public record Order(Deed deed, Pid<Long> reply) {}

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final DiskFaults disks;
  private final LogSettings settings;
  private final List<Lineage> lineages = new ArrayList<>();
  private final BitSet unproven = new BitSet();
  private final BitSet beingProved = new BitSet();
  private long lastValue = Lineage.NOTHING;
  private boolean healed;
  private boolean holdsNotes;

  /** For one simulation, in half of which silent nodes are soon removed. */
  public SavedScenario(Simulation simulation) {
    this.simulation = simulation;
    settings = SavingNode.anySettings(simulation);
    disks = new DiskFaults(simulation);
    Duration repairAfter = Duration.ofSeconds(simulation.random().nextBoolean() ? 10 : 600);
    cluster = new SimulatedCluster(simulation, repairAfter, this::declare);
    cluster.losesDisksOnlyIf(disks::mayLose);
    IntStream.range(0, ENTITIES)
        .forEach(id -> lineages.add(new Lineage(simulation, "saver " + id)));
  }

  /** The same for processes with notes, which clear them at every other save or so. */
  public static SavedScenario withNotes(Simulation simulation) {
    var scenario = new SavedScenario(simulation);
    scenario.holdsNotes = true;
    return scenario;
  }

  private void declare(WholeNode node) {
    node.cluster().register(Order.class);
    Persistence logs = SavingNode.install(simulation, node, settings);
    if (holdsNotes) {
      logs.keepWithNotes(
          KIND, Long.class, Lineage.NOTHING, saved -> new Entity(node, saved), OPTIONS);
    } else {
      logs.keepSaved(KIND, Long.class, Lineage.NOTHING, saved -> new Entity(node, saved), OPTIONS);
    }
  }

  private final class Entity implements Behavior<Order> {
    private final WholeNode node;
    private final Saved<Long> saved;
    private final Lineage lineage;
    private final Tenure tenure;

    /** The value that its state stands for while that is empty. */
    private long ifEmpty;

    Entity(WholeNode node, Saved<Long> saved) {
      this.node = node;
      this.saved = saved;
      lineage = lineages.get(Integer.parseInt(saved.id()));
      Caller.act(saved::get); // Ends a run whose lease has run out while it loaded.
      long now = simulation.now();
      ifEmpty = lineage.ofEmptyState();
      tenure = new Tenure(node.toString(), now, now, value());
      simulation.guard(() -> lineage.onOpened(node.toString(), now, value()));
      simulation.count("states loaded");
    }

    @Override
    public void onMessage(Context<Order> self, Order order) {
      switch (order.deed()) {
        case READ -> order.reply().send(value());
        case SAVE -> self.onComplete(save(), order.reply()::send);
        case SAVE_TWICE -> {
          long before = value();
          saved.save(-1L);
          self.onComplete(saveOver(before), order.reply()::send);
        }
        case SAVE_AND_CRASH -> {
          saved.save(-2L);
          throw new IllegalStateException("on purpose");
        }
        case SAVE_AND_BE_KILLED -> {
          self.onComplete(save(), order.reply()::send);
          Pid<Order> pid = self.pid();
          simulation.after(
              Duration.ofNanos(simulation.between(Duration.ofNanos(1000), Duration.ofMillis(20))),
              () -> node.simulated().execute(() -> node.processes().kill(pid)));
        }
        case SAVE_AND_STOP -> {
          save();
          self.stopAndReply(Reason.NORMAL, order.reply(), value());
        }
      }
    }

    @Override
    public void onStop(Context<Order> self, Reason reason) {
      if (simulation.random().nextBoolean()) {
        save();
      }
    }

    private long value() {
      return saved.get() == Lineage.NOTHING ? ifEmpty : saved.get();
    }

    private CompletableFuture<Long> save() {
      return saveOver(value());
    }

    private CompletableFuture<Long> saveOver(long replaced) {
      long value = ++lastValue;
      long now = simulation.now();
      CompletableFuture<Long> done;
      if (holdsNotes && replaced != ifEmpty && simulation.random().nextInt(4) > 0) {
        simulation.guard(() -> lineage.onProposedAsEmpty(tenure, replaced, value));
        done = saved.clear().thenApply(_ -> value);
        ifEmpty = value;
      } else {
        simulation.guard(() -> lineage.onProposed(tenure, replaced, value));
        done = saved.save(value);
      }
      done.thenRun(
          () -> {
            simulation.count("saves");
            simulation.guard(() -> lineage.onAcknowledged(tenure, value, now));
          });
      return done;
    }
  }

  @Override
  public void startLoad() {
    cluster.startLoad();
    disks.start();
    simulation.every(Duration.ofMillis(100), this::act);
  }

  private void act() {
    if (healed || simulation.nodes().isEmpty()) {
      return;
    }
    double draw = simulation.random().nextDouble();
    int id = (int) (ENTITIES * draw * draw);
    SimulatedNode node = simulation.pick(simulation.nodes());
    Kept<Order> entity = WholeNode.of(node).kept(KIND, "" + id);
    if (holdsNotes) {
      peek(simulation.pick(simulation.nodes()), simulation.random().nextInt(ENTITIES));
    }
    switch (simulation.random().nextInt(20)) {
      case 0, 1 -> node.execute(() -> entity.moveTo(node.id().name()));
      case 2 -> node.execute(entity::stop);
      case 3, 4, 5, 6 -> call(node, id, simulation.pick(List.of(Deed.values())), _ -> {});
      default -> call(node, id, simulation.pick(List.of(Deed.READ, Deed.SAVE)), _ -> {});
    }
  }

  private void peek(SimulatedNode node, int id) {
    long began = simulation.now();
    Consumer<Boolean> judge =
        isEmpty -> {
          simulation.count(isEmpty ? "peeks that found no notes" : "peeks that were not sure");
          if (isEmpty) { // A future would swallow the violation.
            simulation.after(
                Duration.ZERO, () -> simulation.guard(() -> lineages.get(id).onPeekedEmpty(began)));
          }
        };
    node.execute(() -> node.part(LogService.class).hasNoNotes(KIND, "" + id).thenAccept(judge));
  }

  private void call(SimulatedNode node, int id, Deed deed, Consumer<Boolean> then) {
    WholeNode whole = WholeNode.of(node);
    Kept<Order> entity = whole.kept(KIND, "" + id);
    long began = simulation.now();
    Script<Void> caller =
        _ -> {
          try {
            long value = entity.<Long>call(reply -> new Order(deed, reply), TIMEOUT);
            simulation.count("replies");
            simulation.guard(() -> lineages.get(id).onRead(began, value));
            then.accept(true);
          } catch (CallFailedException _) {
            then.accept(false);
          }
        };
    node.execute(() -> whole.processes().spawn(caller));
  }

  @Override
  public void onHealed() {
    healed = true;
    unproven.set(0, ENTITIES);
    disks.onHealed();
    cluster.onHealed();
  }

  @Override
  public void checkProgress() {
    cluster.checkProgress();
    for (int id : unproven.stream().filter(id -> !beingProved.get(id)).toArray()) {
      beingProved.set(id);
      simulation.after(TIMEOUT, () -> beingProved.clear(id));
      call(
          simulation.pick(simulation.nodes()),
          id,
          Deed.SAVE,
          done -> unproven.set(id, unproven.get(id) && !done));
    }
    check(unproven.isEmpty(), "the savers %s cannot save", unproven);
  }

  @Override
  public void boot(SimulatedNode node) {
    disks.onBoot(node);
    cluster.boot(node);
  }

  @Override
  public void onCrash(SimulatedNode node) {
    cluster.onCrash(node);
  }

  @Override
  public void checkSafety() {
    cluster.checkSafety();
  }

  @Override
  public Duration patience() {
    return cluster.patience();
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return cluster.mayLoseDisk(machine);
  }

  @Override
  public void drain(SimulatedNode node) {
    cluster.drain(node);
  }
}
