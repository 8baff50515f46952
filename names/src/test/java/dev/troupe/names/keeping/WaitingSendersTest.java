package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name that is being given up does not keep its senders waiting until their time is up. */
class WaitingSendersTest {
  record Ping(Pid<Boolean> reply) {}

  private String lastWordsTo = "";
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          7,
          node -> {
            node.cluster().register(Ping.class);
            node.names().keepAlive("echo", _ -> new Echo(node));
          });

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStopThatWaitsForDisksGivesWayToASender(boolean running) {
    Kept<Ping> echo = echo("a");
    if (running) {
      cluster.await(echo.start(Placement.on("n1")));
    }
    cluster.simulation().machines().forEach(machine -> machine.hangDisk(ofSeconds(4)));
    var stopped = echo.stop();
    cluster.simulation().runFor(ofMillis(100));

    assertThat(cluster.await(echo.<Boolean>ask(Ping::new, ofSeconds(1)))).isTrue();
    assertThat(stopped).isNotDone();
  }

  @Test
  void lastSendsToANameOutOfReachDoNotHoldUpTheSuccessor() {
    List<String> away = List.of("n4", "n5", "n6");
    lastWordsTo = idWithSeatsAmong(away, true);
    Kept<Ping> echo = echo(idWithSeatsAmong(away, false));
    var down = cluster.node(0).processes().whenDown(cluster.await(echo.start(Placement.on("n1"))));
    IntStream.of(4, 5, 6).forEach(index -> cluster.machine(index).crash());
    cluster.simulation().runFor(ofSeconds(5));

    var _ = echo.moveTo("n2");
    cluster.simulation().runFor(ofMillis(100));

    assertThat(cluster.await(echo.<Boolean>ask(Ping::new, ofSeconds(20)))).isTrue();
    assertThat(cluster.await(down)).isEqualTo(Kept.UNFINISHED);
  }

  private Kept<Ping> echo(String id) {
    return cluster.node(0).kept("echo", id);
  }

  private String idWithSeatsAmong(List<String> nodes, boolean most) {
    return IntStream.range(0, 1000)
        .mapToObj(String::valueOf)
        .filter(id -> echo(id).replicaGroup().stream().filter(nodes::contains).count() > 2 == most)
        .findFirst()
        .orElseThrow();
  }

  private final class Echo implements Behavior<Ping> {
    private final WholeNode node;

    Echo(WholeNode node) {
      this.node = node;
    }

    @Override
    public void onMessage(Context<Ping> self, Ping ping) {
      ping.reply().send(true);
    }

    @Override
    public void onStop(Context<Ping> self, Reason reason) {
      if (!lastWordsTo.isEmpty()) {
        self.processes().sleep(ofSeconds(1));
        node.<String>kept("echo", lastWordsTo).send("goodbye");
      }
    }
  }
}
