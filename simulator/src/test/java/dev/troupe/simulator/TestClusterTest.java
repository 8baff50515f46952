package dev.troupe.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.state.SharedSet;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topic;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TestClusterTest {
  record Where(Pid<String> reply) {}

  record Room(String id) implements Behavior<Where> {
    @Override
    public void onMessage(Context<Where> self, Where where) {
      where.reply().send(self.pid().node().name());
    }
  }

  record App(Node node, KeepAlive<Where> rooms, Topic<String> news, SharedSet<String> tags) {
    static App start(Node node) {
      node.supervise(SupervisorSpec.of("root", Strategy.ONE_FOR_ONE));
      node.awaitReady(ofMinutes(5));
      return new App(
          node,
          node.keepAlive("room", Room::new),
          node.topics("news", String.class).get("all"),
          node.state().set("tags", String.class));
    }

    String whereIsTheHall() {
      return rooms.get("hall").call(Where::new, ofSeconds(10));
    }
  }

  private static final TestPlan<App> PLAN = TestCluster.of(5, App::start).messages(Where.class);

  @Test
  void anEntityOutlivesAKillAndADrainAndStateARestartOfAll() {
    var cluster = PLAN.start(1);
    cluster.await(cluster.application(0).rooms().get("hall").start(Placement.on("n1")));
    cluster.run(0, app -> cluster.await(app.tags().add("red").outcome()));

    var task = new CompletableFuture<Boolean>();
    cluster.node(1).onDrain(() -> task);
    var drained = cluster.node(1).drain();
    cluster.advance(ofSeconds(5));
    cluster.run(0, app -> assertThat(app.whereIsTheHall()).isNotEqualTo("n1"));
    assertThat(drained).isNotDone();
    task.complete(true);
    cluster.await(drained);

    assertThat(cluster.await(cluster.application(0).rooms().get("hall").moveTo("n2"))).isTrue();
    cluster.advance(ofSeconds(1));
    cluster.run(0, app -> assertThat(app.whereIsTheHall()).isEqualTo("n2"));
    cluster.kill(2);
    cluster.advance(ofSeconds(10));
    cluster.run(0, app -> assertThat(app.whereIsTheHall()).isNotEqualTo("n2"));
    assertThatThrownBy(() -> cluster.node(2)).hasMessage("n2 is not running");

    List.of(0, 1, 2, 3, 4).forEach(cluster::restart);
    int added = cluster.addNode();
    cluster.awaitReady();
    assertThat(cluster.await(cluster.application(added).tags().read())).containsExactly("red");
  }

  @Test
  void aSubscriberThatWasCutOffGetsWhatItMissed() {
    var cluster = PLAN.start(2);
    var events = new ArrayList<Event<String>>();
    Topic<String> news = cluster.application(0).news();
    cluster.await(news.publish("first"));
    cluster.run(
        4,
        app ->
            app.news()
                .subscribe(
                    app.node().<Event<String>>spawn((_, event) -> events.add(event)),
                    From.now(),
                    it -> it));
    cluster.awaitUntil(() -> !events.isEmpty());

    try (var _ = cluster.isolate(4)) {
      cluster.advance(ofSeconds(10));
      cluster.await(news.publish("missed"));
      assertThat(events.getLast()).isInstanceOf(Event.Suspended.class);
    }

    cluster.awaitUntil(() -> events.getLast() instanceof Event.Live);
    assertThat(events)
        .filteredOn(Event.Published.class::isInstance)
        .singleElement()
        .asString()
        .contains("missed");
  }

  @Test
  void aDurableTopicKeepsWhatItHasAcceptedThroughFaults() {
    var cluster =
        TestCluster.of(
                5, node -> node.durableTopics("orders", Long.class, Durability.DEFAULT).get("all"))
            .start(7);
    var accepted = new ArrayList<Long>();
    TestCluster.Action<Topic<Long>> order =
        orders -> {
          long id = cluster.random().nextLong();
          if (cluster.await(orders.publish(id)) instanceof Receipt.Accepted) {
            accepted.add(id);
          }
        };

    cluster.run(0, order);
    try (var _ = cluster.every(ofMillis(200), order)) {
      cluster.advanceWithFaults(ofSeconds(20));
    }
    cluster.advance(ofSeconds(30));

    assertThat(accepted).isNotEmpty();
    assertThat(cluster.await(cluster.application(0).history(null, 200, null)).messages())
        .extracting(Event.Published::message)
        .containsAll(accepted);
  }

  @Test
  void timeIsVirtualAndAPausedNodeStandsStill() {
    var cluster = PLAN.start(3);
    Instant began = cluster.now();

    cluster.pause(0, ofSeconds(2));
    cluster.run(0, app -> app.node().sleep(ofSeconds(100)));

    assertThat(Duration.between(began, cluster.now())).isBetween(ofSeconds(101), ofSeconds(104));
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(digestUnderFaults(4))
        .isEqualTo(digestUnderFaults(4))
        .isNotEqualTo(digestUnderFaults(5));
  }

  @Test
  void aTypeThatIsNotRegisteredFailsAsBetweenRealNodes() {
    var cluster = TestCluster.of(3, App::start).start(6);
    cluster.await(cluster.application(0).rooms().get("hall").start(Placement.on("n0")));

    cluster.run(0, App::whereIsTheHall);
    assertThatThrownBy(() -> cluster.run(1, App::whereIsTheHall))
        .isInstanceOf(AssertionError.class);
  }

  private static long digestUnderFaults(long seed) {
    var cluster = PLAN.start(seed);
    cluster.every(ofMillis(100), app -> app.tags().add("tag " + cluster.random().nextInt(9)));
    cluster.every(ofMillis(100), app -> app.news().publish("hello"));
    cluster.advanceWithFaults(ofSeconds(20));
    return cluster.digest();
  }
}
