package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.names.Escalation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What becomes of a kept process that passes its restart limit, with the default options. */
class GivingUpTest {
  record Ping(Pid<Boolean> reply) {}

  private boolean databaseIsDown;
  private int starts;
  private final List<Escalation> escalations = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            node.cluster().register(Ping.class);
            Pid<Escalation> owner = node.processes().spawn((_, given) -> escalations.add(given));
            node.names()
                .keepAlive("wallet", _ -> new Wallet(), KeepAliveOptions.DEFAULT.withOwner(owner));
          });

  @Test
  void itRestsAndCanThenBeUsedAgain() {
    failUntilGivenUp();
    databaseIsDown = false;

    cluster.simulation().runFor(ofSeconds(4));
    assertThatThrownBy(this::ping).hasMessageContaining("given up");
    cluster.simulation().runFor(ofSeconds(60));
    assertThat(starts).as("only a use starts it").isEqualTo(4);
    assertThat(ping()).isTrue();
    assertThat(escalations).hasSize(1);
  }

  @Test
  void theRestDoublesHoweverOftenAndFromWhereverItIsCalled() {
    databaseIsDown = true;

    // It is given up at once, and then after 5, 10, 20 and 40 s.
    for (int tenth = 0; tenth < 1000; tenth++) {
      IntStream.range(0, 3).forEach(node -> wallet(node).ask(Ping::new, ofSeconds(1)));
      cluster.simulation().runFor(ofMillis(100));
    }

    assertThat(escalations).hasSize(5);
    assertThat(starts).isEqualTo(5 * 4);
  }

  @Test
  void theRestStartsOverOnlyOnceItHasRunWell() {
    failUntilGivenUp();
    runWellAfter(ofSeconds(5), ofSeconds(1));
    failUntilGivenUp();
    cluster.simulation().runFor(ofSeconds(6));
    assertThatThrownBy(this::ping).hasMessageContaining("given up");

    runWellAfter(ofSeconds(4), ofSeconds(11));
    failUntilGivenUp();

    runWellAfter(ofSeconds(5), Duration.ZERO);
  }

  @Test
  void itDoesNotHoldUpADrain() {
    cluster.await(wallet(0).start(Placement.on("n1")));
    failUntilGivenUp();

    cluster.await(cluster.node(1).drain());
  }

  @Test
  void aSingletonStartsByItselfAfterItsRest() {
    databaseIsDown = true;
    cluster.node(0).names().singleton("clock", Wallet::new);
    cluster.simulation().runFor(ofSeconds(4));
    assertThat(starts).isEqualTo(4);

    databaseIsDown = false;
    cluster.simulation().runFor(ofSeconds(2));

    assertThat(cluster.await(cluster.node(0).kept("clock", "singleton").whereIs())).isPresent();
  }

  private void failUntilGivenUp() {
    int before = escalations.size();
    databaseIsDown = true;
    assertThatThrownBy(this::ping);
    cluster.simulation().runUntil(ofSeconds(1), () -> escalations.size() > before);
  }

  private void runWellAfter(Duration rest, Duration well) {
    databaseIsDown = false;
    cluster.simulation().runFor(rest.plusMillis(100));
    assertThat(ping()).isTrue();
    cluster.simulation().runFor(well);
  }

  private boolean ping() {
    return cluster.await(wallet(0).<Boolean>ask(Ping::new, ofSeconds(1)));
  }

  private Kept<Ping> wallet(int node) {
    return cluster.node(node).kept("wallet", "bob");
  }

  private final class Wallet implements Behavior<Ping> {
    @Override
    public void onStart(Context<Ping> self) {
      starts++;
      failIfDown(self);
    }

    @Override
    public void onMessage(Context<Ping> self, Ping ping) {
      failIfDown(self);
      if (!databaseIsDown) {
        ping.reply().send(true);
      }
    }

    private void failIfDown(Context<Ping> self) {
      if (databaseIsDown) {
        self.stop(new Reason.Failed("no database"));
      }
    }
  }
}
