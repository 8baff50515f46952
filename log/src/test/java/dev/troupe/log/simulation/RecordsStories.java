package dev.troupe.log.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.runtime.DurableKind;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.Records;
import dev.troupe.log.runtime.Tip;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** One log on simulated nodes, for tests of chosen faults. Each record holds a new number. */
abstract class RecordsStories {
  static final String ID = "lobby";
  static final long START = 1000;

  final Simulation simulation;
  final SlowLink link;
  SimulatedCluster cluster;
  String clusterName = "first";
  long budgetBytes = Long.MAX_VALUE;
  Duration keptFor = ofDays(1);
  Duration keysFor = Duration.ZERO;
  long keptBytes = Long.MAX_VALUE;
  int recordBytes = Long.BYTES;
  long lastNumber;
  ObjLongConsumer<String> onAcknowledged = (_, _) -> {};

  /** By how much each machine's time of day is ahead. */
  final Map<Machine, Duration> clockErrors = new HashMap<>();

  Duration betweenSweeps = Duration.ofHours(1);
  Duration abandonedAfter = ofDays(30);

  RecordsStories() {
    this(1);
  }

  RecordsStories(long seed) {
    simulation = new Simulation(seed);
    link = new SlowLink(simulation, Lane.BULK);
    cluster = new SimulatedCluster(simulation, ofMinutes(10), this::declare);
  }

  void start(int nodes) {
    simulation.start(cluster, nodes);
    cluster.awaitReady();
  }

  void declare(WholeNode node) {
    var settings =
        new LogSettings(Group.HOMES, budgetBytes, clusterName, betweenSweeps, abandonedAfter);
    node.simulated()
        .attach(
            SavingNode.install(
                    simulation,
                    node,
                    settings,
                    () -> clockErrors.getOrDefault(node.simulated().machine(), Duration.ZERO),
                    link.under(node.simulated()))
                .durableKind(
                    "room",
                    Long.class,
                    0L,
                    new KeptLimits(
                        keptFor.toMillis(),
                        Math.min(keptBytes, KeptLimits.UNLIMITED),
                        keysFor.toMillis(),
                        false,
                        false,
                        false)));
  }

  static DurableKind<?> kind(Machine machine) {
    return machine.node().part(DurableKind.class);
  }

  HeldLog open(Machine machine, String id) {
    return openAll(machine, List.of(id)).getFirst();
  }

  List<HeldLog> openAll(Machine machine, List<String> ids) {
    List<Hold> holds =
        ids.stream().map(id -> new Hold(this, id, new CompletableFuture<>())).toList();
    List<HeldLog> logs = holds.stream().map(it -> kind(machine).open(it, START, it)).toList();
    holds.forEach(hold -> cluster.await(hold.opened()));
    return logs;
  }

  void post(HeldLog log, int commits, int recordsEach) {
    for (int commit = 0; commit < commits; commit++) {
      long last = log.tip().last() + recordsEach;
      for (int i = 0; i < recordsEach; i++) {
        byte[] payload = ByteBuffer.allocate(recordBytes).putLong(++lastNumber).array();
        log.append(lastNumber, payload, 0, payload.length);
      }
      log.release();
      simulation.runFor(ofMillis(100));
      assertThat(log.tip().last()).isEqualTo(last);
    }
  }

  List<Long> read(Machine machine, Tip tip) {
    List<Long> numbers = new ArrayList<>();
    for (long after = 0; after < tip.last(); ) {
      Records page = cluster.await(kind(machine).read(ID, tip, after, tip.last(), 50_000));
      page.all().forEach(it -> numbers.add(it.payload().asBuffer().getLong()));
      after = page.last();
    }
    return numbers;
  }

  static List<Long> numbers(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }

  List<Machine> seats() {
    View view = simulation.nodes().getLast().view().orElseThrow();
    return view.group(view.shardOf("room/" + ID)).seats().stream()
        .map(simulation::machine)
        .toList();
  }

  private record Hold(RecordsStories story, String id, CompletableFuture<Tip> opened)
      implements Ownership, HeldLog.Listener {
    @Override
    public void onOpened(Tip tip) {
      opened.complete(tip);
    }

    @Override
    public void onAcknowledged(long last) {
      story.onAcknowledged.accept(id, last);
    }

    @Override
    public boolean isValid() {
      return true;
    }

    @Override
    public boolean isLost() {
      return false;
    }

    @Override
    public void onReady() {}

    @Override
    public void beginWrite() {}

    @Override
    public void endWrite() {}

    @Override
    public void giveUp() {}

    @Override
    public void onUnused() {}
  }
}
