package dev.troupe.state.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.protocol.StateProtocol;
import dev.troupe.state.service.StateService;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * D50. Three nodes acknowledge a write beyond a cut. One dies and is given up, and the other two
 * are only away. Its disk is missing all the same.
 */
class GivenUpTest {
  private static final String KEY = "orders";
  private static final Agreed<Set<String>> UNSURE = new Agreed<>(Set.of(), false);

  private final Simulation simulation = new Simulation(1);
  private List<Machine> zone = List.of();

  @BeforeEach
  void start() {
    var scenario = new ZonesScenario(simulation);
    simulation.start(scenario, 9);
    simulation.runUntilPasses(ofSeconds(60), scenario.membership::checkProgress);
    zone = List.of(simulation.machine(0), simulation.machine(3), simulation.machine(6));
  }

  @Test
  void aListedNodeThatIsGivenUpCountsUntilTheOthersHaveHandedOver() {
    Damage cut = writeBeyondACut();
    awaitListed(3);

    giveUp(zone.getFirst());

    assertUnsureUntil(cut);
  }

  @Test
  void soDoesAMember() {
    Damage cut = writeBeyondACut();
    assertThat(membership().status().removed()).isEmpty();

    giveUp(zone.getFirst());
    awaitListed(2);

    assertUnsureUntil(cut);
  }

  @Test
  void andASecondOne() {
    Damage cut = writeBeyondACut();
    awaitListed(3);

    giveUp(zone.get(0));
    giveUp(zone.get(1));

    assertUnsureUntil(cut);
  }

  /**
   * D52. The two nodes have the same name and nothing else in common. Which delays put both changes
   * into one view depends on the phases of the nodes' ticks.
   */
  @Test
  void soDoesOneWhoseNameGoesToAnEmptyDiskInTheSameView() {
    boolean wasInTheSameView = false;
    for (int delay = 0; delay <= 400; delay += 50) {
      var story = new GivenUpTest();
      story.start();
      wasInTheSameView |= story.replaceByAnEmptyDisk(delay);
    }

    assertThat(wasInTheSameView).as("at some delay it joined as it was unlisted").isTrue();
  }

  /** Returns whether one view has unlisted the old start and admitted the new one. */
  private boolean replaceByAnEmptyDisk(int delayMillis) {
    Machine machine = zone.getFirst();
    Damage cut = leaveTwoBeyondTheCut();
    String earlier = machine.node().id().toString();
    machine.crash();
    machine.emptyDisk();

    var _ = membership().declareDown(earlier);
    simulation.runFor(ofMillis(delayMillis));
    machine.start();
    awaitListed(2);
    long unlistedIn = membership().status().view();
    simulation.runUntil(ofSeconds(10), () -> view().members().containsKey(machine.name()));
    long joinedIn = view().number();

    assertUnsureUntil(cut);
    return joinedIn == unlistedIn;
  }

  @Test
  void soDoesOneThatDiesInItsHandoverAndIsGivenUpAtOnce() {
    Machine machine = zone.getFirst();
    Damage cut = leaveTwoBeyondTheCut();
    machine.node().holdUp(StateProtocol.NAME, ofSeconds(60));
    simulation.runFor(ofSeconds(5));

    machine.kill();
    simulation.runFor(ofMillis(500));
    await(membership().declareDown(machine.name()));

    assertUnsureUntil(cut);
  }

  @Test
  void theDoubtEndsOnceAllThreeAreGivenUp() {
    writeBeyondACut();
    awaitListed(3);

    zone.forEach(this::giveUp);
    simulation.runFor(ofSeconds(5));

    assertThat(read(member()).byAllHomes()).isTrue();
    assertNobodyIsInDoubt();
  }

  /** D60. To be given up is to be no longer waited for. */
  @Test
  void theirDisksStillBringTheWriteBackUntilTheirLossIsAccepted() {
    Damage cut = writeBeyondACut();
    awaitListed(3);
    zone.forEach(this::giveUp);
    simulation.runFor(ofSeconds(60));
    cut.heal();

    zone.getFirst().start();
    simulation.runFor(ofSeconds(30));

    assertThat(read(member()).value()).containsOnly("paid");
    assertThat(view().horizon().isCurrent()).isFalse();
    membership().acceptLoss(view().number());
    simulation.runUntil(ofSeconds(30), () -> view().horizon().isCurrent());
  }

  @Test
  void aNodeThatIsGivenUpAloneLeavesNoDoubtBehind() {
    giveUp(zone.getFirst());
    simulation.runFor(ofSeconds(5));

    assertNobodyIsInDoubt();
  }

  @Test
  void aNodeThatLeavesBeginsNoDoubt() {
    Machine leaver = zone.getFirst();
    CompletableFuture<Void> left = leaver.node().part(Membership.class).leave();

    simulation.runUntil(
        ofSeconds(60),
        () -> {
          assertNobodyIsInDoubt();
          return left.isDone()
              && !member().node().view().orElseThrow().members().containsKey(leaver.name());
        });
    simulation.runFor(ofMillis(500));

    assertNobodyIsInDoubt();
  }

  private Damage writeBeyondACut() {
    Damage cut = simulation.network().isolate(zone.toArray(Machine[]::new));
    await(orders(zone.getFirst()).add("paid"));
    return cut;
  }

  /** All three are listed, and the first can reach the members again. */
  private Damage leaveTwoBeyondTheCut() {
    Damage cut = writeBeyondACut();
    awaitListed(3);
    simulation.runFor(ofSeconds(10));
    Damage smaller = simulation.network().isolate(zone.get(1), zone.get(2));
    cut.heal();
    return smaller;
  }

  private void giveUp(Machine dead) {
    dead.crash();
    await(membership().declareDown(dead.name()));
  }

  private void assertUnsureUntil(Damage cut) {
    assertThat(read(member())).isEqualTo(UNSURE);
    simulation.runFor(ofSeconds(60));
    assertThat(read(member())).isEqualTo(UNSURE);
    Machine newcomer = simulation.join();
    simulation.runFor(ofSeconds(20));
    assertThat(read(newcomer)).isEqualTo(UNSURE);

    cut.heal();
    simulation.runFor(ofSeconds(15));

    assertThat(read(member())).isEqualTo(new Agreed<>(Set.of("paid"), true));
    assertNobodyIsInDoubt();
  }

  private void assertNobodyIsInDoubt() {
    assertThat(simulation.nodes()).allMatch(it -> it.part(StateService.class).vouchesForDisk());
  }

  private void awaitListed(int count) {
    simulation.runUntil(ofSeconds(60), () -> membership().status().removed().size() == count);
  }

  private Machine member() {
    return simulation.machine(1);
  }

  private View view() {
    return member().node().view().orElseThrow();
  }

  private Membership membership() {
    return member().node().part(Membership.class);
  }

  private Agreed<Set<String>> read(Machine reader) {
    return await(orders(reader).readAgreed());
  }

  private static SharedSet<String> orders(Machine machine) {
    return StateCluster.state(machine.node()).set(KEY, String.class);
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(ofSeconds(30), future::isDone);
    return future.join();
  }
}
