package dev.troupe.topics.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.process.Pid;
import dev.troupe.state.disk.MemoryStorage.Condition;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.History;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topic;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DurableStoriesTest {
  private static final TopicName LOBBY = TopicName.room("lobby");
  private static final TopicName CART = TopicName.cart("ada");
  private static final Key KEY = new Key("ada", "1");

  @Test
  void aDeathGivesNoGapAndNoRepeat() {
    var cluster = TopicCluster.startDurable(1, 5, TopicCluster.AMPLE);
    cluster.place(LOBBY, 1);
    Subscriber ada = cluster.subscribe(2, LOBBY, From.now());
    var first = (Receipt.Accepted) cluster.post(0, LOBBY, KEY, "hello");

    cluster.machine(1).kill();
    cluster.simulation().runFor(Duration.ofSeconds(10));

    assertThat(cluster.post(0, LOBBY, KEY, "hello"))
        .isEqualTo(new Receipt.Accepted(first.position(), true));
    cluster.post(0, LOBBY, "again");
    cluster.awaitRest();
    // The first post may have been on its way to the subscriber when its node died.
    assertThat(String.join(" ", ada.transcript()))
        .isIn("Live hello Suspended Live again", "Live Suspended hello Live again");
  }

  @Test
  void positionsAndKeysOutliveALongPowerCut() {
    var cluster = TopicCluster.startDurable(2, 3, TopicCluster.AMPLE);
    Position seen = cluster.post(0, LOBBY, "seen");
    var missed = (Receipt.Accepted) cluster.post(0, LOBBY, KEY, "missed");

    cluster.simulation().machines().forEach(Machine::kill);
    cluster.simulation().runFor(Duration.ofMinutes(5));
    cluster.simulation().machines().forEach(Machine::start);
    cluster.nodes.awaitReady();

    assertThat(cluster.subscribe(1, LOBBY, From.after(seen)).transcript())
        .containsExactly("missed", "Live");
    assertThat(cluster.post(2, LOBBY, KEY, "missed"))
        .isEqualTo(new Receipt.Accepted(missed.position(), true));
  }

  @Test
  void nobodySeesAPostThatIsNotOnDisk() {
    var cluster = TopicCluster.startDurable(3, 3, TopicCluster.AMPLE);
    Subscriber ada = cluster.subscribe(2, CART, From.now());
    cluster.post(0, CART, "kept");

    cluster.simulation().machines().forEach(it -> LogDisk.of(it).become(Condition.NOT_SYNCING));
    var first = cluster.submit(cluster.machine(0).node(), CART, KEY, "in doubt");

    assertThat(cluster.post(1, CART, KEY, "in doubt")).isEqualTo(new Receipt.Unconfirmed());
    assertThat(cluster.await(first)).isEqualTo(new Receipt.Unconfirmed());
    assertThat(ada.transcript()).containsExactly("Live", "kept");
  }

  @Test
  void aMoveWaitsForWhatIsOnItsWayToDisk() {
    var cluster = TopicCluster.startDurable(4, 3, TopicCluster.AMPLE);
    cluster.place(CART, 0);
    Subscriber ada = cluster.subscribe(2, CART, From.now());
    cluster.post(0, CART, "first");

    cluster.simulation().machines().forEach(it -> LogDisk.of(it).become(Condition.NOT_SYNCING));
    for (String text : List.of("in flight", "waiting")) {
      cluster.announce(cluster.machine(0).node(), CART, text);
      cluster.simulation().runFor(Duration.ofMillis(50));
    }
    var moved = cluster.startMove(CART, 1);
    cluster.simulation().runFor(Duration.ofMillis(500));
    cluster.simulation().machines().forEach(it -> LogDisk.of(it).become(Condition.SOUND));

    assertThat(cluster.await(moved)).isTrue();
    cluster.post(0, CART, "last");
    cluster.awaitRest();
    assertThat(ada.transcript()).containsExactly("Live", "first", "in flight", "waiting", "last");
  }

  /** T251. */
  @Test
  void aRetryJustBeforeAMoveIsAnswered() {
    var cluster = TopicCluster.startDurable(11, 3, TopicCluster.AMPLE);
    TopicName news = TopicName.news("sport");
    cluster.place(news, 0);
    var first = (Receipt.Accepted) cluster.post(0, news, KEY, "hello");

    for (int move = 1; move <= 300; move++) {
      var moved = cluster.startMove(news, move % 2);
      cluster.simulation().runFor(Duration.ofNanos(move % 30 * 100_000));
      assertThat(cluster.post(2, news, KEY, "hello"))
          .isEqualTo(new Receipt.Accepted(first.position(), true));
      cluster.await(moved);
      cluster.simulation().runFor(Duration.ofMillis(50));
    }
  }

  @Test
  void aSubscriberIsServedFromDiskWhatMemoryHasDropped() {
    var cluster = TopicCluster.startDurable(5, 3, TopicCluster.AMPLE);
    Position seen = cluster.post(0, LOBBY, "seen");
    cluster.post(0, LOBBY, "old");
    cluster.simulation().runFor(Duration.ofSeconds(70));
    cluster.post(0, LOBBY, "new");

    assertThat(cluster.subscribe(1, LOBBY, From.after(seen)).transcript())
        .containsExactly("old", "new", "Live");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyGoesBackByPagesToTheJoin(boolean isDurable) {
    var cluster =
        isDurable
            ? TopicCluster.startDurable(6, 3, TopicCluster.AMPLE)
            : TopicCluster.start(6, 3, TopicCluster.AMPLE);
    cluster.place(LOBBY, 0);
    Position joined = cluster.post(0, LOBBY, "secret");
    cluster.post(0, LOBBY, "a", "b", "c", "d");
    cluster.move(LOBBY, 1);
    cluster.simulation().runFor(Duration.ofSeconds(1));
    var lobby = cluster.topic(2, LOBBY);

    History<Post> newest = cluster.await(lobby.history(null, 2, joined));
    Position from = newest.messages().getFirst().position();

    assertThat(brief(newest)).isEqualTo("more [c, d]");
    assertThat(brief(cluster.await(lobby.history(from, 2, joined)))).isEqualTo("[a, b]");
    assertThat(brief(cluster.await(lobby.history(from, 9, null)))).isEqualTo("[secret, a, b]");
    assertThat(brief(cluster.await(lobby.history(joined, 9, joined)))).isEqualTo("[]");
    assertThat(brief(cluster.await(lobby.history(new Position(7, 99), 9, joined)))).isEqualTo("[]");
    assertThatIllegalArgumentException().isThrownBy(() -> lobby.history(null, 0, null));
  }

  @Test
  void aRestoreBeginsAnEpochAndKeepsTheHistoryAndItsLimits() {
    var cluster = TopicCluster.startDurable(12, 3, TopicCluster.AMPLE);
    Topic<String> before = restartWith(cluster, true);
    Position joined = ((Receipt.Accepted) cluster.await(before.publish("secret"))).position();
    cluster.await(before.publish("old"));

    cluster.name = "restored";
    Topic<String> after = restartWith(cluster, true);
    cluster.await(after.publish("new"));
    var heard = new ArrayList<String>();
    Pid<Event<String>> ada =
        TopicsNode.of(cluster.machine(0).node())
            .processes()
            .spawn((_, event) -> heard.add(BareTopics.brief(event)));
    var forged = new Position(cluster.await(after.head()).epoch(), 0);
    after.subscribe(ada, From.after(forged).notBefore(joined), event -> event);
    cluster.simulation().runUntil(Duration.ofSeconds(10), () -> heard.contains("Live"));

    assertThat(forged.epoch()).isNotEqualTo(joined.epoch());
    assertThat(heard).hasSize(3).endsWith("new", "Live");
    assertThat(heard.getFirst()).startsWith("Gap");
    assertThat(cluster.await(after.history(null, 9, joined)).messages())
        .map(Event.Published::message)
        .containsExactly("old", "new");
  }

  @Test
  void aPageOfLargeMessagesHasTheNewestOnes() {
    var cluster = TopicCluster.startDurable(7, 3, TopicCluster.AMPLE);
    String large = "x".repeat(100_000);
    Position last = cluster.post(0, CART, "small", large, large, large, large, large, "small");

    History<Post> page = cluster.await(cluster.topic(1, CART).history(null, 50, null));

    assertThat(page.messages()).hasSizeBetween(1, 4);
    assertThat(page.messages().getLast().position()).isEqualTo(last);
    cluster.await(cluster.archive.readAll(cluster.machine(1).node(), CART, null));
  }

  @Test
  void aTopicThatNobodyUsesIsExportedAfterItsNodeHasDied() {
    var cluster = TopicCluster.startDurable(8, 3, TopicCluster.AMPLE);
    cluster.archive.failExports(1);
    cluster.place(CART, 1);
    cluster.post(1, CART, "a", "b");
    cluster.simulation().runFor(Duration.ofSeconds(5));

    cluster.machine(1).kill();
    cluster.archive.failExports(0);

    cluster
        .simulation()
        .runUntil(Duration.ofMinutes(2), () -> cluster.archive.exportedOf(CART) == 2);
    assertThat(cluster.entityStarts(CART)).isEqualTo(1);
  }

  @Test
  void onlyADurableKindCanBeExported() {
    var cluster = TopicCluster.start(9, 3, TopicCluster.AMPLE);

    assertThatIllegalStateException()
        .isThrownBy(() -> TopicsNode.of(cluster.machine(0).node()).news.export(_ -> {}))
        .withMessageContaining("durableTopics");
  }

  /** T250. A head of an epoch in between would have been a limit that withholds nothing. */
  @Test
  void aDurableKindHasNoOrdinaryOwner() {
    var cluster = TopicCluster.startDurable(10, 3, TopicCluster.AMPLE);
    var secret = (Receipt.Accepted) cluster.await(restartWith(cluster, true).publish("secret"));

    var refused = restartWith(cluster, false).head();

    assertThatThrownBy(() -> cluster.await(refused))
        .hasCauseInstanceOf(TopicUnavailableException.class);
    assertThat(cluster.await(restartWith(cluster, true).head())).isEqualTo(secret.position());
  }

  /** T250. The kind is made durable while n4, which is slow to learn of views, still runs. */
  @Test
  void norHasItOneThatLacksTheViewWhichMadeItDurable() {
    var cluster = TopicCluster.startDurable(10, 5, TopicCluster.AMPLE);
    var lagging = cluster.machine(4).node();
    var ordinary = TopicsNode.of(lagging).service.topics("fickle", String.class);
    cluster.simulation().runFor(Duration.ofSeconds(5));
    lagging.holdUp(Membership.NAME, Duration.ofMinutes(1));
    cluster.await(ordinary.get("porch").head());
    var durable =
        TopicsNode.of(cluster.machine(3).node())
            .service
            .durableTopics("fickle", String.class, Durability.DEFAULT);
    cluster.simulation().runFor(Duration.ofSeconds(10));
    var _ = (Receipt.Accepted) cluster.await(durable.get("hall").publish("secret"));
    cluster.machine(3).kill();
    cluster.simulation().runFor(Duration.ofSeconds(20));

    assertThat(lagging.view().orElseThrow().logs().topicKinds()).doesNotContain("fickle");
    assertThatThrownBy(() -> cluster.await(ordinary.get("hall").head()))
        .hasCauseInstanceOf(TopicUnavailableException.class);
  }

  private static Topic<String> restartWith(TopicCluster cluster, boolean isDurable) {
    cluster.simulation().machines().forEach(Machine::kill);
    cluster.simulation().machines().forEach(Machine::start);
    List<Topics<String>> kinds =
        cluster.simulation().nodes().stream()
            .map(node -> TopicsNode.of(node).service)
            .map(
                it ->
                    isDurable
                        ? it.durableTopics("fickle", String.class, Durability.DEFAULT)
                        : it.topics("fickle", String.class))
            .toList();
    cluster.nodes.awaitReady();
    cluster.simulation().runFor(Duration.ofSeconds(5));
    return kinds.getFirst().get("hall");
  }

  private static String brief(History<Post> page) {
    return (page.more() ? "more " : "")
        + page.messages().stream().map(it -> it.message().text()).toList();
  }
}
