package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.simulation.SimulatedStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an entity has written never takes effect after its successor's acknowledged writes. */
class EntityWritesTest {
  private static final String KIND = "user";
  private static final int OLD = 1;

  /** Has the entity make the write of that number, and then perhaps stop. */
  record Make(int number, boolean thenStop) {}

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

  EntityWritesTest() {
    simulation.start(cluster, 5);
    cluster.awaitReady();
    cluster.await(ada(OLD).start(Placement.NEAR_CALLER));
    acknowledged(OLD, state -> rooms(state).add("first"));
  }

  @Test
  void aMoveWaitsForAQueuedRemoveSoThatItCannotUndoTheSuccessorsAdd() {
    cluster.node(OLD).simulated().holdUp("state", ofSeconds(2));
    Write leave = make(OLD, state -> rooms(state).remove("first"));

    cluster.await(ada(OLD).moveTo("n2"));
    acknowledged(2, state -> rooms(state).add("first"));

    assertThat(cluster.await(leave.outcome())).isInstanceOf(WriteOutcome.Acknowledged.class);
    assertThat(cluster.await(rooms(settled()).read())).containsOnly("first");
  }

  @Test
  void aRemoveThatOutlivesItsEntitysNameIsRefusedAndCannotBeRetried() {
    Damage cut = isolateOld();
    simulation.runFor(ofMillis(2_000));
    cluster.node(OLD).simulated().holdUp("state", ofMillis(3_800));
    Write leave = make(OLD, state -> rooms(state).remove("first").retrying(ofSeconds(30)));
    simulation.runFor(ofMillis(1_500));

    acknowledged(2, state -> rooms(state).add("first"));
    cut.heal();

    assertThat(cluster.await(leave.outcome())).isInstanceOf(WriteOutcome.Refused.class);
    assertThat(cluster.await(rooms(settled()).read())).containsOnly("first");
  }

  @Test
  void anAddFromBeyondACutDoesNotUndoTheSuccessorsRemoveEvenForAMoment() {
    var shown = new ArrayList<String>();
    for (int node : List.of(0, 2, 3, 4)) {
      rooms(cluster.node(node).state()).subscribe(change -> shown.addAll(change.added()));
    }
    Damage cut = strand(state -> rooms(state).addAll(List.of("left", "kept")));

    acknowledged(2, state -> rooms(state).remove("left"));
    simulation.runFor(ofSeconds(30));
    cut.heal();

    assertThat(cluster.await(rooms(settled()).read())).containsOnly("first", "kept");
    assertThat(shown).contains("kept").doesNotContain("left");
  }

  /** The horizon has passed that disk, so no part of its unconfirmed add is merged. */
  @Test
  void anAddOnTheDiskOfANodeThatWasRemovedDoesNotUndoARemoveThatCameLongAfter() {
    Damage cut = strand(state -> rooms(state).addAll(List.of("left", "kept")));
    cluster.machine(OLD).crash();
    cut.heal();
    simulation.runUntil(ofSeconds(120), () -> !isMember("n1"));

    acknowledged(2, state -> rooms(state).remove("left"));
    simulation.runFor(ofSeconds(40));
    cluster.machine(OLD).start();

    assertThat(cluster.await(rooms(settled()).read())).containsOnly("first");
  }

  /** After 90 s the old node has been removed, and after 6 s it has not. */
  @ParameterizedTest
  @CsvSource({"6, false", "6, true", "90, false", "90, true"})
  void anAddThatAReplacedNodeHandsOverDoesNotUndoARemove(int seconds, boolean fromSnapshot) {
    Damage cut = strand(state -> rooms(state).addAll(List.of("left", "kept")));
    Machine old = cluster.machine(OLD);
    simulation.runFor(ofSeconds(seconds));
    Machine successor = simulation.replace(old);
    if (fromSnapshot) {
      successor.restoreSnapshotOf(old);
      SimulatedStorage.of(successor).setAside();
    }
    successor.start();

    acknowledged(2, state -> rooms(state).remove("left"));
    simulation.runFor(ofSeconds(60));
    cut.heal();

    assertThat(cluster.await(rooms(settled()).read())).containsOnly("first");
  }

  @Test
  void norDoesOneOnAReplacedMachinesDiskThatComesBackAsTheMembers() {
    Damage cut = strand(state -> rooms(state).addAll(List.of("left", "kept")));
    Machine old = cluster.machine(OLD);
    Machine successor = simulation.replace(old);
    successor.start();
    acknowledged(2, state -> rooms(state).remove("left"));
    simulation.runFor(ofSeconds(60));

    old.retire();
    cut.heal();
    successor.kill();
    successor.restoreSnapshotOf(old);
    successor.start();

    assertThat(cluster.await(rooms(settled()).read())).containsOnly("first");
  }

