package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * N116. A bank and its ledger recovery move at once. The bank waits for a slow callback, and the
 * ledger recovery is let in again and again. A customer on a third node sends to the bank. Nothing
 * fails.
 */
class BystanderOfAHurryTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 20", "1, 50", "2, 100", "5, 100"})
  void theCustomerWaitsNoLongerThanOneTry(int recoveryDelay, int customersDelay) {
    var waits =
        LongStream.rangeClosed(1, 6).mapToObj(it -> wait(it, recoveryDelay, customersDelay));

    assertThat(waits.toList()).allMatch(wait -> wait.compareTo(ofMillis(1_500)) < 0);
  }

  private static Duration wait(long seed, int recoveryDelay, int customersDelay) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 5, BystanderOfAHurryTest::declare);
    var simulation = cluster.simulation();
    Kept<Object> bank = cluster.node(0).kept("bank", "main");
    Kept<Object> ledgerRecovery = cluster.node(0).kept("auditor", "main");
    cluster.await(bank.start(Placement.on("n1")));
    cluster.await(ledgerRecovery.start(Placement.on("n2")));
    var _ = simulation.network().delay(cluster.machine(2), ofMillis(recoveryDelay));
    var _ = simulation.network().delay(cluster.machine(3), ofMillis(customersDelay));
    bank.send("save");
    ledgerRecovery.send("audit");
    simulation.runFor(ofMillis(200));
    var _ = ledgerRecovery.moveTo("n4");
    var _ = bank.moveTo("n4");
    simulation.runFor(ofMillis(200));

    long sentAt = simulation.now();
    var sent = cluster.node(3).kept("bank", "main").sendTracked("deposit");
    simulation.runUntil(ofSeconds(15), sent::isDone);
    return Duration.ofNanos(simulation.now() - sentAt);
  }

  @SuppressWarnings("unchecked") // The ledger recovery's requests are pids for a reply.
  private static void declare(WholeNode node) {
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    Behavior<Object> bank =
        (self, message) -> {
          if (message instanceof Pid<?> reply) {
            ((Pid<Object>) reply).send("balance");
          } else if (message.equals("save")) {
            self.onComplete(new CompletableFuture<Boolean>(), _ -> {});
          }
        };
    node.names().keepAlive("bank", _ -> bank, options);
    Behavior<Object> ledgerRecovery = (self, _) -> askOn(self, node.kept("bank", "main"));
    node.names().keepAlive("auditor", _ -> ledgerRecovery, options);
  }

  private static void askOn(Context<Object> self, Kept<Object> bank) {
    self.ask(bank, reply -> reply, ofSeconds(5), _ -> askOn(self, bank));
  }
}
