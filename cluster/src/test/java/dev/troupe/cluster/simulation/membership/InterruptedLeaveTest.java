package dev.troupe.cluster.simulation.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.protocol.Handover;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario.Setup;
import dev.troupe.cluster.view.View;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D38. A node is cut off as it begins to leave. It has left only once it has handed over. */
class InterruptedLeaveTest {
  private final Simulation simulation = new Simulation(1);
  private final MembershipScenario scenario =
      new MembershipScenario(
          simulation, new Setup(8, ofSeconds(20), ofSeconds(1), true), new SlowToHandOver());
  private boolean hasHandedOver;
  private Machine leaver;
  private Damage cut;
  private CompletableFuture<Void> left;

  private final class SlowToHandOver implements Tenants, Handover {
    @Override
    public Handover handover(SimulatedNode node) {
      return this;
    }

    @Override
    public void onView(View view) {}

    @Override
    public boolean isDone() {
      return hasHandedOver;
    }
  }

  @BeforeEach
  void cutOffANodeThatLeaves() {
    simulation.start(scenario, 5);
    simulation.runUntilPasses(ofSeconds(5), scenario::checkProgress);
    leaver = simulation.machine(4);
    Membership membership = leaver.node().part(Membership.class);
    simulation.runUntil(ofSeconds(5), membership.prepareToLeave()::isDone);
    cut = simulation.network().isolate(leaver);
    left = membership.leave();
  }

  @Test
  void theLeaveFailsIfTheHandoverIsGivenUp() {
    healOnceItIsRemoved();
    simulation.runUntil(Handover.LIMIT, left::isDone);

    assertThat(left).isCompletedExceptionally();
    assertThat(left.exceptionNow()).hasMessageContaining("Keep its data folder");
  }

  @Test
  void control_itSucceedsIfTheHandoverDoes() {
    healOnceItIsRemoved();

    assertThatItLeavesWithItsHandover();
  }

  @Test
  void control_itDoesNotSucceedIfAnotherNodeHasTakenTheName() {
    SimulatedNode original = leaver.node();
    Machine successor = simulation.replace(leaver);
    successor.start();
    simulation.runUntil(ofSeconds(15), () -> successor.node().view().isPresent());
    cut.heal();
    simulation.runUntil(ofSeconds(10), () -> left.isDone() || !original.isRunning());

    assertThat(left.isDone() && !left.isCompletedExceptionally()).isFalse();
  }

  @Test
  void aNodeThatWasDeclaredDownMeanwhileHandsOverFirst() {
    simulation.runFor(ofSeconds(8));
    scenario.history().declared(leaver.name());
    var _ = simulation.machine(0).node().part(Membership.class).declareDown(leaver.name());
    healOnceItIsRemoved();

    assertThatItLeavesWithItsHandover();
  }

  private void assertThatItLeavesWithItsHandover() {
    assertThat(left).isNotDone();
    hasHandedOver = true;
    simulation.runUntil(ofSeconds(15), left::isDone);
    assertThat(left).isCompleted();
  }

  private void healOnceItIsRemoved() {
    simulation.runUntil(
        ofSeconds(90),
        () -> !scenario.history().newest().orElseThrow().members().containsKey(leaver.name()));
    cut.heal();
    simulation.runFor(ofSeconds(30));
  }
}
