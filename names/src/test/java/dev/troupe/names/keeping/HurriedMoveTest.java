package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N43. An account on n0 needs 20 s to finish its work. A poller that is moved with it hurries it
 * all the time, and each time the other senders are turned away and must ask again. Nothing fails.
 */
class HurriedMoveTest {
  private static final int NOTES = 100;

  private final List<Object> notes = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          3,
          node -> {
            node.names().keepAlive("account", _ -> new Account());
            node.names().keepAlive("poller", _ -> new Poller(node.kept("account", "main")));
          });

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 40})
  void aSenderThatIsTurnedAwayLosesNothing(int delay) {
    for (String kind : List.of("account", "poller")) {
      cluster.await(kept(0, kind).start(Placement.NEAR_CALLER));
      kept(0, kind).send("work");
    }
    cluster.simulation().runFor(ofMillis(100));
    var _ = cluster.simulation().network().delay(cluster.machine(2), ofMillis(delay));
    var _ = kept(0, "account").moveTo("n1");
    var _ = kept(0, "poller").moveTo("n1");
    cluster.run(
        2,
        self -> {
          for (int note = 0; note < NOTES; note++) {
            kept(2, "account").send(note);
            self.processes().sleep(ofMillis(200));
          }
        });
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(notes).isEqualTo(IntStream.range(0, NOTES).boxed().toList());
  }

  private Kept<Object> kept(int seenFrom, String kind) {
    return cluster.node(seenFrom).kept(kind, "main");
  }

  private CompletableFuture<Boolean> after(Duration time) {
    var future = new CompletableFuture<Boolean>();
    cluster.simulation().after(time, () -> future.complete(true));
    return future;
  }

  private final class Account implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Integer) {
        notes.add(message);
      } else if (message.equals("work")) {
        self.onComplete(after(ofSeconds(20)), _ -> {});
      }
    }
  }

  private final class Poller implements Behavior<Object> {
    private final Kept<Object> account;

    Poller(Kept<Object> account) {
      this.account = account;
    }

    @Override
    public void onMessage(Context<Object> self, Object work) {
      poll(self, 4_000);
    }

    private void poll(Context<Object> self, int times) {
      account.send("poll");
      if (times > 0) {
        self.onComplete(after(ofMillis(5)), _ -> poll(self, times - 1));
      }
    }
  }
}
