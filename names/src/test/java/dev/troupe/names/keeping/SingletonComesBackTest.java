package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A singleton runs "from now on, whether or not anyone sends to it". Nobody here stops it. */
class SingletonComesBackTest {
  sealed interface Order {}

  record Crash() implements Order {}

  record StopWithAPartner() implements Order {}

  record LinkTo(Pid<?> partner) implements Order {}

  record SuperviseACrasher() implements Order {}

  private final List<Escalation> escalations = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            node.cluster().register(Order.class);
            Pid<Escalation> owner = node.processes().spawn((_, given) -> escalations.add(given));
            node.names().singleton("cron", Cron::new, KeepAliveOptions.DEFAULT.withOwner(owner));
            node.names()
                .<Order>keepAlive(
                    "cart",
                    _ -> (_, _) -> {},
                    KeepAliveOptions.DEFAULT.withIdleTimeout(ofSeconds(5)));
          });

  @Test
  void afterItsRest() {
    crashUntilGivenUp();
    assertThatItComesBack();
  }

  /** N6. */
  @Test
  void afterItsRestAlsoIfItsNodeIsDrainedMeanwhile() {
    int home = crashUntilGivenUp();
    cluster.await(cluster.node(home).drain());
    assertThatItComesBack();
  }

  @Test
  void orCrashes() {
    int home = crashUntilGivenUp();
    cluster.machine(home).crash();
    cluster.machine(home).start();
    assertThatItComesBack();
  }

  @Test
  void orIsClosed() {
    int home = crashUntilGivenUp();
    cluster.await(cluster.node(home).stopKeptProcesses());
    cluster.simulation().runFor(ofMinutes(1));
    assertThat(whereIsIt().orElseThrow().node().name()).isNotEqualTo("n" + home);
  }

  @Test
  void orAllNodesRestart() {
    crashUntilGivenUp();
    cluster.simulation().machines().forEach(Machine::crash);
    cluster.simulation().machines().forEach(Machine::start);
    assertThatItComesBack();
  }

  @Test
  void butNotIfItIsStoppedDuringItsRest() {
    crashUntilGivenUp();
    cluster.await(cron().stop());
    cluster.simulation().runFor(ofMinutes(1));
    assertThat(whereIsIt()).isEmpty();
  }

  @Test
  void afterALinkedProcessOnAnotherNodeIsPassivated() {
    linkToACartOn((home() + 1) % 5);
    assertThatItComesBack();
  }

  /** N5. */
  @Test
  void afterALinkedProcessOnItsOwnNodeIsPassivated() {
    linkToACartOn(home());
    assertThatItComesBack();
  }

  /** N5. The escalation must lead to a restart, or at least reach the owner. */
  @Test
  void afterItsOwnSupervisorHasGivenUp() {
    cron().send(new SuperviseACrasher());
    assertThatItComesBack();
  }

  /** Its stop hook ends a linked process, whose signal comes back. It has still ended by itself. */
  @Test
  void butNotAfterItsOwnStopHookHasEndedALinkedProcess() {
    home();
    cron().send(new StopWithAPartner());
    cluster.simulation().runFor(ofMinutes(1));
    assertThat(whereIsIt()).isEmpty();
  }

  private int crashUntilGivenUp() {
    int home = home();
    for (int crash = 0; crash < 4; crash++) {
      cron().send(new Crash());
      cluster.simulation().runFor(ofSeconds(1));
    }
    assertThat(escalations).hasSize(1);
    return home;
  }

  private void linkToACartOn(int node) {
    Kept<Order> cart = cluster.node(0).kept("cart", "ada");
    cron().send(new LinkTo(cluster.await(cart.start(Placement.on("n" + node)))));
  }

  private void assertThatItComesBack() {
    cluster.simulation().runFor(ofMinutes(1));
    assertThat(whereIsIt()).as("the singleton, after %s", escalations).isPresent();
  }

  private int home() {
    cluster.simulation().runFor(ofSeconds(2));
    return cluster.simulation().machine(whereIsIt().orElseThrow().node().name()).index();
  }

  private Optional<Pid<Order>> whereIsIt() {
    return cluster.await(cron().whereIs());
  }

  private Kept<Order> cron() {
    return cluster.node(0).kept("cron", "singleton");
  }

  private static final class Cron implements Behavior<Order> {
    private Runnable stopHook = () -> {};

    @Override
    public void onStop(Context<Order> self, Reason reason) {
      stopHook.run();
    }

    @Override
    public void onMessage(Context<Order> self, Order order) {
      switch (order) {
        case Crash _ -> throw new IllegalStateException("as ordered");
        case StopWithAPartner _ -> {
          Pid<Order> partner = self.processes().spawn((it, _) -> it.stop(Reason.SHUTDOWN));
          self.link(partner);
          stopHook =
              () -> {
                partner.send(order);
                self.processes().sleep(ofSeconds(1));
              };
          self.stop();
        }
        case LinkTo(Pid<?> partner) -> self.link(partner);
        case SuperviseACrasher _ ->
            Supervisor.startLinked(
                self,
                SupervisorSpec.of(
                    "workers", Strategy.ONE_FOR_ONE, ChildSpec.worker("crasher", Crasher::new)));
      }
    }
  }

  private static final class Crasher implements Behavior<Order> {
    @Override
    public void onStart(Context<Order> self) {
      self.sendAfter(ofMillis(10), new Crash());
    }

    @Override
    public void onMessage(Context<Order> self, Order order) {
      throw new IllegalStateException("as ever");
    }
  }
}
