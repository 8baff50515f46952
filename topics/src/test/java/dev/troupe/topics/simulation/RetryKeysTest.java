package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.simulation.SavingNode;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.PubSub;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.log.LogStore;
import dev.troupe.topics.log.ReadBackShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key lasts as long as is promised, and a try that may have outwaited it is not published. */
class RetryKeysTest {
  private static final Key KEY = new Key("ada", "rent");
  private static final Retention BRIEF = new Retention(1 << 20, ofSeconds(5));

  /** The entity sits on it for so many seconds. */
  record Say(String text, int delay, Ticket ticket) {}

  private final List<EntityTopic<Say, String>> halls = new ArrayList<>();

  @SuppressWarnings("NullAway.Init")
  private TopicCluster cluster;

  private KeepAliveOptions durableOptions = KeepAliveOptions.DEFAULT;
  private int others;

  /** T660. */
  @Test
  void aKeyOutlastsAShortRetention() {
    startInMemory(BRIEF);
    Position first = post(1, KEY, "rent");

    cluster.simulation().runFor(ofSeconds(14));

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
  }

  /** T660. */
  @Test
  void aDurableKeyLastsAMinuteThoughItsMessageHasLeftMemory() {
    startDurable(BRIEF, Durability.DEFAULT, Duration.ZERO);
    Position first = post(1, KEY, "rent");

    chatFor(55);

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
  }

  /** W1014. The chat promises 60 s or 20 s for a retry, and lets it take as long to arrive. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyLastsForARetryThatIsSentInTimeAndThenHeldUp(boolean isDurable) {
    if (isDurable) {
      startDurable(BRIEF, Durability.DEFAULT, Duration.ZERO);
    } else {
      startInMemory(BRIEF);
    }
    Position first = post(1, KEY, "rent");

    chatFor(isDurable ? 125 : 45);
    moveTo(2);

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
  }

  @Test
  void aKeyLastsWhileItsMessageIsRetainedAlsoThroughAMove() {
    startInMemory(new Retention(1 << 20, ofSeconds(120)));
    Position first = post(1, KEY, "rent");

    chatFor(50);
    moveTo(2);
    chatFor(65);

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
  }

  @Test
  void aTopicWhoseEntitySleepsAfterADeathTellsItsHeadAndKnowsARetry() {
    durableOptions = durableOptions.withStartOnDemand();
    startDurable(BRIEF, Durability.DEFAULT, Duration.ZERO);
    Position first = post(1, KEY, "rent");

    cluster.machine(0).kill();
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(cluster.await(halls.get(1).head())).isEqualTo(first);
    assertThat(cluster.await(halls.get(1).entity().whereIs())).isEmpty();
    assertThat(post(1, KEY, "rent")).isEqualTo(first);
    assertThat(cluster.await(halls.get(1).head())).isEqualTo(first);
  }

  /** T1021. */
  @Test
  void anOwnerWithNoRoomToReadKeysBackKnowsThemAllTheSame() {
    startDurable(BRIEF, Durability.DEFAULT, Duration.ZERO);
    Position first = post(1, KEY, "rent");
    chatFor(2);
    leaveRoomToReadBack(2, 2);

    moveTo(2);
    cluster.simulation().runFor(ofSeconds(115));

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
    cluster.simulation().runFor(ofSeconds(20));
    assertThat(post(1, KEY, "rent")).isEqualTo(first);
    assertThat(post(1, new Key("ada", "gas"), "gas").offset()).isEqualTo(4);
  }

