package dev.troupe.names.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.protocol.NamesProtocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each way in which news of a process can outlive its stop, and who runs it. Nodes 0 to 4 are the
 * replicas.
 */
class KeepingStoriesTest implements Scenario {
  private static final String NAME = "lamp/1";
  private static final int HOST = 5;
  private static final int OTHER_HOST = 6;
  private static final String[] FIVE = {"n0", "n1", "n2", "n3", "n4"};

  private final Simulation simulation = new Simulation(1);
  private final Stage stage = new Stage(simulation);
  private final ScriptedLedger ledger = new ScriptedLedger();
  private KeepAliveOptions options = KeepAliveOptions.DEFAULT;
  private long views;
  private int spawned;

  @Override
  public void boot(SimulatedNode node) {
    NamesLoad.install(simulation, node, node, ledger);
    if (node.machine().index() >= HOST) {
      stage.declare(node, "lamp", options, _ -> spawned++);
    }
  }

  @Override
  public void onCrash(SimulatedNode node) {
    stage.onCrash(node);
  }

  @Override
  public void checkSafety() {
    stage.checkOneHolderEach();
  }

  @Override
  public void checkProgress() {}

  @BeforeEach
  void begin() {
    simulation.start(this, 7);
    publish(FIVE);
    simulation.runFor(ofSeconds(6));
  }

  @Test
  void aStartThatReachesTheLedgerOnlyAfterTheStopBringsNothingBack() {
    ledger.delaysStarts = true;
    use(HOST);
    ledger.delaysStarts = false;
    assertThat(start(HOST)).isTrue();
    assertThat(stop(HOST)).isTrue();

    ledger.deliverDelayed();
    restartAll();

    assertThat(spawned).isOne();
    assertThat(ledger.list(0).toCompletableFuture().join()).isEmpty();
  }

  @Test
  void aStartThatCanBeReadButWasNeverAcknowledgedConfirmsNothing() {
    ledger.acknowledgesStarts = false;
    use(HOST);
    simulation.runFor(ofSeconds(10));

    assertThat(start(HOST)).isFalse();
  }

  @Test
  void aStartAfterAStopOutlivesTheWholeCluster() {
    assertThat(start(HOST)).isTrue();
    assertThat(stop(0)).isTrue();
    assertThat(start(OTHER_HOST)).isTrue();

    restartAll();

    assertThat(stage.holders(NAME)).hasSize(1);
  }

  @Test
  void replicasThatMissedAStopAreNotBelievedWhenTheyBecomeAMajority() {
    assertThat(start(HOST)).isTrue();
    simulation.network().cut(List.of(machines(HOST), machines(3, 4)));
    assertThat(stop(HOST)).isTrue();
    simulation.machine(HOST).crash();
    machines(0, 1, 2).forEach(Machine::crash);

    publish("n2", "n3", "n4");
    simulation.runFor(ofSeconds(15));

    assertThat(spawned).isOne();
  }

  @Test
  void aProcessIsRevivedWithoutTheLedgerAlsoAfterItsGroupHasChanged() {
    assertThat(start(HOST)).isTrue();
    publish("n0", "n1", "n2", "n3");
    simulation.runFor(ofSeconds(1));
    ledger.answersReads = false;

    simulation.machine(HOST).crash();
    simulation.runFor(ofSeconds(4));

    assertThat(stage.holders(NAME)).hasSize(1);
  }

  @Test
  void aChangeOfTheGroupJustAfterADeathDoesNotMakeTheRevivalWaitForCalm() {
    assertThat(start(HOST)).isTrue();
    View next = nextView("n0", "n1", "n2", "n3");

    simulation.machine(HOST).crash();
    publish(next);
    simulation.runFor(ofSeconds(4));

    assertThat(stage.holders(NAME)).hasSize(1);
  }

  @Test
  void aRequestThatWasGivenUpDoesNotUndoALaterStop() {
    var fromReplicas = simulation.network().cut(List.of(machines(HOST), machines(1, 2, 3, 4)));
    simulation.runFor(ofSeconds(4));
    // The last try goes out shortly before the asker's patience ends, and outlasts it.
    assertThat(start(0, HOST)).isFalse();
    assertThat(stop(OTHER_HOST)).isTrue();

    fromReplicas.heal();
    simulation.runFor(ofSeconds(10));

    assertThat(spawned).isZero();
  }

  @Test
  void theLedgerIsNotBelievedWhileANodeThatMayHaveTheStopIsOutOfReach() {
    ledger.removesStarts = false;
    assertThat(start(HOST)).isTrue();
    assertThat(stop(HOST)).isTrue();
    simulation.network().isolate(simulation.machine(OTHER_HOST));
    ledger.showsStops = false;

    restartAll();

    assertThat(spawned).isOne();
  }

