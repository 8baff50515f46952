package dev.troupe.names.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A name is held for its resource, and only later does the ledger show a start of its process. */
class LateLedgerTest implements Scenario {
  private final Simulation simulation = new Simulation(1);
  private final HoldHistory history = new HoldHistory(simulation, _ -> {});
  private final ScriptedLedger ledger = new ScriptedLedger();
  private int runs;

  @Override
  public void boot(SimulatedNode node) {
    NamesLoad.install(simulation, node, node, ledger);
    node.part(NamesService.class)
        .keepAlive(
            "room",
            history.factoryFor(node),
            _ -> {
              runs++;
              return (_, _) -> {};
            },
            KeepAliveOptions.DEFAULT);
  }

  @Override
  public void checkSafety() {}

  @Override
  public void checkProgress() {}

  @BeforeEach
  void begin() {
    simulation.start(this, 1);
    SimulatedNode node = simulation.machine(0).node();
    var groups = List.of(new Group(List.of("n0"), 1));
    node.execute(() -> node.publish(new View(1, Map.of("n0", node.member()), Set.of(), groups)));
    simulation.runFor(ofSeconds(10));
  }

  @Test
  void aLedgerThatCouldNotBeReadIsReadAgain() {
    ledger.answersReads = false;
    locateAndThenShowAStart();
    ledger.answersReads = true;

    simulation.runUntil(ofSeconds(10), () -> runs == 1);
  }

  @Test
  void theRoutineAuditFindsAStartThatTheLedgerWasSlowToShow() {
    locateAndThenShowAStart();

    simulation.runUntil(ofMinutes(6), () -> runs == 1);
  }

  /** N751. */
  @Test
  void butItPassesOverOneWhoseRemovalIsOwed() {
    ledger.removesStarts = false;
    startAndEnd();

    simulation.runFor(ofMinutes(6));

    assertThat(runs).isOne();
  }

  /** N1080. */
  @Test
  void soDoesWhoeverWinsItsName() {
    endAndOweTheRemoval();

    locate();

    assertThat(runs).isOne();
  }

  @Test
  void anOwedRemovalDoesNotCoverALaterStart() {
    endAndOweTheRemoval();
    var _ = ledger.addStarts(0, List.of("room/a"), Long.MAX_VALUE);

    locate();

    assertThat(runs).isEqualTo(2);
  }

  /** N1080. */
  @Test
  void aStartThatIsShownAfterItsRemovalWasAcknowledgedIsNotBelieved() {
    ledger.showsRemovals = false;
    startAndEnd();

    simulation.runFor(ofMinutes(6));

    assertThat(runs).isOne();
  }

  private void startAndEnd() {
    NamesService names = simulation.machine(0).node().part(NamesService.class);
    var started = names.kinds().iterator().next().get("a").start();
    simulation.runUntil(ofSeconds(10), started::isDone);
    AnyPid.of(started.join()).terminate(Reason.SHUTDOWN);
  }

  private void endAndOweTheRemoval() {
    ledger.removesStarts = false;
    startAndEnd();
    simulation.runFor(ofSeconds(10));
    history.latest().forEach(HoldHistory.Entry::setUnused);
    simulation.runFor(ofSeconds(10));
  }

  private void locate() {
    var found = simulation.machine(0).node().part(NamesService.class).locate("room", "a", null);
    simulation.runFor(ofSeconds(20));
    assertThat(found.join()).isPresent();
  }

  private void locateAndThenShowAStart() {
    locate();
    assertThat(runs).isZero();
    var _ = ledger.addStarts(0, List.of("room/a"), 1);
  }
}
