package dev.troupe.simulator.example;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troupe.log.Saved;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.simulator.TestCluster;
import java.util.HashSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** No two invoices may have the same number. One counter has a race, which only a fault shows. */
class InvoiceNumbersTest {
  record Next(Pid<Long> reply) {}

  /** Its reply races with its save. If the node is lost in between, a successor counts again. */
  record HastyCounter(Saved<Long> last) implements Behavior<Next> {
    @Override
    public void onMessage(Context<Next> self, Next next) {
      long number = last.get() + 1;
      last.save(number);
      next.reply().send(number);
    }
  }

  record Counter(Saved<Long> last) implements Behavior<Next> {
    @Override
    public void onMessage(Context<Next> self, Next next) {
      long number = last.get() + 1;
      self.onComplete(last.save(number), _ -> next.reply().send(number));
    }
  }

  @Test
  void aReplyBeforeTheSaveGivesANumberTwiceAndDoesSoAgainInAReplay() {
    Throwable found = catchThrowable(() -> check(2000, HastyCounter::new));

    assertThat(found).hasMessageContainingAll("is given twice", "-Dtroupe.seed=");
    assertThatThrownBy(() -> check(2000, HastyCounter::new)).hasMessage(found.getMessage());
  }

  @Test
  void aReplyAfterTheSaveNeverDoes() {
    check(5, Counter::new);
  }

  private static void check(int seeds, Function<Saved<Long>, Behavior<Next>> counter) {
    TestCluster.of(5, node -> node.keepSaved("invoices", Long.class, 0L, counter))
        .messages(Next.class)
        .forSeeds(
            seeds,
            cluster -> {
              var given = new HashSet<Long>();
              cluster.every(
                  ofMillis(50),
                  invoices -> {
                    try {
                      long number = invoices.get("acme").call(Next::new, ofSeconds(5));
                      assertThat(given.add(number))
                          .withFailMessage("%d is given twice", number)
                          .isTrue();
                    } catch (CallFailedException _) {
                      // A fault may cost an answer.
                    }
                  });
              cluster.advanceWithFaults(ofSeconds(30));
              int before = given.size();
              cluster.awaitUntil(() -> given.size() > before + 10);
            });
  }
}
