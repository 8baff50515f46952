package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.Saved;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Reason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** S810. The disks need far longer for all entities' values than one commit may take. */
class OverloadStoriesTest {
  private static final int ENTITIES = 600;
  private static final int VALUE_BYTES = 50_000;
  private static final int BYTES_A_SECOND = 1_500_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), this::declare);
  private int loaded;
  private int confirmed;

  /** That of a node with a heap of 4 GiB, on which a burst waits in memory to be sealed. */
  private long memoryBytes = 512 << 20;

  private int bytesASecond = BYTES_A_SECOND;

  @Test
  void aBurstOfSavesCostsNoEntityItsName() {
    start();
    List<CompletableFuture<Reason>> ends = sendToAll(0);
    simulation.runFor(ofSeconds(5));
    limitDisks();
    confirmed = 0;
    var _ = sendToAll(VALUE_BYTES);
    simulation.runFor(ofSeconds(60));

    assertThat(ends).noneMatch(CompletableFuture::isDone);
    assertThat(confirmed).isEqualTo(ENTITIES);

    assertThat(loaded).isZero();
  }

  /** Each save is then written twice at once, so this disk stores them as fast as the others. */
  @Test
  void norDoesItWhileCommitsWaitForRoomInMemory() {
    memoryBytes = 0;
    bytesASecond = 2 * BYTES_A_SECOND;
    aBurstOfSavesCostsNoEntityItsName();
  }

  /** D1670. */
  @Test
  void norDoesItIfTheirDisksAreAsSlowAsTheOthers() {
    memoryBytes = 16 << 10;
    aBurstOfSavesCostsNoEntityItsName();
  }

  @Test
  void eachEntityThatHungDisksHaveCostItsNameIsStartedAgainOnce() {
    start();
    List<CompletableFuture<Reason>> ends = sendToAll(0);
    simulation.runFor(ofSeconds(5));
    limitDisks();
    simulation.machines().forEach(machine -> machine.hangDisk(ofSeconds(7)));

    var _ = sendToAll(VALUE_BYTES);
    simulation.runFor(ofSeconds(60));

    long died = ends.stream().filter(CompletableFuture::isDone).count();
    assertThat(died).isGreaterThan(ENTITIES / 2);
    assertThat(loaded).isEqualTo(died);
  }

  @Test
  void entitiesThatStartAllAtOnceWaitForTheirTurnsAndDoNotStopAnothersSaves() {
    start();
    IntStream.range(0, ENTITIES).forEach(id -> cluster.await(document(id).stop()));
    Kept<Integer> bystander = document(ENTITIES);
    cluster.await(bystander.sendTracked(0));
    simulation.runFor(ofSeconds(5));
    limitDisks();
    confirmed = 0;

    List<CompletableFuture<Reason>> ends = sendToAll(0);
    for (int save = 0; save < 12; save++) {
      bystander.send(10);
      simulation.runFor(ofSeconds(5));
    }

    assertThat(confirmed).isEqualTo(12);
    assertThat(loaded).isEqualTo(ENTITIES);
    assertThat(ends).noneMatch(CompletableFuture::isDone);
  }

  private void start() {
    simulation.start(cluster, 3);
    simulation.machines().forEach(machine -> LogDisk.of(machine).setMemoryBytes(memoryBytes));
    cluster.awaitReady();
    var _ = sendToAll(VALUE_BYTES);
    simulation.runFor(ofSeconds(10));
    assertThat(confirmed).isEqualTo(ENTITIES);
  }

  private void limitDisks() {
    simulation.machines().forEach(machine -> LogDisk.limit(machine, bytesASecond));
  }

  /** Returns the ends of the processes that get it. */
  private List<CompletableFuture<Reason>> sendToAll(int size) {
    var sent = IntStream.range(0, ENTITIES).mapToObj(id -> document(id).sendTracked(size)).toList();
    return sent.stream()
        .map(pid -> cluster.node(0).processes().whenDown(cluster.await(pid)))
        .toList();
  }

  private Kept<Integer> document(int id) {
    return cluster.node(0).kept("document", Integer.toString(id));
  }

  private void declare(WholeNode node) {
    SavingNode.install(simulation, node).keepSaved("document", Bytes.class, Bytes.EMPTY, this::run);
  }

  /** It saves as many bytes as it is told, if any. */
  private Behavior<Integer> run(Saved<Bytes> value) {
    loaded += value.get().length() > 0 ? 1 : 0;
    return (self, size) -> {
      if (size > 0) {
        self.onComplete(value.save(Bytes.copyOf(new byte[size])), _ -> confirmed++);
      }
    };
  }
}
