package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.resource.Resources;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.topics.From;
import dev.troupe.topics.Subscribers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** W16. Node 0 asks for many lists of a topic whose subscribers' names on node 1 take 50 KB. */
class ManyListsTest {
  private static final int NAMED = 250;
  private static final int REQUESTS = 6000;

  private final BareTopics cluster = new BareTopics(1, 3, _ -> TopicCluster.AMPLE, this::declare);

  @BeforeEach
  void subscribe() {
    cluster.place("lobby", 1);
    for (int it = 0; it < NAMED; it++) {
      var kept = cluster.node(1).kept("listener", it + "x".repeat(190));
      cluster.nodes.await(kept.start(Placement.NEAR_CALLER));
    }
    cluster.subscribeAndAwait(2, "lobby", From.now());
    cluster.runFor(ofSeconds(11));
  }

  @Test
  void equalRequestsAreAllAnsweredAndEndNoStream() {
    assertThat(askAtOnce(_ -> NAMED)).allMatch(ManyListsTest::isWhole);
  }

  @Test
  void requestsThatCannotShareASurveyEndNoStreamEither() {
    assertThat(askAtOnce(it -> NAMED + it))
        .allMatch(list -> list.isCompletedExceptionally() || isWhole(list))
        .anyMatch(ManyListsTest::isWhole);
    assertThat(askAtOnce(_ -> NAMED)).as("the lists afterwards").allMatch(ManyListsTest::isWhole);
  }

  @Test
  void aRequestIsNotAnsweredByASurveyThatBeganBeforeIt() {
    var stall =
        cluster
            .simulation()
            .network()
            .cutOneWay(List.of(cluster.nodes.machine(2)), List.of(cluster.nodes.machine(0)));
    var earlier = cluster.topic(0, "lobby").subscribers(10);
    cluster.runFor(ofMillis(50));
    cluster.subscribeAndAwait(1, "lobby", From.now());
    var later = cluster.topic(0, "lobby").subscribers(10);
    assertThat(earlier).isNotDone();
    stall.heal();

    assertThat(cluster.nodes.await(earlier).total()).isEqualTo(NAMED + 1);
    assertThat(cluster.nodes.await(later).total()).isEqualTo(NAMED + 2);
  }

  private List<CompletableFuture<Subscribers>> askAtOnce(IntUnaryOperator limit) {
    Pid<String> bystander = cluster.processes(1).spawn((_, _) -> {});
    var remote = cluster.node(0).simulated().part(SimulatedProcesses.class).remote();
    CompletableFuture<Reason> lost =
        cluster.processes(0).whenDown(remote.pidOf(bystander.node(), bystander.number()));
    var delay = cluster.simulation().network().delay(cluster.nodes.machine(1), ofMillis(50));

    var lists =
        IntStream.range(0, REQUESTS)
            .mapToObj(it -> cluster.topic(0, "lobby").subscribers(limit.applyAsInt(it)))
            .toList();
    cluster.runFor(ofSeconds(6));
    delay.heal();

    assertThat(lost).as("the monitor of a living process on node 1").isNotDone();
    return lists;
  }

  private static boolean isWhole(CompletableFuture<Subscribers> list) {
    return list.state() == Future.State.SUCCESS
        && list.join().total() == NAMED + 1
        && list.join().names().size() == NAMED;
  }

  private Resources declare(WholeNode node) {
    int machine = node.simulated().machine().index();
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names().keepAlive("listener", _ -> new Listener(machine), options);
    return node.resources();
  }

  private final class Listener implements Behavior<Object> {
    private final int machine;

    Listener(int machine) {
      this.machine = machine;
    }

    @Override
    public void onStart(Context<Object> self) {
      cluster.topic(machine, "lobby").subscribe(self.pid(), From.now(), event -> event);
    }

    @Override
    public void onMessage(Context<Object> self, Object event) {}
  }
}
