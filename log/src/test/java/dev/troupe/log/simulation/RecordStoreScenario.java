package dev.troupe.log.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import dev.troupe.log.SavedStateException;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.simulation.Lineage.Tenure;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Any node reads and writes records without an entity. Writers compete, dawdle between their
 * promise and their commit, and give up. What is read and acknowledged must fit one {@link Lineage}
 * for each record, no commit may pass a later promise, and a listing must have every record. In the
 * end one more commit must settle each.
 */
public final class RecordStoreScenario implements Scenario {
  private static final int BUSY_RECORDS = 6;
  private static final Duration BETWEEN_PROOFS = Duration.ofSeconds(16);

  private record Installed(RecordStore<Long> store) {}

  private static final class Observed {
    final String id;
    final Lineage lineage;
    boolean exists;

    /** When the latest of the promises that were given had been asked for. */
    long fencedAt = -1;

    Observed(Simulation simulation, int number) {
      id = "r" + number;
      lineage = new Lineage(simulation, id);
    }
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final DiskFaults disks;
  private final LogSettings settings;
  private final List<Observed> records = new ArrayList<>();
  private final BitSet unproven = new BitSet();
  private final BitSet beingProved = new BitSet();
  private long lastValue = Lineage.NOTHING;
  private boolean healed;

  /** For one simulation, in half of which silent nodes are soon removed. */
  public RecordStoreScenario(Simulation simulation) {
    this.simulation = simulation;
    settings = SavingNode.anySettings(simulation);
    disks = new DiskFaults(simulation);
    Duration repairAfter = Duration.ofSeconds(simulation.random().nextBoolean() ? 10 : 600);
    cluster = new SimulatedCluster(simulation, repairAfter, this::declare);
    cluster.losesDisksOnlyIf(disks::mayLose);
    while (records.size() < BUSY_RECORDS) {
      addRecord();
    }
  }

  private void declare(WholeNode node) {
    var logs = SavingNode.install(simulation, node, settings);
    node.simulated().attach(new Installed(logs.recordStore("tally", Long.class, Lineage.NOTHING)));
  }

  private void addRecord() {
    records.add(new Observed(simulation, records.size()));
  }

  @Override
  public void startLoad() {
    cluster.startLoad();
    disks.start();
    simulation.every(Duration.ofMillis(40), this::act);
  }

  private void act() {
    if (healed || simulation.nodes().isEmpty()) {
      return;
    }
    SimulatedNode node = simulation.pick(simulation.nodes());
    Observed record =
        simulation.pick(
            simulation.random().nextInt(4) == 0
                ? records
                : records.subList(records.size() - BUSY_RECORDS, records.size()));
    switch (simulation.random().nextInt(100)) {
      case 0 -> addRecord();
      case 1, 2 -> node.execute(() -> list(node, record));
      default ->
          node.execute(
              simulation.random().nextInt(3) == 0
                  ? () -> promise(node, record, it -> use(node, record, it))
                  : () -> read(node, record, () -> {}));
    }
  }

  private record Held(RecordPromise<Long> promise, Tenure tenure) {}

  private void read(SimulatedNode node, Observed record, Runnable ifSettled) {
    long began = simulation.now();
    ifDone(
        storeOf(node).read(record.id),
        found -> {
          if (found instanceof RecordRead.Settled<Long>(Long value, long _)) {
            simulation.count("settled reads");
            record.lineage.onRead(began, value);
            ifSettled.run();
          } else {
            simulation.count("unsettled reads");
          }
        });
  }

  private void list(SimulatedNode node, Observed record) {
    boolean isOwed = record.exists;
    RecordStore<Long> store = storeOf(node);
    ifDone(
        store.ids(store.shardOf(record.id)),
        ids -> {
          simulation.count("listings");
          check(!isOwed || ids.contains(record.id), "%s is not among %s", record.id, ids);
        });
  }

  private void promise(SimulatedNode node, Observed record, Consumer<Held> then) {
    long began = simulation.now();
    ifDone(
        storeOf(node).promise(record.id),
        promise -> {
          record.fencedAt = Math.max(record.fencedAt, began);
          var tenure = new Tenure(node.toString(), began, simulation.now(), promise.value());
          then.accept(new Held(promise, tenure));
        });
  }

  private void use(SimulatedNode node, Observed record, Held held) {
    long found = held.promise().value();
    Runnable write =
        switch (simulation.random().nextInt(10)) {
          case 0 -> () -> simulation.count("abandoned promises");
          case 1, 2 -> () -> commit(record, held, found, found, () -> {});
          case 3 ->
              () -> {
                long first = ++lastValue;
                commit(
                    record,
                    held,
                    found,
                    first,
                    () -> commit(record, held, first, ++lastValue, () -> {}));
              };
          default -> () -> commit(record, held, found, ++lastValue, () -> {});
        };
    Duration longest = Duration.ofMillis(simulation.pick(List.of(1, 1, 1, 50, 3000)));
    simulation.after(
        Duration.ofNanos(simulation.between(Duration.ofNanos(1000), longest)),
        () -> node.execute(write));
  }

  private void commit(Observed record, Held held, long replaced, long value, Runnable then) {
    boolean isFenced = record.fencedAt > held.tenure().opened();
    if (value != replaced) {
      record.lineage.onProposed(held.tenure(), replaced, value);
    }
    try {
      ifDone(
          held.promise().commit(value),
          commit -> {
            simulation.count(commit.hasThreeCopies() ? "commits" : "commits on two disks");
            check(
                !isFenced, "%s: %s has committed after a later promise", record.id, held.tenure());
            record.lineage.onRead(held.tenure().began(), value);
            record.exists |= value != Lineage.NOTHING;
            then.run();
          });
    } catch (SavedStateException _) {
      simulation.count("commits in too small a cluster");
    }
  }

  /** A future would swallow a violation. */
  private <T> void ifDone(CompletableFuture<T> future, Consumer<T> judge) {
    var _ = future.thenAccept(result -> simulation.guard(() -> judge.accept(result)));
  }

  private static RecordStore<Long> storeOf(SimulatedNode node) {
    return node.part(Installed.class).store();
  }

  @Override
  public void onHealed() {
    healed = true;
    unproven.set(0, records.size());
    disks.onHealed();
    cluster.onHealed();
  }

  @Override
  public void checkProgress() {
    cluster.checkProgress();
    for (int number : unproven.stream().filter(it -> !beingProved.get(it)).toArray()) {
      beingProved.set(number);
      simulation.after(BETWEEN_PROOFS, () -> beingProved.clear(number));
      SimulatedNode node = simulation.pick(simulation.nodes());
      Observed record = records.get(number);
      Runnable read = () -> read(node, record, () -> unproven.clear(number));
      Runnable readSoon = () -> simulation.after(Duration.ofSeconds(1), () -> node.execute(read));
      node.execute(
          () ->
              promise(
                  node,
                  record,
                  it -> commit(record, it, it.promise().value(), ++lastValue, readSoon)));
    }
    check(unproven.isEmpty(), "the records %s cannot be written and read", unproven);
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
