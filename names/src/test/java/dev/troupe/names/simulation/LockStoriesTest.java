package dev.troupe.names.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.Registration;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.protocol.NamesProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The model's counterexamples, played to the real code, since random faults almost never line them
 * up. Nodes 0 to 3 are replicas; node 4 holds the name and node 5 wants it.
 */
class LockStoriesTest implements Scenario {
  private static final String NAME = "crown";
  private static final int HOLDER = 4;
  private static final int RIVAL = 5;

  private final Simulation simulation = new Simulation(1);
  private final Stage stage = new Stage(simulation);
  private long views;

  @Override
  public void boot(SimulatedNode node) {
    NamesLoad.install(simulation, node, node, new FlakyLedger(simulation));
  }

  @Override
  public void checkSafety() {
    stage.checkOneHolderEach();
  }

  @Override
  public void checkProgress() {}

  @BeforeEach
  void start() {
    simulation.start(this, 6);
    publish(nextView("n0", "n1", "n2"), 0, 1, 2, 3, 4, 5);
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void replicasThatRestartGrantNothingWhileTheOldHolderMayAct() {
    NameHolder holder = win(HOLDER);
    simulation.network().isolate(simulation.machine(HOLDER));

    for (Machine replica : machines(0, 1)) {
      replica.kill();
      replica.start();
    }
    publish(nextView("n0", "n1", "n2"), 0, 1, 2, 3, RIVAL);

    win(RIVAL);
    assertThat(holder.isAlive()).isFalse();
  }

  @Test
  void aHolderThatMissesTwoChangesOfItsGroupIsGoneBeforeTheNewGroupGrants() {
    simulation.network().cut(List.of(machines(HOLDER), machines(2, 3, RIVAL)));
    simulation.runFor(Duration.ofSeconds(4));
    NameHolder holder = win(HOLDER);

    View grown = nextView("n0", "n1", "n2", "n3");
    publish(grown, 0, 1, 2, 3, RIVAL);
    simulation.runUntil(
        Duration.ofSeconds(5),
        () -> IntStream.range(0, 4).filter(seat -> hasSettled(seat, grown)).count() >= 3);
    publish(nextView("n1", "n2", "n3"), 0, 1, 2, 3, RIVAL);

    win(RIVAL);
    assertThat(holder.isAlive()).isFalse();
  }

  @Test
  void aNodeThatGetsItsSeatBackAfterARestartIsNotCountedForItsLastStartToo() {
    publish(nextView("n0", "n1", "n2", "n3"), 0, 1, 2, 3, 4, 5);
    simulation.network().cut(List.of(machines(HOLDER, 1, 2), machines(RIVAL)));
    simulation.runFor(Duration.ofSeconds(4));
    publish(nextView("n0", "n1", "n2", "n3", "n5"), 0, 1, 2, 3, 4, 5);
    simulation.runFor(Duration.ofSeconds(4));
    NameHolder holder = win(HOLDER);

    // The holder is late to see that node 0 has been dropped, and so still has its grant.
    View without = nextView("n1", "n2", "n3", "n5");
    publish(without, 0, 1, 2, 3, RIVAL);
    simulation.runFor(Duration.ofMillis(1000));
    publish(without, HOLDER);
    simulation.runFor(Duration.ofMillis(200));
    simulation.network().cut(List.of(machines(HOLDER), machines(3)));
    simulation.runUntil(
        Duration.ofSeconds(3), () -> IntStream.of(1, 2, 3).allMatch(it -> hasSettled(it, without)));
    simulation.network().cut(List.of(machines(HOLDER), machines(0)));
    simulation.machine(0).kill();
    simulation.machine(0).start();
    publish(nextView("n1", "n2", "n3", "n5"), 0, 1, 2, 3, 4, 5);
    simulation.runFor(Duration.ofMillis(10));
    assertThat(NamesLoad.protocolOf(simulation.machine(0).node()).replica.isServing()).isTrue();
    publish(nextView("n0", "n1", "n2", "n3", "n5"), 0, 1, 2, 3, 4, 5);

    win(RIVAL);
    assertThat(holder.isAlive()).isFalse();
  }

  @Test
  void aSlowLookUpDoesNotMissAHolderThatTradesOneSeatForAnother() {
    var fromFirst = simulation.network().cut(List.of(machines(HOLDER), machines(0)));
    simulation.runFor(Duration.ofSeconds(4));
    NameHolder holder = win(HOLDER);
    simulation.network().cut(List.of(machines(HOLDER), machines(2)));
    simulation.network().cut(List.of(machines(RIVAL), machines(1)));
    simulation.runFor(Duration.ofSeconds(1));

    // Replica 0 answers before it grants, and replica 2 after its grant has run out.
    simulation.machine(2).node().pause(Duration.ofMillis(2300));
    List<LookupResult> found = new ArrayList<>();
    NamesProtocol rival = simulation.machine(RIVAL).node().part(NamesProtocol.class);
    rival.rpc.soon(() -> rival.locator.find(holder.name(), false, found::add));
    simulation.runFor(Duration.ofMillis(10));
    fromFirst.heal();
    simulation.runUntil(Duration.ofSeconds(5), () -> !found.isEmpty());

    assertThat(holder.isAlive()).isTrue();
    assertThat(found)
        .containsExactly(new LookupResult.Found(holder.node().id(), holder.pid().number()));
  }

  @Test
  void aPausedHolderMayNotActOnceItsRivalHasWonThoughItStillLives() {
    NameHolder holder = win(HOLDER);
    holder.node().pause(Duration.ofSeconds(20));

    win(RIVAL);

    assertThat(holder.isAlive()).isTrue();
    assertThat(holder.mayAct()).isFalse();
  }

  @Test
  void aSeatThatIsBackAtOnceGrantsTheNamesThatWereWonWithoutIt() {
    publish(nextView("n0", "n1", "n2", "n3"), 0, 1, 2, 3, 4, 5);
    simulation.runFor(Duration.ofSeconds(4));
    stage.register(stage.applicant(simulation.machine(HOLDER).node(), "other"), "other", _ -> {});
    simulation.runFor(Duration.ofSeconds(1));
    publish(nextView("n1", "n2", "n3"), 0, 1, 2, 3, 4, 5);
    simulation.runFor(Duration.ofMillis(100));
    NameHolder holder = win(HOLDER);
    publish(nextView("n0", "n1", "n2", "n3"), 0, 1, 2, 3, 4, 5);
    simulation.runFor(Duration.ofSeconds(5));

    simulation.machine(1).crash();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(holder.isAlive()).isTrue();
  }

  private NameHolder win(int index) {
    NameHolder applicant = stage.applicant(simulation.machine(index).node(), NAME);
    applyUntilHeld(applicant);
    simulation.runUntil(
        Duration.ofSeconds(15),
        () -> stage.holders(applicant.name()).contains(applicant) && applicant.mayAct());
    return applicant;
  }

  private boolean hasSettled(int index, View view) {
    NamesProtocol protocol = simulation.machine(index).node().part(NamesProtocol.class);
    return protocol.replica.settledView() >= view.number();
  }

  private View nextView(String... seats) {
    Map<String, Member> members = new HashMap<>();
    simulation.nodes().forEach(node -> members.put(node.id().name(), node.member()));
    views++;
    return new View(views, members, Set.of(), List.of(new Group(List.of(seats), views)));
  }

  private void publish(View view, int... to) {
    machines(to).forEach(machine -> machine.node().execute(() -> machine.node().publish(view)));
  }

  private List<Machine> machines(int... indexes) {
    return IntStream.of(indexes).mapToObj(simulation::machine).toList();
  }

  private void applyUntilHeld(NameHolder applicant) {
    stage.register(
        applicant,
        NAME,
        outcome -> {
          if (!(outcome instanceof Registration.Held)) {
            applyUntilHeld(applicant);
          }
        });
  }
}