  /** W663. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDurableKeyLastsAsLongAsItsMessage(boolean moves) {
    startDurable(BRIEF, Durability.DEFAULT, Duration.ZERO);
    Position first = post(1, KEY, "rent");
    chatFor(150);
    var gas = new Key("ada", "gas");
    Position later = post(1, gas, "gas");
    chatFor(150);

    if (moves) {
      moveTo(2);
    }

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
    assertThat(post(1, gas, "gas")).isEqualTo(later);
    assertThat(cluster.await(halls.get(1).head()).offset()).isEqualTo(302);
  }

  /** T2091. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOwnerReadsNoKeyAgainThatItHasHad(boolean moves) {
    startDurable(BRIEF, Durability.DEFAULT, Duration.ZERO);
    Position first = post(1, KEY, "rent");
    if (moves) {
      cluster.simulation().runFor(ofSeconds(200));
      chatFor(3);
      moveTo(2);
      chatFor(1);
    }
    cluster.simulation().runFor(ofSeconds(200));

    cluster.simulation().machines().forEach(it -> it.hangDisk(ofSeconds(2)));

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
  }

  /** W663. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryWithAPositionIsRefusedOnceItsMessageAndItsKeyHaveGone(boolean isDurable) {
    if (isDurable) {
      startDurable(BRIEF, Durability.DEFAULT.withAge(ofSeconds(2)), Duration.ZERO);
    } else {
      startInMemory(BRIEF);
    }
    Position before = cluster.await(halls.get(1).head());
    Position first = ((Receipt.Accepted) post(KEY, before)).position();
    assertThat(post(KEY, before)).isEqualTo(new Receipt.Accepted(first, true));

    for (int seconds = 0; seconds < 200; seconds++) {
      post(new Key("bob", "" + seconds), cluster.await(halls.get(1).head()));
      cluster.simulation().runFor(ofSeconds(1));
    }

    assertThat(post(KEY, before)).isEqualTo(Receipt.TOO_LATE);
    moveTo(2);
    assertThat(post(KEY, before)).isEqualTo(Receipt.TOO_LATE);
    Position head = cluster.await(halls.get(1).head());
    assertThat(head.offset()).isEqualTo(201);
    assertThat(post(new Key("ada", "gas"), head)).isInstanceOf(Receipt.Accepted.class);
  }

  @Test
  @KnownBug("W663")
  void norIsOneWithoutAPositionPublishedAgain() {
    startDurable(BRIEF, Durability.DEFAULT.withAge(ofSeconds(2)), Duration.ZERO);
    Position first = post(1, KEY, "rent");
    chatFor(200);
    moveTo(2);

    Receipt retry = cluster.await(halls.get(1).submit(KEY, it -> new Say("rent", 0, it)));

    assertThat(retry).isIn(Receipt.TOO_LATE, new Receipt.Accepted(first, true));
  }

  /** W663. */
  @Test
  void fromTheOriginANewKeyPassesOnlyWhileADurableTopicHasEveryMessage() {
    startDurable(BRIEF, Durability.DEFAULT.withAge(ofSeconds(400)), Duration.ZERO);
    Position first = post(1, KEY, "rent");
    chatFor(200);
    moveTo(2);
    assertThat(post(KEY, Position.ORIGIN)).isEqualTo(new Receipt.Accepted(first, true));
    assertThat(post(new Key("ada", "gas"), Position.ORIGIN)).isInstanceOf(Receipt.Accepted.class);

    chatFor(300);
    moveTo(0);

    assertThat(post(KEY, Position.ORIGIN)).isEqualTo(Receipt.TOO_LATE);
  }

  @Test
  void anOldPositionWillDoWhileADurableTopicKeepsAllSince() {
    startDurable(BRIEF, Durability.DEFAULT, Duration.ZERO);
    Position before = cluster.await(halls.get(1).head());
    Position first = post(1, KEY, "rent");
    chatFor(200);
    moveTo(2);

    assertThat(post(KEY, before)).isEqualTo(new Receipt.Accepted(first, true));
    assertThat(post(new Key("ada", "gas"), before)).isInstanceOf(Receipt.Accepted.class);
  }

  @Test
  void aPositionOfAnotherEpochOrPastTheHeadProvesNothing() {
    startInMemory(BRIEF);
    Position head = post(1, new Key("bob", "hi"), "hi");

    assertThat(post(KEY, new Position(head.epoch() + 1, 1))).isEqualTo(Receipt.TOO_LATE);
    assertThat(post(KEY, new Position(head.epoch(), 2))).isEqualTo(Receipt.TOO_LATE);
  }

  /** T1021. */
  @Test
  void thatRoomIsFreeAgainOnceTheTopicLeavesOrForgetsThoseKeys() {
    startDurable(BRIEF, Durability.DEFAULT, Duration.ZERO);
    Position first = post(1, KEY, "rent");
    LogStore store = leaveRoomToReadBack(2, 1);

    List.of(2, 0, 2).forEach(this::moveTo);

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
    cluster.simulation().runFor(ofSeconds(115));
    assertThat(store.newReadBackShare().take(1)).isFalse();
    cluster.simulation().runFor(ofSeconds(55));
    assertThat(store.newReadBackShare().take(1)).isTrue();
  }

  /** T661. */
  @Test
  void aNewOwnerFindsAKeyBehindAStepInTheTimeOfDay() {
    startDurable(TopicCluster.AMPLE, Durability.DEFAULT, Duration.ofMinutes(10));
    Position first = post(1, KEY, "rent");
    moveTo(2);
    chatFor(1);

    moveTo(1);

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
  }