  @Test
  void aRegistersLateValueDoesNotJoinTheSuccessors() {
    Damage cut = strand(state -> status(state).set("old"));

    acknowledged(2, state -> status(state).set("new"));
    cut.heal();

    assertThat(cluster.await(status(settled()).read())).containsOnly("new");
  }

  @Test
  void aLateWriteWithinAMapsEntryOrADeletedKeyDoesNotBringItBack() {
    Damage cut = isolateOld();
    var _ = make(OLD, state -> drafts(state).at("gone").add("text"));
    var _ = make(OLD, state -> drafts(state).at("kept").add("text"));
    var _ = make(OLD, state -> rooms(state).add("late"));
    simulation.runFor(ofSeconds(6));

    acknowledged(2, state -> drafts(state).remove("gone"));
    acknowledged(2, state -> state.delete("rooms"));
    cut.heal();

    assertThat(cluster.await(drafts(settled()).read())).containsOnlyKeys("kept");
    assertThat(cluster.await(rooms(settled()).read())).isEmpty();
  }

  @Test
  void anotherWritersConcurrentAddStillWins() {
    Damage cut = isolateOld();
    var _ = rooms(cluster.node(OLD).state()).add("invited");
    simulation.runFor(ofSeconds(6));

    acknowledged(2, state -> rooms(state).remove("invited"));
    cut.heal();

    assertThat(cluster.await(rooms(settled()).read())).containsOnly("first", "invited");
  }

  @Test
  void aWriteThatNobodyWaitsForIsMadeAlthoughItsEntityStopsAtOnce() {
    cluster.await(ada(OLD).moveTo("n2"));

    Write last = make(2, state -> rooms(state).remove("first"), true);

    assertThat(cluster.await(last.outcome())).isInstanceOf(WriteOutcome.Acknowledged.class);
  }

  @Test
  void removalsLeaveNoRowsBehind() {
    simulation.runFor(ofSeconds(10));
    long before = rows();

    for (int i = 0; i < 50; i++) {
      String room = "room" + i;
      acknowledged(OLD, state -> rooms(state).add(room));
      acknowledged(OLD, state -> rooms(state).remove(room));
    }

    simulation.runUntil(ofSeconds(15), () -> rows() > before);
    simulation.runUntil(ofSeconds(15), () -> rows() == before);
  }

  @Test
  void aRegisterKeepsOneFenceHoweverOftenItIsSetWhileANodeIsAway() {
    cluster.machine(4).crash();
    acknowledged(OLD, state -> status(state).set("first"));
    simulation.runFor(ofSeconds(10));
    long before = rows();

    for (int i = 0; i < 100; i++) {
      String value = "value" + i;
      acknowledged(OLD, state -> status(state).set(value));
    }
    simulation.runFor(ofSeconds(10));

    assertThat(rows()).isLessThan(before + 10);
  }

  /** Cuts the entity's node off with a write on its disk alone, until the name has moved on. */
  private Damage strand(Function<State, Write> write) {
    Damage cut = isolateOld();
    assertThat(cluster.await(make(OLD, write).outcome()))
        .isNotInstanceOf(WriteOutcome.Acknowledged.class);
    simulation.runFor(ofSeconds(2));
    return cut;
  }

  private Damage isolateOld() {
    return simulation.network().isolate(cluster.machine(OLD));
  }

  private boolean isMember(String name) {
    return cluster.node(0).simulated().view().orElseThrow().members().containsKey(name);
  }

  private long rows() {
    return simulation.nodes().stream()
        .mapToLong(node -> WholeNode.of(node).state().metrics().rows())
        .sum();
  }

  private State settled() {
    cluster.awaitReady();
    simulation.runFor(ofSeconds(8));
    return cluster.node(0).state();
  }

  private void acknowledged(int from, Function<State, Write> write) {
    cluster.await(make(from, write.andThen(made -> made.retrying(ofSeconds(20)))));
  }

  private Write make(int from, Function<State, Write> write) {
    return make(from, write, false);
  }

  private Write make(int from, Function<State, Write> write, boolean thenStop) {
    var order = new Order(write, new CompletableFuture<>());
    orders.add(order);
    var message = new Make(orders.size() - 1, thenStop);
    cluster.await(ada(from).reach()).send(message);
    return cluster.await(order.made);
  }

  private Kept<Make> ada(int seenFrom) {
    return cluster.node(seenFrom).kept(KIND, "ada");
  }

  private Behavior<Make> entity(State state) {
    return (self, make) -> {
      Order order = orders.get(make.number());
      order.made.complete(order.write.apply(state));
      if (make.thenStop()) {
        self.stop();
      }
    };
  }

  private static SharedSet<String> rooms(State state) {
    return state.set("rooms", String.class);
  }

  private static SharedRegister<String> status(State state) {
    return state.register("status", String.class);
  }

  private static SharedMap<String, SharedSet<String>, Set<String>> drafts(State state) {
    return state.map("drafts", String.class, Kind.set(String.class));
  }
}
