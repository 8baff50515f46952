package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Fences must outlast every late write of their entity, and must drop nobody else's. */
class LateWritesTest {
  private static final String KIND = "user";
  private static final int OLD = 1;
  private static final int NEW = 2;

  /** Has the entity make the write of that number. */
  record Make(int number) {}

  private record Order(Function<State, Write> write, CompletableFuture<Write> made) {}

  private final List<Order> orders = new ArrayList<>();
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          ofSeconds(60),
          node -> {
            node.cluster().register(Make.class);
            node.names().keepAlive(KIND, _ -> entity(node.state()));
          });

  /** S9. The members remember a removed node only in memory. */
  @Test
  void anAddOnARemovedNodesDiskDoesNotUndoARemoveAfterARollingRestart() {
    assertThatTheLateAddWasSetAside(afterARemovedNodeReturns(true, ofSeconds(30)));
  }

  @Test
  void norDoesItAfterMoreThanAnHour() {
    assertThatTheLateAddWasSetAside(afterARemovedNodeReturns(false, Duration.ofMinutes(61)));
  }

  /** S9. No fence is given up to make room. */
  @Test
  void norDoesItAfterMoreThanAnHourAndThousandsOfOtherRemovals() {
    Damage cut = strandAnAdd();
    cluster.machine(OLD).crash();
    cut.heal();
    acknowledged(NEW, state -> rooms(state).remove("left"));
    for (int part = 0; part < 9; part++) {
      String prefix = part + "/";
      acknowledged(
          NEW,
          state ->
              IntStream.range(0, 1_000)
                  .mapToObj(room -> rooms(state).remove(prefix + room))
                  .toList()
                  .getLast());
    }
    simulation.runFor(Duration.ofMinutes(63));
    cluster.machine(OLD).start();

    assertThatTheLateAddWasSetAside(settledRooms());
  }

  @Test
  void control_norDoesItWithoutTheRollingRestart() {
    assertThatTheLateAddWasSetAside(afterARemovedNodeReturns(false, ofSeconds(120)));
  }

  /** S10. As when a volume is not mounted at one start, and is at the next. */
  @Test
  void anAddOnADiskThatComesBackAfterAnEmptyOneDoesNotUndoARemove() {
    assertThatTheLateAddWasSetAside(afterItsDiskReturns(true));
  }

  @Test
  void control_norDoesItIfTheNodeStayedAwayMeanwhile() {
    assertThat(afterItsDiskReturns(false)).containsOnly("first", "kept");
  }

  /** S10. The others have heard of the folder since its snapshot, so they know it to be older. */
  @Test
  void norDoesItIfItsFolderWasRolledBackToAnOlderSnapshotAndThenForwardAgain() {
    assertThatTheLateAddWasSetAside(afterARollback(ofSeconds(7), false));
  }

  @Test
  void norIfTheNodeRestartedOnTheOlderContentInBetween() {
    assertThatTheLateAddWasSetAside(afterARollback(ofSeconds(7), true));
  }

  /** S10. Nobody has heard anything of the node that its snapshot lacks. */
  @Test
  void norDoesItIfItsFolderWasRolledBackInPlaceAndThenForwardAgain() {
    assertThatTheLateAddWasSetAside(afterARollback(Duration.ZERO, false));
  }

  /** S3. The entity's add takes the place of the other writer's row, and its fence drops that. */
  @Test
  void anotherWritersAcknowledgedAddWinsEvenIfTheEntityAddedTheSameElement() {
    assertThat(afterAnotherWriterAdds(true)).containsOnly("first", "invited");
  }

  @Test
  void control_itWinsIfTheEntityDidNot() {
    assertThat(afterAnotherWriterAdds(false)).containsOnly("first", "invited");
  }

  /** It was never acknowledged, and its disk has come back from before the horizon. */
  private void assertThatTheLateAddWasSetAside(Set<String> rooms) {
    assertThat(rooms).containsOnly("first");
    assertThat(cluster.node(OLD).state.hasStaleStore()).isTrue();
  }

  private Set<String> afterARemovedNodeReturns(boolean rollingRestart, Duration later) {
    Damage cut = strandAnAdd();
    cluster.machine(OLD).crash();
    cut.heal();
    acknowledged(NEW, state -> rooms(state).remove("left"));
    simulation.runUntil(ofSeconds(120), () -> !isMember("n1"));
    simulation.runFor(ofSeconds(20));

    for (int index : rollingRestart ? List.of(0, 2, 3, 4) : List.<Integer>of()) {
      cluster.machine(index).kill();
      cluster.machine(index).start();
      simulation.runFor(ofSeconds(15));
    }
    simulation.runFor(later);
    cluster.machine(OLD).start();

    return settledRooms();
  }

  private Set<String> afterARollback(Duration fromSnapshotToCut, boolean restarts) {
    start(5);
    Machine old = cluster.machine(OLD);
    old.backUpDisk();
    simulation.runFor(fromSnapshotToCut);
    Damage cut = strandAnAddOfTheRunningEntity();
    old.kill();
    cut.heal();
    acknowledged(NEW, state -> rooms(state).remove("left"));
    old.swapDiskWithBackup();
    old.start();
    simulation.runFor(ofSeconds(40));
    if (restarts) {
      old.kill();
      old.start();
      simulation.runFor(ofSeconds(40));
    }
    old.kill();
    old.swapDiskWithBackup();
    old.start();

    return settledRooms();
  }

  private Set<String> afterItsDiskReturns(boolean runsOnAnEmptyOne) {
    Damage cut = strandAnAdd();
    Machine old = cluster.machine(OLD);
    old.kill();
    old.backUpDisk();
    cut.heal();
    acknowledged(NEW, state -> rooms(state).remove("left"));
    if (runsOnAnEmptyOne) {
      old.emptyDisk();
      old.start();
    }
    simulation.runFor(ofSeconds(40));
    if (runsOnAnEmptyOne) {
      old.kill();
    }
    old.restoreOldDisk();
    old.start();

    return settledRooms();
  }

  /** The cut leaves the entity's node with two others, so both adds are acknowledged. */
  private Set<String> afterAnotherWriterAdds(boolean entityAddsToo) {
    start(7);
    List<String> homes = cluster.node(0).state().homes("rooms");
    var side = new ArrayList<>(List.of(cluster.machine(OLD)));
    simulation.machines().stream()
        .filter(it -> it.index() != OLD && it.index() != NEW && !homes.contains(it.name()))
        .limit(2)
        .forEach(side::add);
    Damage cut = simulation.network().isolate(side.toArray(Machine[]::new));
    Write invitation = rooms(cluster.node(OLD).state()).add("invited");
    simulation.runFor(Duration.ofMillis(50));
    if (entityAddsToo) {
      cluster.await(make(OLD, state -> rooms(state).add("invited")));
    }
    cluster.await(invitation);
    simulation.runFor(ofSeconds(8));

    acknowledged(NEW, state -> rooms(state).remove("invited"));
    cut.heal();

    return settledRooms();
  }

  private void start(int nodes) {
    simulation.start(cluster, nodes);
    cluster.awaitReady();
    cluster.await(ada(OLD).start(Placement.NEAR_CALLER));
    acknowledged(OLD, state -> rooms(state).add("first"));
  }

  /** Cuts the entity's node off with a write on its disk alone, until the name has moved on. */
  private Damage strandAnAdd() {
    start(5);
    return strandAnAddOfTheRunningEntity();
  }

  private Damage strandAnAddOfTheRunningEntity() {
    Damage cut = simulation.network().isolate(cluster.machine(OLD));
    Write add = make(OLD, state -> rooms(state).addAll(List.of("left", "kept")));
    assertThat(cluster.await(add.outcome())).isInstanceOf(WriteOutcome.Unknown.class);
    simulation.runFor(ofSeconds(2));
    return cut;
  }

  private boolean isMember(String name) {
    return cluster.node(0).simulated().view().orElseThrow().members().containsKey(name);
  }

  private Set<String> settledRooms() {
    cluster.awaitReady();
    simulation.runFor(ofSeconds(8));
    return cluster.await(rooms(cluster.node(0).state()).read());
  }

  private void acknowledged(int from, Function<State, Write> write) {
    cluster.await(make(from, write.andThen(made -> made.retrying(ofSeconds(20)))));
  }

  private Write make(int from, Function<State, Write> write) {
    var order = new Order(write, new CompletableFuture<>());
    orders.add(order);
    cluster.await(ada(from).reach()).send(new Make(orders.size() - 1));
    return cluster.await(order.made);
  }

  private Kept<Make> ada(int seenFrom) {
    return cluster.node(seenFrom).kept(KIND, "ada");
  }

  private Behavior<Make> entity(State state) {
    return (_, make) -> {
      Order order = orders.get(make.number());
      order.made.complete(order.write.apply(state));
    };
  }

  private static SharedSet<String> rooms(State state) {
    return state.set("rooms", String.class);
  }
}
