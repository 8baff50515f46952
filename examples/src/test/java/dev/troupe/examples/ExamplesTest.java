package dev.troupe.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.examples.tutorial.OneProcess;
import dev.troupe.examples.tutorial.Supervised;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.Jvm;
import dev.troupe.testkit.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs each example in a JVM of its own, which must print what is promised and end by itself. */
class ExamplesTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Path folder;

  ExamplesTest(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    this.folder = folder;
  }

  @Test
  void helloTakesATicketAndKeepsTheCustomer() {
    assertThat(run(Hello.class, 1)).containsExactly("Ticket 1, customers [ada]");
  }

  @Test
  void everyJobIsAccountedFor() {
    assertThat(run(Jobs.class, 4))
        .containsExactlyInAnyOrder(
            "12: 144", "5: 25", "seven: java.lang.NumberFormatException", "forever: KILLED");
  }

  @Test
  void theDoorKeepsACodeUntilItHasLocked() {
    assertThat(run(Door.class, 4))
        .containsExactly(
            "0000 is wrong", "1234 opens the door", "It locks itself", "9999 is wrong");
  }

  @Test
  void onlyTheFloodedConsumerOverflows() {
    assertThat(run(Pipeline.class, 2))
        .containsExactly(
            "With offer, the consumer ends with NORMAL",
            "With send, the consumer ends with MAILBOX_OVERFLOW");
  }

  @Test
  void aWalletKeepsItsBalanceAndItsLastOrder() {
    assertThat(run(Wallets.class, 6))
        .containsExactly(
            "Order 1: paid; 70 left",
            "Order 2: paid; 20 left",
            "Order 2: paid already; 20 left",
            "Order 3: refused; 20 left",
            "Lent 15; 5 left",
            "Repaid; 20 left");
  }

  @Test
  void anAccountKeepsItsBookingsAndTheirKeys() {
    assertThat(run(Statements.class, 8))
        .containsExactly(
            "salary: booked",
            "rent: booked",
            "rent: booked already",
            "lunch: booked",
            "Booking[sum=100, balance=100]",
            "Booking[sum=-40, balance=60]",
            "Booking[sum=-5, balance=55]",
            "Exported first: Booking[sum=100, balance=100]");
  }

  @Test
  void oneLimiterRunsOutOfTokens() {
    assertThat(run(OneProcess.class, 3)).containsExactly("allowed", "allowed", "denied");
  }

  @Test
  void aSupervisedLimiterStartsAfresh() {
    assertThat(run(Supervised.class, 3))
        .containsExactly(
            "allowed",
            "failed: Crashed[exception=java.lang.IllegalArgumentException, message=Cannot take -1 tokens]",
            "allowed");
  }

  private List<String> run(Class<?> example, int lines) {
    try (var machine = LocalCluster.open(folder)) {
      Jvm jvm = machine.add().start(JavaCommand.of(example));
      var printed = Stream.generate(() -> jvm.receive(PATIENCE)).limit(lines).toList();
      assertThat(jvm.awaitExit(PATIENCE)).isZero();
      return printed;
    }
  }
}