  @Test
  void aProcessThatAStaleLedgerBroughtBackIsStoppedAgain() {
    ledger.removesStarts = false;
    assertThat(start(HOST)).isTrue();
    assertThat(stop(HOST)).isTrue();
    ledger.showsStops = false;
    machines(0, 1, 2, 3, 4, 5, 6).forEach(this::restart);
    publish(FIVE);
    simulation.runUntil(ofSeconds(15), () -> spawned == 2);

    ledger.showsStops = true;
    simulation.runFor(ofSeconds(15));

    assertThat(stage.holders(NAME)).isEmpty();
    assertThat(spawned).isEqualTo(2);
  }

  /** N56. The replicas have noted its revival, which must not make them sure of it. */
  @Test
  void norDoesSuchAProcessOutliveItsNode() {
    ledger.removesStarts = false;
    assertThat(start(HOST)).isTrue();
    assertThat(stop(HOST)).isTrue();
    ledger.showsStops = false;
    machines(0, 1, 2, 3, 4, 5, 6).forEach(this::restart);
    publish(FIVE);
    simulation.runUntil(ofSeconds(15), () -> spawned == 2);
    simulation.runFor(ofSeconds(1));

    ledger.showsStops = true;
    stage.holders(NAME).getFirst().node().machine().crash();
    simulation.runFor(ofSeconds(30));

    assertThat(spawned).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJoinerGetsAShareUnlessTheKindSaysOtherwise(boolean rebalancing) {
    options = rebalancing ? options : options.withoutRebalancing();
    restartAll();
    NamesProtocol host = NamesLoad.protocolOf(simulation.machine(HOST).node());
    for (int i = 0; i < 80; i++) {
      String name = "lamp/" + i;
      host.rpc.soon(() -> host.locator.start(name, Placement.NEAR_CALLER, _ -> {}));
    }
    simulation.runFor(ofSeconds(2));

    SimulatedNode joiner = simulation.join().node();
    publish(FIVE);
    simulation.runFor(ofSeconds(10));

    assertThat(stage.all()).hasSize(80);
    assertThat(stage.all().stream().anyMatch(it -> it.node() == joiner)).isEqualTo(rebalancing);
  }

  @Test
  void aJoinerGetsItsShareOnlyWhenTheClusterHasRecoveredFromALoss() {
    NamesProtocol host = NamesLoad.protocolOf(simulation.machine(HOST).node());
    for (int i = 0; i < 80; i++) {
      String name = "lamp/" + i;
      host.rpc.soon(() -> host.locator.start(name, Placement.NEAR_CALLER, _ -> {}));
    }
    simulation.runFor(ofSeconds(2));
    simulation.machine((HOST + 1) % 5).crash();
    simulation.runFor(ofSeconds(4));

    SimulatedNode joiner = simulation.join().node();
    publish(FIVE);
    simulation.runFor(ofSeconds(10));
    assertThat(stage.all()).noneMatch(it -> it.node() == joiner);

    simulation.runFor(ofSeconds(10));
    assertThat(stage.all()).hasSize(80).anyMatch(it -> it.node() == joiner);
  }

  private void use(int node) {
    LookupResult lookupResult =
        ask(node, (it, then) -> it.locator.use(NAME, Placement.NEAR_CALLER, then));
    assertThat(lookupResult).isInstanceOf(LookupResult.Found.class);
    simulation.runFor(ofMillis(100));
  }

  private boolean start(int node) {
    return start(node, node);
  }

  private boolean start(int client, int host) {
    Placement there = Placement.on("n" + host);
    LookupResult lookupResult = ask(client, (it, then) -> it.locator.start(NAME, there, then));
    return lookupResult instanceof LookupResult.Found;
  }

  private boolean stop(int node) {
    Optional<Boolean> ran = ask(node, (it, then) -> it.locator.stop(NAME, then));
    return ran.isPresent();
  }

  private <T> T ask(int node, BiConsumer<NamesProtocol, Consumer<T>> request) {
    NamesProtocol protocol = NamesLoad.protocolOf(simulation.machine(node).node());
    List<T> outcome = new ArrayList<>();
    protocol.rpc.soon(() -> request.accept(protocol, outcome::add));
    simulation.runUntil(ofSeconds(11), () -> !outcome.isEmpty());
    return outcome.getFirst();
  }

  private void restartAll() {
    simulation.machines().forEach(this::restart);
    publish(FIVE);
    simulation.runFor(ofSeconds(20));
  }

  private void restart(Machine machine) {
    machine.kill();
    machine.start();
  }

  private void publish(String... seats) {
    publish(nextView(seats));
  }

  private View nextView(String... seats) {
    Map<String, Member> members = new HashMap<>();
    simulation.nodes().forEach(node -> members.put(node.id().name(), node.member()));
    views++;
    return new View(views, members, Set.of(), List.of(new Group(List.of(seats), views)));
  }

  private void publish(View view) {
    simulation.nodes().forEach(node -> node.execute(() -> node.publish(view)));
  }

  private List<Machine> machines(int... indexes) {
    return IntStream.of(indexes).mapToObj(simulation::machine).toList();
  }
}