  /** T664. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMessageOutlastsItsLimitsForAsLongAsANewOwnerNeedsItsKey(boolean isByAge) {
    var kept =
        isByAge ? Durability.DEFAULT.withAge(ofSeconds(2)) : Durability.DEFAULT.withBytes(1024);
    startDurable(BRIEF, kept, Duration.ZERO);
    Position first = post(1, KEY, "rent");
    chatFor(55);

    moveTo(2);

    assertThat(post(1, KEY, "rent")).isEqualTo(first);
    cluster.simulation().runFor(ofSeconds(150));
    assertThat(cluster.await(halls.get(1).history(null, 99, null)).messages())
        .hasSizeLessThanOrEqualTo(isByAge ? 0 : 3);
  }

  /** T662. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aTryThatHasOutwaitedItsKeyIsNotPublished(int from) {
    startInMemory(BRIEF);
    var _ = halls.get(from).submit(KEY, ticket -> new Say("rent", 60, ticket));
    Position retried = post(from, KEY, "rent");

    cluster.simulation().runFor(ofSeconds(61));

    assertThat(cluster.await(halls.get(from).head())).isEqualTo(retried);
  }

  @Test
  void aSlowTryIsPublishedIfNoKeyWasForgottenMeanwhile() {
    startInMemory(BRIEF);
    var _ = halls.get(1).submit(KEY, ticket -> new Say("rent", 60, ticket));

    cluster.simulation().runFor(ofSeconds(61));

    assertThat(cluster.await(halls.get(1).head()).offset()).isOne();
  }

  @Test
  void triesWithinTheirPatienceAreAcceptedWhileOldKeysAreForgotten() {
    startInMemory(BRIEF);

    for (int i = 0; i < 60; i++) {
      var receipt = halls.get(1).submit(new Key("bob", "" + i), it -> new Say("hi", 2, it));

      assertThat(cluster.await(receipt)).isInstanceOf(Receipt.Accepted.class);
    }
  }

  private void startInMemory(Retention retention) {
    cluster = TopicCluster.start(1, 3, retention);
    declare(
        it -> it.entityTopics("hall", String.class, RetryKeysTest::hall, KeepAliveOptions.DEFAULT));
  }

  /** The last machine's clock is so far ahead. */
  private void startDurable(Retention retention, Durability kept, Duration clockError) {
    cluster = TopicCluster.startDurable(1, 3, retention);
    cluster.installLogs =
        whole ->
            SavingNode.install(
                cluster.simulation(),
                whole,
                new LogSettings(3, Long.MAX_VALUE, cluster.name),
                whole.simulated().machine().index() == 2 ? clockError : Duration.ZERO);
    cluster.simulation().machines().forEach(Machine::kill);
    cluster.simulation().machines().forEach(Machine::start);
    declare(
        it -> it.durableTopics("hall", String.class, RetryKeysTest::hall, durableOptions, kept));
  }

  private void declare(Function<PubSub, EntityTopics<Say, String>> kind) {
    for (int i = 0; i < 3; i++) {
      cluster.nodes.node(i).cluster().register(Say.class);
      halls.add(kind.apply(TopicsNode.of(cluster.machine(i).node()).service).get("a"));
    }
    cluster.nodes.awaitReady();
    cluster.simulation().runFor(ofSeconds(3));
    cluster.await(halls.getFirst().entity().start(Placement.NEAR_CALLER));
  }

  private static Behavior<Say> hall(Publisher<String> topic) {
    return (self, say) -> {
      if (say.delay() > 0) {
        self.sendAfter(ofSeconds(say.delay()), new Say(say.text(), 0, say.ticket()));
      } else {
        topic.publish(say.text(), say.ticket());
      }
    };
  }

  /** Other topics take all but the room for so many keys. */
  private LogStore leaveRoomToReadBack(int machine, int keys) {
    LogStore store = TopicsNode.of(cluster.machine(machine).node()).service.store();
    ReadBackShare spared = store.newReadBackShare();
    assertThat(spared.take(keys)).isTrue();
    for (int each = 1 << 20; each > 0; ) {
      each = store.newReadBackShare().take(each) ? each : each / 2;
    }
    spared.close();
    return store;
  }

  private void moveTo(int machine) {
    assertThat(cluster.await(halls.get(machine).entity().moveTo("n" + machine))).isTrue();
  }

  private void chatFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      post(1, new Key("bob", "" + others++), "x".repeat(500));
      cluster.simulation().runFor(ofSeconds(1));
    }
  }

  private Receipt post(Key key, Position after) {
    return cluster.await(halls.get(1).submit(key, after, it -> new Say("hi", 0, it)));
  }

  private Position post(int from, Key key, String text) {
    Receipt receipt = cluster.await(halls.get(from).submit(key, it -> new Say(text, 0, it)));
    return ((Receipt.Accepted) receipt).position();
  }
}
