package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.runtime.Engine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * N57. An account is moved from n0 to n1. A call from n2 has waited through a cut for 9 s when that
 * account turns it away, and so it is given more time.
 */
class TurnedAwayTest {
  record Note() {
    Note {
      if (Engine.currentProcess() == null) {
        decoding.run();
      }
    }
  }

  private static Runnable decoding = () -> {};

  private final List<Object> handled = new ArrayList<>();
  private final CompletableFuture<Boolean> work = new CompletableFuture<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            node.cluster().register(Note.class);
            node.names().keepAlive("account", _ -> new Account());
            node.names().<Note>keepAlive("ledger", _ -> (_, _) -> {});
          });
  private final Simulation simulation = cluster.simulation();
  private final CompletableFuture<Object> call = new CompletableFuture<>();
  private int starts;
  private Runnable afterWork = () -> {};

  @BeforeEach
  void turnACallAway() {
    cluster.await(account(0).start(Placement.NEAR_CALLER));
    account(0).send("work");
    Damage cut = cut(2, 0);
    simulation.runFor(ofSeconds(5));
    cluster.run(
        2,
        _ ->
            account(2)
                .ask(_ -> "call", ofSeconds(60))
                .whenComplete((_, failure) -> call.complete(failure)));
    simulation.runFor(ofSeconds(7));
    cut.heal();
    var _ = account(0).moveTo("n1");
    simulation.runFor(ofSeconds(2));
    assertThat(handled).isEmpty();
  }

  @AfterEach
  void forgetTheCluster() {
    decoding = () -> {};
  }

  @Test
  void itOutwaitsALastMessageThatIsSlowToDecode() {
    Kept<Note> ledger = cluster.node(0).kept("ledger", "main");
    cluster.await(ledger.start(Placement.on("n3")));
    decoding = () -> cluster.node(3).processes().sleep(ofSeconds(7));
    afterWork = () -> ledger.send(new Note());
    work.complete(true);
    simulation.runFor(ofSeconds(10));

    assertThat(handled).containsExactly("call");
  }

  @Test
  void itFailsInTimeIfTheSuccessorIsOutOfReach() {
    var _ = cut(2, 1);
    work.complete(true);
    simulation.runFor(ofSeconds(5));

    assertThat(starts).isEqualTo(2);
    assertThat(call).isDone();
  }

  @Test
  void itFailsInTimeIfTheHolderGoesOutOfReach() {
    var _ = cut(2, 0);
    simulation.runFor(ofSeconds(5));

    assertThat(call).isDone();
  }

  @Test
  void itStillOutwaitsTheLossOfTheHoldersNode() {
    cluster.machine(0).kill();
    simulation.runFor(ofSeconds(5));

    assertThat(handled).containsExactly("call");
  }

  @Test
  void onceItHasFailedItStartsNoProcess() {
    Damage cut = simulation.network().isolate(cluster.machine(2));
    work.complete(true);
    simulation.runFor(ofMillis(500));
    var _ = account(1).stop();
    simulation.runUntil(ofSeconds(5), call::isDone);
    cut.heal();
    simulation.runFor(ofSeconds(15));

    assertThat(starts).isEqualTo(2);
  }

  private Damage cut(int one, int other) {
    return simulation
        .network()
        .cut(List.of(List.of(cluster.machine(one)), List.of(cluster.machine(other))));
  }

  private Kept<Object> account(int seenFrom) {
    return cluster.node(seenFrom).kept("account", "main");
  }

  private final class Account implements Behavior<Object> {
    @Override
    public void onStart(Context<Object> self) {
      starts++;
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message.equals("work")) {
        self.onComplete(work, _ -> afterWork.run());
      } else {
        handled.add(message);
      }
    }
  }
}
