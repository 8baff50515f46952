package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Named;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name that is being given up does not keep its senders waiting until their time is up. */
class WaitingSendersTest {
  record Ping(Pid<Boolean> reply) {}

  private static final List<String> AWAY = List.of("n4", "n5", "n6");

  private String lastWordsTo = "";
  private long loadMillis;
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          7,
          node -> {
            node.cluster().register(Ping.class);
            var patient = KeepAliveOptions.DEFAULT.withStopTimeout(ofSeconds(70));
            node.names().keepAlive("echo", _ -> new Echo(node), patient);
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
    lastWordsTo = idWithMostSeatsAway(this::echo, true);
    Kept<Ping> echo = echo(idWithMostSeatsAway(this::echo, false));
    var down = cluster.node(0).processes().whenDown(cluster.await(echo.start(Placement.on("n1"))));
    loseThreeNodes();

    var _ = echo.moveTo("n2");
    cluster.simulation().runFor(ofMillis(100));

    var answered = echo.<Boolean>ask(Ping::new, ofSeconds(20));
    cluster.simulation().runFor(ofSeconds(3));
    assertThat(answered).as("the successor waits for the last sends at first").isNotDone();
    cluster.simulation().runFor(ofSeconds(2));

    assertThat(down).isCompletedWithValue(Kept.MOVED);
    assertThat(answered).isCompletedWithValue(true);
  }

  @Test
  void theHolderOfThatNameIsSignalledAndDoesNotGetThemAfterTheSuccessorHasStarted() {
    String farAway = idWithMostSeatsAway(this::echo, true);
    Pid<Ping> holder = cluster.await(echo(farAway).start(Placement.on("n4")));
    String id = idWithMostSeatsAway(this::echo, false);
    cluster.await(echo(id).start(Placement.on("n1")));
    var seenThere = cluster.await(cluster.node(4).kept("echo", id).whereIs()).orElseThrow();
    var signal = cluster.node(4).processes().whenDown(seenThere);
    var cut =
        cluster
            .simulation()
            .network()
            .isolate(cluster.machine(4), cluster.machine(5), cluster.machine(6));
    cluster.simulation().runFor(ofSeconds(5));

    lastWordsTo = farAway;
    var _ = echo(id).moveTo("n2");
    cluster.simulation().runFor(ofMillis(100));
    assertThat(cluster.await(echo(id).<Boolean>ask(Ping::new, ofSeconds(20)))).isTrue();
    cut.heal();
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(signal).isCompletedWithValue(Reason.NO_CONNECTION);
    // The last words are no ping, and would have crashed it.
    assertThat(cluster.await(echo(farAway).whereIs())).contains(holder);
  }

  /** The older send might be for the same process, and asking that takes a round trip. */
  @Test
  void aMessageBehindASendToAnotherNameDoesNotMissItsAdmission() {
    Function<String, Named<Ping>> names = id -> cluster.node(0).names().name(id, Ping.class);
    Named<Ping> outOfReach = names.apply(idWithMostSeatsAway(names, true));
    Kept<Ping> echo = echo(idWithMostSeatsAway(this::echo, false));
    loadMillis = 30_000;
    cluster.await(echo.start(Placement.on("n1")));
    loseThreeNodes();
    var _ = echo.moveTo("n2");

    List<CompletableFuture<?>> callers = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      cluster.simulation().runFor(ofSeconds(1));
      callers.add(
          cluster.<Boolean>spawn(
              0,
              self -> {
                outOfReach.send(new Ping(self.pid()));
                echo.<Boolean>call(Ping::new, ofSeconds(8));
              }));
    }
    callers.forEach(cluster::await);
  }

  private void loseThreeNodes() {
    IntStream.of(4, 5, 6).forEach(index -> cluster.machine(index).crash());
    cluster.simulation().runFor(ofSeconds(5));
  }

  private Kept<Ping> echo(String id) {
    return cluster.node(0).kept("echo", id);
  }

  private static String idWithMostSeatsAway(Function<String, Named<Ping>> names, boolean most) {
    return IntStream.range(0, 1000)
        .mapToObj(String::valueOf)
        .filter(
            id ->
                names.apply(id).replicaGroup().stream().filter(AWAY::contains).count() > 2 == most)
        .findFirst()
        .orElseThrow();
  }

  private final class Echo implements Behavior<Ping> {
    private final WholeNode node;

    Echo(WholeNode node) {
      this.node = node;
    }

    @Override
    public void onStart(Context<Ping> self) {
      if (loadMillis > 0) {
        self.onComplete(Delay.of(self, loadMillis), _ -> {});
      }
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
