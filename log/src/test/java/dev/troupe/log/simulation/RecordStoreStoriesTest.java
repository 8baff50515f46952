package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import dev.troupe.log.RecordCommit;
import dev.troupe.log.RecordFencedException;
import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import dev.troupe.log.Saved;
import dev.troupe.log.SavedStateException;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records without an entity. */
class RecordStoreStoriesTest {
  private static final List<String> IDS = IntStream.range(0, 200).mapToObj(i -> "u" + i).toList();

  private record Installed(RecordStore<String> store) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          ofMinutes(10),
          node ->
              node.simulated()
                  .attach(
                      new Installed(
                          SavingNode.install(simulation, node)
                              .recordStore("motto", String.class, ""))));

  @Test
  void afterAZoneIsLostEveryReadIsSettledAndWritesNothing() {
    start(9);
    writeAll();
    List.of(0, 3, 6).forEach(node -> cluster.machine(node).crash());
    simulation.runFor(ofSeconds(5));
    List<List<SeatEntry>> before = stored();

    var reads = IDS.stream().map(store(1)::read).toList();

    assertThat(reads.stream().map(this::valueOf)).containsExactlyElementsOf(IDS);
    assertThat(stored()).isEqualTo(before);
  }

  @Test
  void aCommitReachesASeatThatIsFarBehindTheMajority() {
    start(5);
    cluster.machine(4).hangDisk(ofSeconds(2));
    String large = "x".repeat(100_000);
    IDS.subList(0, 30).forEach(id -> write(0, id, large));
    simulation.runFor(ofSeconds(4));

    assertThat(LogDisk.of(cluster.machine(4)).entries())
        .filteredOn(entry -> entry.head().state().length() > large.length())
        .hasSize(30);
  }

  /** D2522. */
  @Test
  void readersOfOneRecordShareAReadThatBeganAfterTheyAsked() {
    start(5);
    String large = "x".repeat(200_000);
    write(0, "ada", large);
    simulation.runFor(ofMillis(100));

    var first = IntStream.range(0, 100).mapToObj(_ -> store(1).read("ada")).toList();
    assertThat(first.stream().map(this::valueOf))
        .allSatisfy(it -> assertThat(it).isSameAs(valueOf(first.getFirst())).isEqualTo(large));

    for (int round = 0; round < 20; round++) {
      RecordPromise<String> promise = cluster.await(store(0).promise("ada"));
      cluster.await(promise.commit(large));
      var early = store(1).read("ada");
      simulation.runFor(Duration.ofNanos(100_000L * round));
      cluster.await(promise.commit("round " + round));
      var late = store(1).read("ada");
      if (cluster.await(late) instanceof RecordRead.Settled<String> found) {
        assertThat(found.value()).isEqualTo("round " + round);
      }
      assertThat(early).isDone();
    }
  }

  @Test
  void recordsOfAnySizeAreReadAndPromisedOnceTheirGroupIsBack() {
    start(3);
    List<Integer> sizes = List.of(1, 600, 20_000, 70_000, 3_000_000);
    sizes.forEach(size -> write(0, "r" + size, "x".repeat(size)));
    sizes.forEach(size -> write(0, "p" + size, "x".repeat(size)));
    simulation.runFor(ofMillis(500));
    var cut = simulation.network().isolate(cluster.machine(0));

    var reads = sizes.stream().map(size -> store(0).read("r" + size)).toList();
    var promises = sizes.stream().map(size -> store(0).promise("p" + size)).toList();
    simulation.runFor(ofMillis(1500));
    cut.heal();

    assertThat(reads.stream().map(it -> valueOf(it).length())).containsExactlyElementsOf(sizes);
    assertThat(promises.stream().map(it -> cluster.await(it).value().length()))
        .containsExactlyElementsOf(sizes);
  }

  /** D5. */
  @Test
  void afterALossOfThreeDisksNoRecordIsReadOrPromisedUntilThatIsAccepted() {
    start(5);
    write(0, "ada", "carpe diem");
    List<Machine> lost = simulation.machines().subList(0, 3);
    lost.forEach(Machine::crash);
    lost.forEach(machine -> LogDisk.of(machine).become(Condition.DAMAGED));
    lost.forEach(Machine::start);
    cluster.awaitReady();
    simulation.runFor(ofSeconds(5));

    for (CompletableFuture<?> call : List.of(store(4).read("ada"), store(4).promise("ada"))) {
      assertFailsWith(call, TimeoutException.class);
      assertThat(call.exceptionNow()).hasMessageContaining("bin/troupe accept-loss");
    }
    SavingNode.acceptAnyLoss(simulation);

    assertThat(valueOf(store(4).read("ada"))).isEqualTo("carpe diem");
  }

  @Test
  void aLaterPromiseFencesOffAnEarlierOne() {
    start(5);
    RecordPromise<String> earlier = cluster.await(store(0).promise("ada"));
    write(1, "ada", "later");

    assertFailsWith(earlier.commit("earlier"), RecordFencedException.class);
    assertThatThrownBy(() -> earlier.commit("again").isDone())
        .isInstanceOf(IllegalStateException.class);
    assertThat(valueOf(store(2).read("ada"))).isEqualTo("later");
  }

  @Test
  void aReadIsUnsettledFromAPromiseUntilItsCommit() {
    start(5);
    write(0, "ada", "old");
    RecordPromise<String> promise = cluster.await(store(1).promise("ada"));
    assertThat(cluster.await(store(2).read("ada"))).isInstanceOf(RecordRead.Unsettled.class);

    cluster.await(promise.commit(promise.value()));
    simulation.runFor(ofMillis(100));

    assertThat(valueOf(store(2).read("ada"))).isEqualTo("old");
  }

  /** A merge has one source, so the seat whose disk hangs decides who merges from whom. */
  @ParameterizedTest
  @CsvSource({"0, 2", "1, 1", "2, 1"})
  void aFailedCommitThatAMergeHasSpreadIsNotRead(int last, int heads) {
    start(3);
    write(0, "ada", "old");
    RecordPromise<String> first = cluster.await(store(0).promise("ada"));
    var cut = simulation.network().isolate(cluster.machine(0));
    assertFailsWith(first.commit("failed"), TimeoutException.class);
    RecordPromise<String> second = cluster.await(store(1).promise("ada"));
    cluster.machine(last).hangDisk(ofSeconds(8));
    cut.heal();
    simulation.runFor(ofSeconds(20));
    assertThat(stored().stream().map(entries -> entries.getFirst().head()).distinct())
        .hasSize(heads);

    assertThat(cluster.await(store(2).read("ada"))).isInstanceOf(RecordRead.Unsettled.class);

    cluster.await(second.commit(second.value()));
    simulation.runFor(ofMillis(100));
    assertThat(valueOf(store(2).read("ada"))).isEqualTo("old");
  }

  @Test
  void aGroupOfThreeCommitsOnThreeDisksAndSaysIfItHasOnlyTwo() {
    start(3);
    assertThat(IDS.stream().map(id -> write(0, id, id))).allMatch(RecordCommit::hasThreeCopies);

    cluster.machine(2).hangDisk(ofMinutes(1));
    long began = simulation.now();

    assertThat(IDS.stream().map(id -> write(0, id, "2"))).noneMatch(RecordCommit::hasThreeCopies);
    assertThat(simulation.now() - began).isLessThan(ofSeconds(10).toNanos());
  }

  /** W1672. */
  @Test
  void itWaitsForAThirdDiskThatIsOnlyAMomentLate() {
    start(3);
    IDS.forEach(id -> write(0, id, id));

    cluster.machine(2).hangDisk(ofMillis(300));

    assertThat(IDS.stream().map(id -> write(0, id, "2"))).allMatch(RecordCommit::hasThreeCopies);
  }

  @Test
  void eachRecordIsListedInItsShardUntilItIsDeleted() {
    start(5);
    writeAll();
    write(0, IDS.getFirst(), "");
    simulation.runFor(ofSeconds(1));

    for (int shard = 0; shard < RecordStore.SHARDS; shard++) {
      int wanted = shard;
      assertThat(cluster.await(store(1).ids(shard)))
          .containsExactlyInAnyOrderElementsOf(
              IDS.stream().skip(1).filter(id -> store(1).shardOf(id) == wanted).toList());
    }
    assertThat(valueOf(store(1).read(IDS.getFirst()))).isEmpty();
  }

  @Test
  void theStateOfAFormerKindOfProcessesIsARecordWhoseCommitDropsItsReminders() {
    var isUpgraded = new AtomicBoolean();
    Function<Saved<String>, Behavior<String>> saver =
        saved ->
            (self, motto) -> {
              var _ = saved.remind(self, "again", ofMinutes(60), motto);
              var _ = saved.save(motto);
            };
    var changing =
        new SimulatedCluster(
            simulation,
            ofMinutes(10),
            node -> {
              LogService logs = SavingNode.install(simulation, node);
              if (isUpgraded.get()) {
                node.simulated().attach(new Installed(logs.recordStore("motto", String.class, "")));
              } else {
                logs.keepWithNotes("motto", String.class, "", saver, KeepAliveOptions.DEFAULT);
              }
            });
    simulation.start(changing, 3);
    changing.awaitReady();
    changing.machine(0).node().execute(() -> changing.node(0).kept("motto", "ada").send("old"));
    simulation.runFor(ofSeconds(3));
    assertThat(LogDisk.of(simulation.machine(0)).reminders()).hasSize(1);

    isUpgraded.set(true);
    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(20));
    RecordPromise<String> promise = changing.await(store(0).promise("ada"));
    changing.await(promise.commit(""));
    simulation.runFor(ofSeconds(1));

    assertThat(promise.value()).isEqualTo("old");
    assertThat(LogDisk.of(simulation.machine(0)).reminders()).isEmpty();
  }

  @Test
  void aReadWithoutAMajorityTimesOut() {
    start(3);
    simulation.network().isolate(cluster.machine(0));

    assertFailsWith(store(0).read("ada"), TimeoutException.class);
  }

  @Test
  void aCancelledPromiseIsNeverSent() {
    start(3);
    IDS.forEach(id -> store(0).promise(id).cancel(false));
    simulation.runFor(ofSeconds(1));

    assertThat(stored()).allMatch(List::isEmpty);
  }

  @Test
  void readsBeyondTheBoundAreRefusedAndCancelledOnesMakeRoom() {
    start(3);
    var open = IntStream.range(0, RecordStore.MAX_OPEN).mapToObj(_ -> store(0).read("a")).toList();
    assertFailsWith(store(0).read("ada"), RejectedExecutionException.class);

    open.forEach(read -> read.cancel(false));
    write(0, "ada", "a write has room");
    simulation.runFor(ofSeconds(1));

    assertThat(valueOf(store(0).read("ada"))).isEqualTo("a write has room");
  }

  /** D2663. Their streams stay, so the writer's node keeps for them what their windows refuse. */
  @Test
  void commitsBesideTwoHungDisksReachTheHomesThoughTheirWriterDiesFirst() {
    start(5);
    List.of(1, 4).forEach(node -> cluster.machine(node).hangDisk(ofSeconds(12)));
    String large = "x".repeat(100_000);
    List<String> ids = IDS.subList(0, 30);
    ids.forEach(id -> write(0, id, large));

    cluster.machine(0).crash();
    simulation.runFor(ofSeconds(30));

    View view = cluster.machine(2).node().view().orElseThrow();
    for (String id : ids) {
      String name = "motto/" + id;
      assertThat(view.group(view.shardOf(name)).homes())
          .map(home -> LogDisk.of(simulation.machine(home)).entry(name, view.groups().size()))
          .allMatch(entry -> entry.head().state().length() > large.length(), "has " + id);
    }
  }

  @Test
  void badInputIsRefusedAndChangesNothing() {
    start(3);
    RecordPromise<String> promise = cluster.await(store(0).promise("ada"));
    LogService logs = cluster.machine(0).node().part(LogService.class);

    assertThatThrownBy(() -> promise.commit("x".repeat(RecordStore.MAX_BYTES)).isDone())
        .isInstanceOf(SavedStateException.class);
    assertThatThrownBy(() -> store(0).read("\uD800").isDone()).hasMessageContaining("Unicode");
    assertThatThrownBy(() -> logs.recordStore("a/b", String.class, ""))
        .hasMessageContaining("slash");
    assertThatThrownBy(() -> logs.keepSaved("motto", String.class, "", _ -> (_, _) -> {}))
        .hasMessageContaining("another name");

    String largest = "x".repeat(RecordStore.MAX_BYTES - 16);
    cluster.await(promise.commit(largest));
    simulation.runFor(ofSeconds(1));
    assertThat(valueOf(store(1).read("ada"))).hasSameSizeAs(largest);
  }

  private void start(int nodes) {
    simulation.start(cluster, nodes);
    cluster.awaitReady();
    simulation.runFor(ofSeconds(2));
  }

  private RecordStore<String> store(int node) {
    return cluster.machine(node).node().part(Installed.class).store();
  }

  private RecordCommit write(int node, String id, String value) {
    return cluster.await(store(node).promise(id).thenCompose(promise -> promise.commit(value)));
  }

  private void writeAll() {
    IDS.forEach(id -> write(0, id, id));
    simulation.runFor(ofMillis(100));
  }

  private String valueOf(CompletableFuture<RecordRead<String>> read) {
    return switch (cluster.await(read)) {
      case RecordRead.Settled<String> settled -> settled.value();
      case RecordRead.Unsettled<String> _ -> throw new AssertionError("The read is unsettled");
    };
  }

  private void assertFailsWith(CompletableFuture<?> call, Class<? extends Exception> type) {
    simulation.runUntil(ofSeconds(6), call::isDone);
    assertThat(call.exceptionNow()).isInstanceOf(type);
  }

  private List<List<SeatEntry>> stored() {
    return simulation.machines().stream()
        .filter(Machine::isRunning)
        .map(machine -> LogDisk.of(machine).entries())
        .toList();
  }
}
